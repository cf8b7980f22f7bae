package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.testing.KnownBug;

/** The only seat that kept the time was suspended unawares, while the others rebooted apart. */
class RevivedBlockTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  @Test
  @KnownBug("suspension-revives")
  void aBlockThatANodeHasRightlyEndedDoesNotComeBack() {
    ScriptedMesh mesh = ScriptedMesh.started(3, new Rules(0.21, 30_000, 30_000));
    SimulatedMachine keeper = mesh.seat(0);
    SimulatedMachine node = mesh.seat(1);
    accuse(mesh.members(), ATTACKER);
    mesh.pass(20_000);
    keeper.suspend();
    List<Runnable> heals = List.of(mesh.cut(List.of(node)), mesh.cut(List.of(keeper)));
    mesh.seats(1, 3).forEach(SimulatedMachine::losePower);
    mesh.start(mesh.seats(1, 3));
    mesh.pass(40_000);
    if (blocks(node, ATTACKER)) {
      throw new IllegalStateException("set-up: the block has not ended");
    }

    keeper.resume();
    heals.forEach(Runnable::run);

    assertThat(mesh.await(() -> blocks(node, ATTACKER), 20_000)).as("it came back").isFalse();
  }
}
