package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.testing.KnownBug;

class RebootInAChangeTest {
  @Test
  @KnownBug("reboot-in-a-change")
  void aMeshOfThreeWritesAgainIfItRebootsWhileALostSeatGetsANewKey() {
    ScriptedMesh mesh = ScriptedMesh.started(3);
    List<SimulatedMachine> staying = mesh.seats(0, 2);
    mesh.seat(2).kill();
    SimulatedMachine successor = mesh.world().rotateKey(mesh.seat(2));
    staying.forEach(SimulatedMachine::losePower);
    mesh.start(List.of(mesh.seat(0), mesh.seat(1), successor));
    staying.forEach(mesh::publishRosterAt);
    mesh.pass(30_000);

    assertThat(mesh.members()).allMatch(it -> it.core().status().writable());
  }
}
