package repmesh.lab.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** An author counts the copies of its log only while it is in touch with a majority. */
class TooFewDisksTest {
  @Test
  void aNodeThatIsOutOfTouchWarnsOfItsLogOnceItHasOnlyOnePeer() {
    var mesh = ScriptedMesh.started(7);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(10_000);
    mesh.seats(3, 7).forEach(SimulatedMachine::kill);
    mesh.pass(40_000);
    assertThat(author.core().status().repair().shortOfCopies()).isEmpty();

    mesh.seat(2).kill();
    mesh.pass(40_000);
    assertThat(author.core().status().repair().shortOfCopies()).contains(author.number());

    mesh.seats(2, 7).forEach(SimulatedMachine::start);
    mesh.pass(40_000);
    assertThat(author.core().status().repair().shortOfCopies()).isEmpty();
  }
}
