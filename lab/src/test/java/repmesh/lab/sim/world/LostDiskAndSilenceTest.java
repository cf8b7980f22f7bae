package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.custody.Outcome;
import repmesh.core.wire.Message.Tail;
import repmesh.lab.sim.world.Network.Way;
import repmesh.testing.KnownBug;

/** A node starts while some seats say nothing, and another has lost its disk since it stopped. */
class LostDiskAndSilenceTest {
  @ParameterizedTest
  @CsvSource({"7, 1, false", "7, 1, true", "11, 2, false", "11, 2, true"})
  void asManyAsMayLieCannotStopALogByTheirSilence(int seats, int silent, boolean isWiped) {
    Logbooks mesh = Logbooks.started(seats);
    Machine author = mesh.world().machine(0);
    mesh.acknowledges(author, 1);
    author.losePower();
    if (isWiped) {
      author.disk().damage(1);
    }
    for (Machine liar : mesh.world().members().subList(seats - silent, seats)) {
      liar.tamper((_, message) -> message instanceof Tail ? null : message);
    }
    Logbooks.wipe(mesh.world().machine(1));
    mesh.runFor(5_000);
    author.start();
    mesh.runFor(12_000);

    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  /** The two could be all who held a page, but the wiped one has noted that it held none. */
  @Test
  void fiveSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped() {
    writeWithOneDeadAndOneWiped(5, _ -> {});
  }

  @Test
  void soDoFour() {
    writeWithOneDeadAndOneWiped(4, _ -> {});
  }

  /** A snapshot that must wait sees the same: {@code LastSealTest.notesThatAreLostHideNoEntry}. */
  @Test
  @KnownBug("I3")
  void andFiveIfTheWipedOneHasLostItsNotesToo() {
    writeWithOneDeadAndOneWiped(5, wiped -> wiped.receipts().lose());
  }

  private static void writeWithOneDeadAndOneWiped(int size, Consumer<Machine> moreHarm) {
    Logbooks mesh = Logbooks.started(size);
    List<Machine> seats = mesh.world().members();
    seats.forEach(Machine::losePower);
    seats.get(1).disk().damage(1);
    moreHarm.accept(seats.get(1));
    mesh.runFor(5_000);
    seats.subList(0, size - 1).forEach(Machine::start);
    mesh.runFor(20_000);

    for (Machine seat : seats.subList(0, size - 1)) {
      assertThat(mesh.post(seat, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    }
  }

  @Test
  void aSnapshotWaitsIfTheSilentAndTheWipedMayBeAllWhoHeldAPage() {
    assertThat(postFromASnapshot(false)).isInstanceOf(Outcome.NotDurable.class);
  }

  /** The author sees what it does in the first test, where the silent seat is the liar. */
  @Test
  @KnownBug("K1-snapshot")
  void andIfOneOfThemLiesInstead() {
    assertThat(postFromASnapshot(true)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** Of seats 0 to 3, which hold entry 1, one is put back, one is wiped and one is dead. */
  private static Outcome postFromASnapshot(boolean theLastLies) {
    Logbooks mesh = Logbooks.started(7);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Runnable> restores = List.of(author.disk().backUp(), author.lastSeal().backUp());
    Runnable heal = world.network().cut(world.members().subList(0, 4), Way.BOTH);
    mesh.acknowledges(author, 1);
    world.members().subList(0, 4).forEach(Machine::losePower);
    mesh.runFor(5_000);
    heal.run();
    for (Machine holder : List.of(world.machine(1), world.machine(2))) {
      holder.disk().damage(1);
      holder.start();
    }
    if (theLastLies) {
      world.machine(2).tamper((_, message) -> message instanceof Tail tail ? blank(tail) : message);
    }
    restores.forEach(Runnable::run);
    author.start();
    mesh.runFor(12_000);
    return mesh.post(author, NEVER_SAID, null);
  }

  private static Tail blank(Tail tail) {
    return new Tail(tail.asked(), tail.rosterVersion(), null, null, null);
  }
}
