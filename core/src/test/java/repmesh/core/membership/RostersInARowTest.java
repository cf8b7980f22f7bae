package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;

/** A sealed seat states no watermark, so changes must leave the mesh time between them. */
class RostersInARowTest {
  @ParameterizedTest
  @ValueSource(longs = {400, 1_000, 1_600})
  void theMeshStaysFreshAndTheLastTakesEffect(long gapMillis) {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.delay(50);
    mesh.run(2_000);
    Roster roster = mesh.founders().roster();

    for (long left = 20_000; left > 0; left -= gapMillis) {
      roster = roster.move("sensor-6", "host-" + left + ":7300");
      mesh.node(0).core().enrol(TestMesh.sign(roster), _ -> {});
      mesh.run(gapMillis);
      assertThat(mesh.nodes()).allMatch(node -> node.core().condition() == Condition.FRESH);
    }

    long last = roster.version();
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().version() == last);
  }
}
