package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Rules;
import repmesh.core.roster.Signer;
import repmesh.lab.sim.world.SimulatedNetwork.Way;

/** A world that is too kind would let every seed pass. */
class WorldTest {
  private static final byte[] VALUE = {1};

  private final World world =
      new World(
          List.of(0, 1, 2), Rules.DEFAULT, Physics.TYPICAL, new SplittableRandom(1), EventLog.NONE);
  private final SimulatedMachine one = world.machine(0);
  private final SimulatedMachine other = world.machine(1);

  @BeforeEach
  void start() {
    world.members().forEach(SimulatedMachine::start);
    world.timeline().runFor(3_000);
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndLosesOtherWrites() {
    int lost = 0;
    for (int i = 0; i < 20; i++) {
      var synced = new AtomicBoolean();
      one.disk().save("synced-" + i, VALUE);
      one.disk().sync(() -> synced.set(true));
      assertThat(world.timeline().runUntil(synced::get, 1_000)).isTrue();
      one.disk().save("unsynced-" + i, VALUE);
      one.losePower();
      one.start();

      assertThat(one.disk().load("synced-" + i)).isEqualTo(VALUE);
      lost += one.disk().load("unsynced-" + i) == null ? 1 : 0;
    }
    assertThat(lost).isBetween(10, 19);
  }

  @Test
  void aFullDiskCompletesNoSyncUntilThereIsRoom() {
    var synced = new AtomicBoolean();
    one.disk().setFull(true);
    one.disk().save("value", VALUE);
    one.disk().sync(() -> synced.set(true));

    assertThat(world.timeline().runUntil(synced::get, 2_000)).isFalse();
    assertThat(one.disk().failure()).isNotNull();
    one.disk().setFull(false);
    assertThat(world.timeline().runUntil(synced::get, 2_000)).isTrue();
  }

  @Test
  void aSilentCutIsNoticedLateAndAKillAtOnce() {
    Runnable heal = world.network().cut(List.of(other), Way.OUT);
    assertThat(world.timeline().runUntil(() -> !isLinked(), 3_500)).isFalse();
    assertThat(world.timeline().runUntil(() -> !isLinked(), 1_000)).isTrue();

    heal.run();
    assertThat(world.timeline().runUntil(this::isLinked, 3_000)).isTrue();
    other.kill();
    assertThat(world.timeline().runUntil(() -> !isLinked(), 200)).isTrue();
  }

  @Test
  void aSignatureFitsOnlyItsKeyAndItsMessage() {
    Keys keys = world.keys();
    Signer signer = keys.create((_, _) -> {});
    byte[] signature = signer.sign(VALUE);

    assertThat(keys.verify(signer.key(), VALUE, signature)).isTrue();
    assertThat(keys.verify(signer.key(), new byte[] {2}, signature)).isFalse();
    assertThat(keys.verify(one.key(), VALUE, signature)).isFalse();
  }

  private boolean isLinked() {
    return one.links().isUp(other.number());
  }
}
