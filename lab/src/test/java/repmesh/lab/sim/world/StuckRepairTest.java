package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.wire.Message.Keep;

class StuckRepairTest {
  /** The log has no gap, and its witnesses alone are too few to say which branch most hold. */
  @Test
  void aForkedLogIsCheckedThoughManyOfItsWitnessesAreDead() {
    var mesh = Logbooks.started(40);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> witnesses = world.witnessesOf(author);
    Machine witness = witnesses.getLast();
    mesh.acknowledges(author, 1);
    mesh.runFor(5_000);
    assertThat(isRepaired(witness)).as("set-up").isTrue();
    author.kill();
    witnesses.subList(0, 7).forEach(Machine::kill);

    long page = Logbooks.pageOfEntry(author, 1).header().number();
    witness.receive(author, new Keep(mesh.otherBranch(author).get((int) page - 1)), 0);
    mesh.runFor(1_000);
    assertThat(witness.node().status().forked()).as("set-up").contains(author.number());
    assertThat(isRepaired(witness)).as("set-up").isFalse();

    assertThat(world.timeline().runUntil(() -> isRepaired(witness), 50_000)).isTrue();
  }

  private static boolean isRepaired(Machine machine) {
    return machine.node().status().repair().repaired();
  }
}
