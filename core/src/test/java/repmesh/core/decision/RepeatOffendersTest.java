package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class RepeatOffendersTest {
  private final TestMesh mesh = new TestMesh(3, 1, new Rules(0.21, 5_000, 4_000));
  private final TestNode node = mesh.node(0);

  @Test
  void eachBlockThatRunsOutIsHeldLongerHereAloneUntilAQuorumClearsIt() {
    node.core().decisions().holdRepeatsFor(12_000);
    mesh.awaitAll(20_000, each -> each.core().unreadyReason() == null);
    for (long extraMillis : List.of(0L, 4_000L, 8_000L, 12_000L)) {
      Prefix prefix = blockAndLetRunOut();
      assertThat(mesh.await(20_000, () -> node.stateOf(prefix) != State.LOCAL))
          .isBetween(extraMillis - 250, extraMillis + 250);
    }

    Prefix prefix = blockAndLetRunOut();
    assertThat(node.core().decisions().localBlocks()).map(Block::prefix).containsExactly(prefix);
    assertThat(node.changes().getLast())
        .matches(it -> it.from() == State.BLOCK && it.to() == State.LOCAL);
    mesh.nodes()
        .forEach(each -> each.post(null, new Entry(Kind.CLEAR, prefix, Category.SCAN, 100)));
    mesh.await(4_000, () -> node.stateOf(prefix) == State.NONE);
    mesh.run(6_000);
    assertThat(node.stateOf(blockAndLetRunOut())).isEqualTo(State.NONE);
  }

  private Prefix blockAndLetRunOut() {
    Prefix prefix = Attacks.block(mesh, 1);
    mesh.awaitAll(15_000, each -> each.stateOf(prefix) != State.BLOCK);
    assertThat(mesh.node(1).stateOf(prefix)).isEqualTo(State.NONE);
    return prefix;
  }
}
