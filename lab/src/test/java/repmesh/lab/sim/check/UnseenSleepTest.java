package repmesh.lab.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Six seats, of which one may lie: two must stay awake with the time to hand it on. */
class UnseenSleepTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(6);
  private final UnseenSleep sleep = new UnseenSleep(mesh.world());
  private final List<SimulatedMachine> sleepers = mesh.seats(0, 2);

  @BeforeEach
  void allAreFresh() {
    assertThat(mesh.members()).allMatch(ScriptedMesh::isFresh);
    sleep.measure();
  }

  @Test
  void aSuspensionThatEnoughSeatsWatchExcusesNothing() {
    then(sleepers, SimulatedMachine::suspend, 1_000);
    then(mesh.seats(4, 6), SimulatedMachine::losePower, 8_000);
    then(sleepers, SimulatedMachine::resume, 1_000);

    assertThat(sleep.millisSince(0)).isZero();
  }

  @Test
  void anOutageWithNoSuspensionExcusesNothing() {
    then(mesh.members(), SimulatedMachine::losePower, 8_000);
    then(mesh.members(), SimulatedMachine::start, 1_000);

    assertThat(sleep.millisSince(0)).isZero();
  }

  @Test
  void seatsThatRestartDuringASuspensionDoNotKnowHowLongItWas() {
    then(sleepers, SimulatedMachine::suspend, 3_000);
    then(mesh.seats(3, 6), ScriptedMesh::restart, 5_000);
    then(sleepers, SimulatedMachine::resume, 4_000);

    assertThat(sleep.millisSince(0)).as("once, however many slept").isEqualTo(8_000);
  }

  @Test
  void seatsThatAreCutOffTellNobodyTheTime() {
    var _ = mesh.cut(mesh.seats(4, 6));
    then(mesh.seats(2, 4), SimulatedMachine::losePower, 1_000);
    then(sleepers, SimulatedMachine::suspend, 5_000);

    assertThat(sleep.millisSince(0)).isEqualTo(5_000);
  }

  @Test
  void seatsThatArePausedTellNobodyTheTime() {
    then(mesh.seats(3, 6), SimulatedMachine::pause, 1_000);
    then(sleepers, SimulatedMachine::suspend, 5_000);

    assertThat(sleep.millisSince(0)).isEqualTo(5_000);
  }

  @Test
  void aSleeperThatIsCutOffExcusesNothing() {
    var _ = mesh.cut(sleepers);
    then(sleepers, SimulatedMachine::suspend, 5_000);

    assertThat(sleep.millisSince(0)).isZero();
  }

  @Test
  void aSuspensionAfterTheRestartsAreOverExcusesNothing() {
    then(mesh.seats(2, 6), ScriptedMesh::restart, 10_000);
    then(sleepers, SimulatedMachine::suspend, 5_000);
    then(sleepers, SimulatedMachine::resume, 1_000);

    assertThat(sleep.millisSince(0)).isZero();
  }

  @Test
  void aSuspensionExcusesNoLaterBlock() {
    then(mesh.members(), SimulatedMachine::suspend, 5_000);
    then(mesh.members(), SimulatedMachine::resume, 1_000);

    assertThat(sleep.millisSince(0)).isEqualTo(5_000);
    assertThat(sleep.millisSince(mesh.world().nowMillis())).isZero();
  }

  private void then(List<SimulatedMachine> seats, Consumer<SimulatedMachine> step, int millis) {
    seats.forEach(step);
    sleep.measure();
    mesh.pass(millis);
    sleep.measure();
  }
}
