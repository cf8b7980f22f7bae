package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

class RebootInAChangeTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void aSmallMeshWritesAgainIfItRebootsWhileALostSeatGetsANewKey(int seats) {
    ScriptedMesh mesh = ScriptedMesh.started(seats);
    List<SimulatedMachine> staying = mesh.seats(0, seats - 1);
    mesh.seat(seats - 1).kill();
    SimulatedMachine successor = mesh.world().rotateKey(mesh.seat(seats - 1));
    staying.forEach(SimulatedMachine::losePower);
    mesh.start(Stream.concat(staying.stream(), Stream.of(successor)).toList());
    staying.forEach(mesh::publishRosterAt);
    mesh.pass(30_000);

    assertThat(mesh.members()).allMatch(it -> it.core().status().writable());
  }
}
