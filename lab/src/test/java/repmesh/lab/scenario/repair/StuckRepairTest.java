package repmesh.lab.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.StolenLog.give;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

class StuckRepairTest {
  /** The log has no gap, and its witnesses alone are too few to say which branch most hold. */
  @Test
  void aForkedLogIsCheckedThoughManyOfItsWitnessesAreDead() {
    var mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    SimulatedMachine witness = witnesses.getLast();
    mesh.acknowledges(author, 1);
    mesh.pass(5_000);
    assertThat(isRepaired(witness)).as("set-up").isTrue();
    author.kill();
    witnesses.subList(0, 7).forEach(SimulatedMachine::kill);

    long page = pageOfEntry(author, 1).number();
    give(author, witness, StolenLog.otherBranch(mesh, author).get((int) page - 1));
    mesh.pass(1_000);
    assertThat(witness.core().status().forked()).as("set-up").contains(author.number());

    assertThat(mesh.await(() -> isRepaired(witness), 50_000)).isTrue();
  }

  private static boolean isRepaired(SimulatedMachine machine) {
    return machine.core().status().repair().repaired();
  }
}
