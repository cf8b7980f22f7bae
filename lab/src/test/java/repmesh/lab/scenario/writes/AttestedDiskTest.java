package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** All of 7 seats lose power, and too few come back for any of them to write by itself. */
class AttestedDiskTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(7);
  private final SimulatedMachine author = mesh.seat(0);
  private final Runnable restoreOldDisk = author.disk().backUp();

  @BeforeEach
  void losePower() {
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    mesh.pass(3_000);
    mesh.members().forEach(SimulatedMachine::losePower);
  }

  @Test
  void anOperatorsWordLetsANodeGoOnUntilItsNextStart() {
    start(mesh.seats(0, 5));
    assertThat(author.core().unreadyReason()).contains("sensor-5, sensor-6");

    assertThat(author.core().attestDisk()).isTrue();
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(author.core().writeObstacles()).isEmpty();

    author.losePower();
    start(List.of(author));
    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void itAcknowledgesNothingWithoutAMajority() {
    start(mesh.seats(0, 3));
    var _ = author.core().attestDisk();

    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void itRepeatsNoNumberOnAnOldDisk() {
    restoreOldDisk.run();
    repeatsNoNumberInAnyLife();
  }

  @Test
  void itRepeatsNoNumberOnAnEmptyDisk() {
    author.disk().damage(1);
    repeatsNoNumberInAnyLife();
  }

  private void repeatsNoNumberInAnyLife() {
    start(mesh.seats(1, 5));
    for (int life = 0; life < 3; life++) {
      start(List.of(author));
      var _ = author.core().attestDisk();
      mesh.acknowledges(author, 2 + life);
      author.losePower();
    }
  }

  private void start(List<SimulatedMachine> machines) {
    machines.forEach(SimulatedMachine::start);
    mesh.pass(10_000);
  }
}
