package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.Tampering.withhold;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Once every node has stopped, verdicts are only on the disks of a log's holders. */
class WholeRestartTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(50);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVerdictsOfDeadSeatsCountAgainEverywhereThoughWitnessesWithhold(boolean cellsMove) {
    accuse(mesh.seats(0, 7), PREFIX);
    mesh.pass(20_000);
    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    if (cellsMove) {
      mesh.seats(47, 50).forEach(mesh.world()::retire);
      mesh.publishRosterAt(mesh.seat(7));
      mesh.pass(1_000);
    }
    mesh.seats(7, 50).forEach(SimulatedMachine::losePower);
    mesh.seats(41, 47)
        .forEach(it ->
            withhold(
                it, MessageType.RELAY, MessageType.PULLED, MessageType.REFILL, MessageType.PROOF));
    mesh.seats(7, 47).forEach(SimulatedMachine::start);
    mesh.pass(10_000);
    assertThat(mesh.seats(7, 41)).noneMatch(it -> blocks(it, PREFIX));

    accuse(
        mesh.seats(7, 41).stream().filter(it -> it.core().status().writable()).limit(4).toList(),
        PREFIX);
    mesh.pass(5_000);

    for (SimulatedMachine node : mesh.seats(7, 41)) {
      assertThat(blocks(node, PREFIX)).as("%s blocks", node).isTrue();
      assertThat(mesh.seats(0, 7)).allMatch(dead -> node.core().lastSeq(dead.number()) == 1);
    }
  }
}
