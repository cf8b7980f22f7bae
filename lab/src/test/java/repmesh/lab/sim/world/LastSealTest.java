package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Recovery;
import repmesh.core.roster.RefusedException;
import repmesh.lab.sim.world.Network.Way;
import repmesh.testing.KnownBug;

/** A key that comes back without the record of its last seal, or with an old one. */
class LastSealTest {
  private final Logbooks mesh = Logbooks.started(5);
  private final Machine author = mesh.world().machine(0);

  @Test
  void aKeyThatIsRestoredAloneWritesNothingInAnyLife() {
    hideEntryOne();
    author.disk().damage(1);
    author.lastSeal().lose();

    waitsInEveryLife();
    assertThatThrownBy(recovery()::attestDisk).isInstanceOf(RefusedException.class);
  }

  @Test
  void norDoesOneThatIsRestoredWithACopyOfItsDataThatLooksCurrent() {
    Runnable restore = author.disk().backUp();
    hideEntryOne();
    restore.run();
    author.lastSeal().lose();

    waitsInEveryLife();
  }

  @Test
  void norDoesOneWhoseRecordTurnsOutToBeAnOldCopy() {
    Runnable restore = author.lastSeal().backUp();
    mesh.runFor(10_000);
    hideEntryOne();
    author.disk().damage(1);
    restore.run();

    waitsInEveryLife();
  }

  /** Nothing on the machine, and no answer, differs from a restart while one seat is dead. */
  @Test
  @KnownBug("K1-snapshot")
  void norDoesAMachineThatIsPutBackWholeToTheMomentOfTheCut() {
    List<Runnable> restores = List.of(author.disk().backUp(), author.lastSeal().backUp());
    hideEntryOne();
    restores.forEach(Runnable::run);
    author.start();
    mesh.runFor(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** The same faults elsewhere, but the author stopped at the moment of that copy. */
  @Test
  void forTheSameMachineMustWriteIfItOnlyRestarted() {
    author.losePower();
    mesh.world().machine(2).kill();
    Logbooks.wipe(mesh.world().machine(1));
    mesh.runFor(5_000);
    author.start();
    mesh.runFor(12_000);

    mesh.acknowledges(author, 1);
  }

  @Test
  void aFalseWordOfAnOperatorForksNothingWhileTheRecordIsThere() {
    Runnable restore = author.disk().backUp();
    hideEntryOne();
    restore.run();
    author.start();
    mesh.runFor(10_000);

    assertThatThrownBy(recovery()::attestDisk).isInstanceOf(RefusedException.class);
    assertThat(mesh.post(author, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void anOperatorsWordMakesTheRecordAgainFromADiskThatIsCurrent() {
    mesh.acknowledges(author, 1);
    author.kill();
    author.lastSeal().lose();
    waitsInEveryLife();

    recovery().attestDisk();
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
    Logbooks.wipe(author);
    mesh.runFor(10_000);
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(3, 3));
  }

  @Test
  void aNodeOfAVersionThatKeptNoRecordMakesItsOwnButOnlyOnce() {
    mesh.acknowledges(author, 1);
    author.losePower();
    author.lastSeal().lose();
    author.disk().lose("expects-last-seal");
    author.start();
    mesh.runFor(10_000);
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));

    author.kill();
    author.lastSeal().lose();
    waitsInEveryLife();
  }

  /** It is acknowledged on three disks. One is lost, one is out of reach, and the author dies. */
  private void hideEntryOne() {
    World world = mesh.world();
    Runnable heal = world.network().cut(world.members().subList(0, 3), Way.BOTH);
    mesh.acknowledges(author, 1);
    author.losePower();
    world.machine(1).losePower();
    world.machine(1).disk().damage(1);
    mesh.runFor(5_000);
    world.network().cut(List.of(world.machine(2)), Way.BOTH);
    heal.run();
    world.machine(1).start();
  }

  private void waitsInEveryLife() {
    long seals = author.seals();
    for (int life = 0; life < 3; life++) {
      Logbooks.restart(author);
      mesh.runFor(12_000);
      assertThat(mesh.post(author, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
      assertThat(recovery().lacksItsRecord()).isTrue();
    }
    assertThat(author.seals()).isEqualTo(seals);
  }

  private Recovery recovery() {
    return author.node().recovery().orElseThrow();
  }
}
