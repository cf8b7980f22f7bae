package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.lab.sim.world.Machine;

/** An author counts the copies of its log only while it is in touch with a majority. */
class TooFewDisksTest {
  @Test
  void aNodeThatIsOutOfTouchWarnsOfItsLogOnceItHasOnlyOnePeer() {
    var mesh = RunningMesh.of(7);
    Machine author = mesh.machine(0);
    mesh.runFor(10_000);
    mesh.machines(3, 7).forEach(Machine::kill);
    mesh.runFor(40_000);
    assertThat(author.node().status().repair().shortOfCopies()).isEmpty();

    mesh.machine(2).kill();
    mesh.runFor(40_000);
    assertThat(author.node().status().repair().shortOfCopies()).contains(author.number());

    mesh.machines(2, 7).forEach(Machine::start);
    mesh.runFor(40_000);
    assertThat(author.node().status().repair().shortOfCopies()).isEmpty();
  }
}
