package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;

class UpgradedRosterTest {
  @Test
  void aWideMajorityTurnsFreshThoughMostFoundersStayDown() {
    var old = new OldMesh(7, 1);
    Roster all = old.mesh.founders().roster();
    SignedRoster grown =
        TestMesh.sign(
            all.schedule(all.rows().subList(3, 7), OldMesh.STOP_MILLIS - OldMesh.MINUTE_MILLIS));
    old.mesh.nodes().forEach(node -> node.enrolled(grown));

    old.start(node -> node >= 2);
    old.mesh.run(30_000);

    assertThat(old.mesh.running()).hasSize(5).allMatch(Attacks::isFresh);
  }
}
