package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.verdict;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A seat gives only 15 s of receipts beyond its mark, and a large mesh's refill takes minutes. */
class LaggingMarksTest {
  private final TestMesh mesh = TestMesh.ready(16, 1);

  @Test
  void seatsThatAreNeededBeforeGossipHasFilledTheirGapsHoldUpNoWrite() {
    List<TestNode> away = mesh.nodes().subList(0, 5);
    writeEverywhere(1_000);
    away.forEach(TestNode::kill);
    writeEverywhere(5_000);
    mesh.filter((from, _, frame) ->
        from >= 5 || !(is(MessageType.PULL, frame) || is(MessageType.ASK_REFILL, frame)));
    away.forEach(TestNode::start);
    writeEverywhere(3_000);
    mesh.nodes().subList(11, 16).forEach(TestNode::kill);

    List<List<Outcome>> outcomes = writeEverywhere(25_000);
    mesh.run(3_000);

    assertThat(
            outcomes.stream()
                .flatMap(List::stream)
                .filter(Outcome.Acknowledged.class::isInstance)
                .count())
        .isEqualTo(outcomes.size());
  }

  /** At the fastest pace, and at the seats that never stop. */
  private List<List<Outcome>> writeEverywhere(long millis) {
    var outcomes = new ArrayList<List<Outcome>>();
    for (int step = 0; step < millis / 64; step++) {
      mesh.nodes()
          .subList(5, 11)
          .forEach(node -> outcomes.add(node.post(null, verdict(node.number()))));
      mesh.run(64);
    }
    return outcomes;
  }
}
