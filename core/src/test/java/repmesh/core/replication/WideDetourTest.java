package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class WideDetourTest {
  /** Or in a mesh of hundreds a post would time out before enough seats had been asked. */
  @Test
  void oneDetourReachesEverySeat() {
    int seats = 70;
    TestMesh mesh = TestMesh.ready(seats, 1);
    mesh.connect((one, other) -> Math.min(one, other) > 0 || Math.max(one, other) == 1);
    mesh.run(3_000);
    List<Outcome> first = mesh.node(0).post(null, Writes.verdict(1));
    mesh.await(5_000, () -> !first.isEmpty());
    assertThat(first).containsExactly(new Outcome.Acknowledged(1, 1));

    var reachedByMillis = new TreeMap<Long, Integer>();
    mesh.filter((from, to, frame) -> {
      if (from != 1 || MessageType.of(frame) != MessageType.FORWARD) {
        return true;
      }
      reachedByMillis.merge(mesh.nowMillis() / 100, to == 0 ? 0 : 1, Integer::sum);
      return to != 0;
    });
    mesh.node(0).post(null, Writes.verdict(2));
    mesh.run(4_000);

    assertThat(reachedByMillis.values()).contains(seats - 2);
  }
}
