package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.lab.sim.world.Machine;

class WrongClockTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatRestartsInAnOutageLearnsTheTimeThoughTheTwoClocksLeftDiffer(int wrong) {
    var mesh = RunningMesh.of(3);
    Machine restarted = mesh.machine(0);
    mesh.machine(wrong).setClockError(-600_000);
    mesh.runFor(5_000);
    mesh.machine(2).kill();
    RunningMesh.restart(restarted);
    mesh.runFor(15_000);

    assertThat(RunningMesh.isFresh(restarted)).isTrue();
    assertThat(restarted.node().status().clockErrorMillis() < -500_000).isEqualTo(wrong == 0);
  }
}
