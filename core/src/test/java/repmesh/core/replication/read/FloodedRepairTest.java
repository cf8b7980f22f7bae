package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/**
 * A node that is flooded, and hears no wide majority on time, takes itself to be behind for good.
 */
class FloodedRepairTest {
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 3", "true, 3"})
  void aWipedNodeIsRepairedOverSlowLinks(boolean isFlooded, int dead) {
    TestMesh mesh = TestMesh.ready(10, 1);
    IntStream.range(0, 10)
        .forEach(seat -> Bursts.post(mesh, Kind.ATTACK, 1, Bursts.prefixes(seat, 1), seat));
    mesh.run(1_000);
    IntStream.rangeClosed(1, dead).forEach(seat -> mesh.node(seat).kill());
    mesh.delay(700);
    TestNode wiped = mesh.node(0);
    wiped.kill();
    wiped.data().wipe();
    mesh.run(1_000);
    Bursts.post(mesh, Kind.ATTACK, 1, Bursts.prefixes(20, 1), 9);
    mesh.run(20_000);

    wiped.start();
    if (isFlooded) {
      wiped.flood();
    }

    mesh.await(60_000, () -> Reads.isRepaired(wiped));
    assertThat(wiped.data().highest(9)).isEqualTo(2);
  }
}
