package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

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

  @Test
  void laterSeatsThatLosePowerBeforeTheirFirstMarksAreSavedLearnThemAgain() {
    var old = new OldMesh(7, 1);
    Roster all = old.mesh.founders().roster();
    SignedRoster grown =
        TestMesh.sign(
            all.schedule(all.rows().subList(3, 7), OldMesh.STOP_MILLIS - OldMesh.MINUTE_MILLIS));
    old.mesh.nodes().forEach(node -> node.enrolled(grown));
    old.mesh.nodes().forEach(node -> old.store(old.log(node.number(), 5, _ -> true)));
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, node -> node.core().status().writable());
    for (TestNode node : old.mesh.nodes()) {
      node.cutPower();
      MemoryFolder.Content files = node.besideKey().backup();
      files.values().remove("marks");
      node.besideKey().restore(files);
    }

    old.start(node -> node != 0);
    old.write(5, 6);

    old.awaitFinal(5, 6);
    assertThat(old.read(6, 0, 1, 100, false)).isEqualTo(OldMesh.entries(1, 5));
    assertThat(old.read(6, 5, 1, 100, false)).isEqualTo(OldMesh.entries(1, 6));
  }
}
