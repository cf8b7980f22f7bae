package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.lab.sim.CustodyTest.post;
import static repmesh.lab.sim.CustodyTest.started;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Recovery;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.World;

/** All of 7 seats lose power, and too few come back for any of them to write by itself. */
class AttestedDiskTest {
  private final World world = started(7);
  private final Machine author = world.machine(0);
  private final Runnable restoreOldDisk = author.disk().backUp();

  @BeforeEach
  void losePower() {
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));
    world.timeline().runFor(3_000);
    world.members().forEach(Machine::losePower);
  }

  @Test
  void anOperatorsWordLetsANodeGoOnUntilItsNextStart() {
    start(world.members().subList(0, 5));
    assertThat(recovery().waitsFor()).endsWith("it waits for sensor-5, sensor-6");

    recovery().attestDisk();
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(author.node().recovery()).isEmpty();

    author.kill();
    start(List.of(author));
    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void itIsRefusedWithoutAMajority() {
    start(world.members().subList(0, 3));

    assertThatThrownBy(recovery()::attestDisk).hasMessageContaining("half the seats");
  }

  @Test
  void itIsRefusedForAnOldDiskAfterAnyNumberOfRestarts() {
    restoreOldDisk.run();
    isRefusedInEveryLife();
  }

  @Test
  void itIsRefusedForAnEmptyDiskAfterAnyNumberOfRestarts() {
    author.disk().damage(1);
    isRefusedInEveryLife();
  }

  private void isRefusedInEveryLife() {
    start(world.members().subList(1, 5));
    for (int life = 0; life < 3; life++) {
      start(List.of(author));
      assertThatThrownBy(recovery()::attestDisk).hasMessageContaining("has lost pages");
      author.kill();
    }
  }

  private Recovery recovery() {
    return author.node().recovery().orElseThrow();
  }

  private void start(List<Machine> machines) {
    machines.forEach(Machine::start);
    world.timeline().runFor(10_000);
  }
}
