package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  /**
   * Nothing on the machine differs from a restart, but a holder knows that it has lost its disk.
   */
  @Test
  void norDoesAMachineThatIsPutBackWholeToTheMomentOfTheCut() {
    List<Runnable> restores = List.of(author.disk().backUp(), author.lastSeal().backUp());
    hideEntryOne();
    restores.forEach(Runnable::run);
    author.start();
    mesh.runFor(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void norIfThatHolderHasAnOldDataFolderAndRestartsAgain() {
    assertThat(postFromASnapshot(author, false)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfThatHolderHasAnOldDataFolderAndNoRecord() {
    Machine holder = mesh.world().machine(1);
    Runnable restore = holder.disk().backUp();
    Runnable rebuild =
        () -> {
          restore.run();
          holder.lastSeal().lose();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norDoesAGuestsThatIsPutBackToBeforeItsFirstStart() {
    Machine guest = mesh.world().addGuest(mesh.world().machine(0));

    assertThat(postFromASnapshot(guest, true)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfTheOnlySeatInReachThatSawItStartIsWiped() {
    assertThat(postFromAGuestThatFewSaw(1)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfTwoSuchSeatsAreWiped() {
    assertThat(postFromAGuestThatFewSaw(1, 2)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void norIfTheyComeBackWithTheirKeysAlone() {
    Outcome outcome = postFromAGuestThatFewSaw(seat -> seat.lastSeal().lose(), 1, 2);

    assertThat(outcome).isInstanceOf(Outcome.NotDurable.class);
  }

  /** Here a seat notes only the first draft of each log. */
  @Test
  void norInALargerMesh() {
    var ten = Logbooks.started(10);
    List<Machine> seats = List.copyOf(ten.world().members());
    Machine guest = ten.world().addGuest(seats.getFirst());
    ten.runFor(3_000);
    List<Runnable> restores = List.of(guest.disk().backUp(), guest.lastSeal().backUp());
    seats.subList(6, 10).forEach(Machine::kill);
    guest.start();
    ten.runFor(12_000);
    ten.acknowledges(guest, 1);
    guest.losePower();
    seats.subList(0, 6).forEach(Machine::losePower);
    seats.subList(0, 3).forEach(it -> it.disk().damage(1));
    seats.subList(0, 3).forEach(Machine::start);
    seats.subList(6, 10).forEach(Machine::start);
    restores.forEach(Runnable::run);
    guest.start();
    ten.runFor(20_000);

    assertThat(ten.post(guest, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfASecondSeatIsWiped() {
    assertThat(postFromASnapshotAfterWiping(3)).isInstanceOf(Outcome.NotDurable.class);
  }

  /** The author sees what it would after a plain restart in a mesh that has been restored. */
  @Test
  @KnownBug("K1-snapshot")
  void norIfAllWhoAnswerAreWiped() {
    assertThat(postFromASnapshotAfterWiping(3, 4)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  private Outcome postFromASnapshotAfterWiping(int... others) {
    List<Runnable> restores = List.of(author.disk().backUp(), author.lastSeal().backUp());
    hideEntryOne();
    for (int seat : others) {
      Logbooks.wipe(mesh.world().machine(seat));
    }
    restores.forEach(Runnable::run);
    author.start();
    mesh.runFor(12_000);
    return mesh.post(author, NEVER_SAID, null);
  }

  /** Nothing on the machine, and no answer, differs from the next test. */
  @Test
  @KnownBug("K1-snapshot")
  void norIfThatHolderIsPutBackWholeToo() {
    Machine holder = mesh.world().machine(1);
    List<Runnable> restores =
        List.of(
            author.disk().backUp(),
            author.lastSeal().backUp(),
            holder.disk().backUp(),
            holder.lastSeal().backUp());
    hideEntryOne();
    holder.losePower();
    restores.forEach(Runnable::run);
    holder.start();
    author.start();
    mesh.runFor(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** The author and the holder stopped at the moment of that copy, and one seat is dead. */
  @Test
  void forTheSameMachineMustWriteIfItOnlyRestarted() {
    author.losePower();
    mesh.world().machine(2).kill();
    mesh.world().machine(1).losePower();
    mesh.runFor(5_000);
    mesh.world().machine(1).start();
    author.start();
    mesh.runFor(12_000);

    mesh.acknowledges(author, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifThatHolderWasWipedItWritesOnceTheDeadSeatOrAnOperatorSpeaks(boolean isAttested) {
    author.losePower();
    mesh.world().machine(2).kill();
    wipeWithItsNotes(mesh.world().machine(1));
    mesh.runFor(5_000);
    author.start();
    mesh.runFor(12_000);
    assertThat(recovery().waitsFor()).endsWith("it waits for sensor-2");

    if (isAttested) {
      recovery().attestDisk();
    } else {
      mesh.world().machine(2).start();
    }

    mesh.acknowledges(author, 1);
  }

  @Test
  void itNeedsNeitherIfThatHolderHasItsNotes() {
    author.losePower();
    mesh.world().machine(2).kill();
    Logbooks.wipe(mesh.world().machine(1));
    mesh.runFor(5_000);
    author.start();
    mesh.runFor(12_000);

    mesh.acknowledges(author, 1);
  }

  @Test
  void notesThatAreLostHideNoEntry() {
    Machine holder = mesh.world().machine(1);
    Runnable rebuild =
        () -> {
          holder.disk().damage(1);
          holder.receipts().lose();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norDoNotesFromABackupOfTheFolder() {
    Machine holder = mesh.world().machine(1);
    Runnable restore = holder.lastSeal().backUp();
    mesh.runFor(10_000);
    Runnable rebuild =
        () -> {
          holder.disk().damage(1);
          restore.run();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  /** Nobody in reach knows a later page of the holder, so its notes look current. */
  @Test
  @KnownBug("K1-snapshot")
  void norIfThatBackupIsAsOldAsTheSnapshot() {
    Machine holder = mesh.world().machine(1);
    List<Runnable> restores =
        List.of(author.disk().backUp(), author.lastSeal().backUp(), holder.lastSeal().backUp());
    hideEntryOne();
    holder.losePower();
    holder.disk().damage(1);
    restores.forEach(Runnable::run);
    holder.start();
    author.start();
    mesh.runFor(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void sevenSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped() {
    var seven = Logbooks.started(7);
    seven.world().members().forEach(Machine::losePower);

    assertThat(postWithOneDeadAndOneWiped(seven)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** The author sees the same as above. Seat 3 is put back too, which a liar can feign. */
  @Test
  @KnownBug("K1-snapshot")
  void butTheSameAnswersCanHideAnEntry() {
    var seven = Logbooks.started(7);
    World world = seven.world();
    List<Runnable> restores =
        Stream.of(0, 3)
            .map(world::machine)
            .flatMap(it -> Stream.of(it.disk().backUp(), it.lastSeal().backUp()))
            .toList();
    Stream.of(4, 5, 6).map(world::machine).forEach(Machine::losePower);
    seven.acknowledges(world.machine(0), 1);
    Stream.of(0, 1, 2, 3).map(world::machine).forEach(Machine::losePower);
    restores.forEach(Runnable::run);

    assertThat(postWithOneDeadAndOneWiped(seven)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void aHolderThatWasRetiredHidesNone() {
    var seven = Logbooks.started(7);
    World world = seven.world();
    Machine restored = world.machine(0);
    List<Runnable> restores = List.of(restored.disk().backUp(), restored.lastSeal().backUp());
    Stream.of(4, 5, 6).map(world::machine).forEach(Machine::losePower);
    seven.acknowledges(restored, 1);
    Stream.of(0, 1, 2, 3).map(world::machine).forEach(Machine::losePower);
    restores.forEach(Runnable::run);
    world.retire(world.machine(3));
    Stream.of(4, 5, 6).map(world::machine).forEach(Machine::start);
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    seven.runFor(5_000);
    Stream.of(4, 5, 6).map(world::machine).forEach(Machine::kill);
    world.machine(1).disk().damage(1);
    seven.runFor(5_000);
    Stream.of(0, 1, 4, 5, 6).map(world::machine).forEach(Machine::start);
    seven.runFor(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatIsRebuiltWithANewKey(boolean areThereTwo) {
    var seven = Logbooks.started(7);
    World world = seven.world();
    List<Machine> seats = List.copyOf(world.members());
    Machine restored = seats.getFirst();
    List<Runnable> restores = List.of(restored.disk().backUp(), restored.lastSeal().backUp());
    seats.subList(4, 7).forEach(Machine::losePower);
    seven.acknowledges(restored, 1);
    seats.subList(0, 4).forEach(Machine::losePower);
    restores.forEach(Runnable::run);
    seats.get(1).disk().damage(1);
    Machine second = areThereTwo ? world.rotateKey(seats.get(1)) : seats.get(1);
    List.of(second, world.rotateKey(seats.get(3))).forEach(Machine::start);
    seats.subList(4, 7).forEach(Machine::start);
    seats.get(4).call(node -> node.enrol(world.roster(), _ -> {}));
    seven.runFor(5_000);
    restored.start();
    seven.runFor(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    seats.get(2).start();
    seven.runFor(10_000);
    assertThat(restored.node().recovery().orElseThrow().lacksItsRecord()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewKeyDoesNotMakeARestoreOfTwoLostDisks(boolean restartsAgain) {
    var seven = Logbooks.started(7);
    World world = seven.world();
    List<Machine> seats = List.copyOf(world.members());
    Machine restored = seats.getFirst();
    List<Runnable> restores = List.of(restored.disk().backUp(), restored.lastSeal().backUp());
    seats.subList(4, 7).forEach(Machine::losePower);
    seven.acknowledges(restored, 1);
    seats.subList(0, 4).forEach(Machine::losePower);
    restores.forEach(Runnable::run);
    seats.subList(1, 3).forEach(it -> it.disk().damage(1));
    Machine successor = world.rotateKey(seats.get(6));
    successor.start();
    Stream.of(1, 2, 4, 5).map(seats::get).forEach(Machine::start);
    seats.get(4).call(node -> node.enrol(world.roster(), _ -> {}));
    seven.runFor(5_000);
    if (restartsAgain) {
      Logbooks.restart(successor);
    }
    restored.start();
    seven.runFor(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    seats.get(3).start();
    seven.runFor(10_000);
    assertThat(restored.node().recovery().orElseThrow().lacksItsRecord()).isTrue();
  }

  @Test
  void norDoNewKeysHideThatAGuestEverStarted() {
    World world = mesh.world();
    List<Machine> seats = List.copyOf(world.members());
    Machine guest = world.addGuest(author);
    mesh.runFor(3_000);
    List<Runnable> restores = List.of(guest.disk().backUp(), guest.lastSeal().backUp());
    seats.subList(3, 5).forEach(Machine::kill);
    guest.start();
    mesh.runFor(12_000);
    mesh.acknowledges(guest, 1);
    guest.losePower();
    seats.subList(0, 3).forEach(Machine::losePower);
    seats.subList(1, 3).stream().map(world::rotateKey).toList().forEach(Machine::start);
    seats.subList(3, 5).forEach(Machine::start);
    seats.get(4).call(node -> node.enrol(world.roster(), _ -> {}));
    restores.forEach(Runnable::run);
    guest.start();
    mesh.runFor(20_000);
    Logbooks.restart(guest);
    mesh.runFor(20_000);

    assertThat(mesh.post(guest, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    author.start();
    mesh.runFor(10_000);
    assertThat(guest.node().recovery().orElseThrow().lacksItsRecord()).isTrue();
  }

  @Test
  void keysThatWereReplacedBeforeANodeStoppedDoNotHoldItUp() {
    var seven = Logbooks.started(7);
    World world = seven.world();
    List<Machine> seats = List.copyOf(world.members());
    Machine first = seats.getFirst();
    seats.subList(1, 4).forEach(Machine::kill);
    List<Machine> successors = seats.subList(1, 3).stream().map(world::rotateKey).toList();
    successors.forEach(Machine::start);
    first.call(node -> node.enrol(world.roster(), _ -> {}));
    seven.runFor(15_000);
    Machine guest = world.addGuest(first);
    guest.start();
    List.of(first, successors.getFirst()).forEach(Logbooks::restart);
    seven.runFor(12_000);

    List.of(first, successors.getFirst(), guest).forEach(it -> seven.acknowledges(it, 1));
  }

  /** A guest has no heartbeat, and a new key has no page. */
  @Test
  void aDiskThatWasLostBeforeANodeStoppedDoesNotHoldItUp() {
    Machine guest = mesh.world().addGuest(author);
    guest.start();
    mesh.runFor(5_000);
    for (int seat : List.of(1, 3)) {
      Logbooks.wipe(mesh.world().machine(seat));
      mesh.runFor(15_000);
    }
    Machine newGuest = mesh.world().addGuest(author);
    mesh.world().machine(2).kill();
    List.of(author, guest, mesh.world().machine(1)).forEach(Logbooks::restart);
    newGuest.start();
    mesh.runFor(12_000);

    List.of(author, guest, newGuest).forEach(it -> mesh.acknowledges(it, 1));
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

  private Outcome postFromASnapshot(Machine writer, boolean isWiped) {
    Machine holder = mesh.world().machine(1);
    return postFromASnapshot(
        writer, isWiped ? () -> holder.disk().damage(1) : holder.disk().backUp());
  }

  /** Seats 0 to 2 hold entry 1. Seat 1 loses it, and any other that has it is out of reach. */
  private Outcome postFromASnapshot(Machine writer, Runnable rollBack) {
    World world = mesh.world();
    Machine holder = world.machine(1);
    List<Runnable> restores = List.of(writer.disk().backUp(), writer.lastSeal().backUp());
    if (!writer.isRunning()) {
      writer.start();
      mesh.runFor(5_000);
    }
    Runnable heal = world.network().cut(world.members().subList(3, 5), Way.BOTH);
    mesh.acknowledges(writer, 1);
    mesh.runFor(3_000);
    List.of(writer, holder).forEach(Machine::losePower);
    Stream.of(0, 2).map(world::machine).filter(Machine::isRunning).forEach(Machine::kill);
    rollBack.run();
    mesh.runFor(5_000);
    heal.run();
    holder.start();
    mesh.runFor(5_000);
    Logbooks.restart(holder);
    restores.forEach(Runnable::run);
    writer.start();
    mesh.runFor(12_000);
    assertThat(writer.node().recovery()).isPresent();
    return mesh.post(writer, NEVER_SAID, null);
  }

  /** Only seats 0 to 2 see the guest start, and hold its entry 1. Each is then wiped or dead. */
  private Outcome postFromAGuestThatFewSaw(int... wiped) {
    return postFromAGuestThatFewSaw(_ -> {}, wiped);
  }

  private Outcome postFromAGuestThatFewSaw(Consumer<Machine> moreHarm, int... wiped) {
    World world = mesh.world();
    Machine guest = world.addGuest(author);
    mesh.runFor(3_000);
    List<Runnable> restores = List.of(guest.disk().backUp(), guest.lastSeal().backUp());
    Stream.of(3, 4).map(world::machine).forEach(Machine::kill);
    guest.start();
    mesh.runFor(12_000);
    mesh.acknowledges(guest, 1);
    mesh.runFor(3_000);
    guest.losePower();
    Stream.of(0, 1, 2).map(world::machine).forEach(Machine::losePower);
    for (int seat : wiped) {
      world.machine(seat).disk().damage(1);
      moreHarm.accept(world.machine(seat));
      world.machine(seat).start();
    }
    Stream.of(3, 4).map(world::machine).forEach(Machine::start);
    restores.forEach(Runnable::run);
    guest.start();
    mesh.runFor(20_000);
    return mesh.post(guest, NEVER_SAID, null);
  }

  private static Outcome postWithOneDeadAndOneWiped(Logbooks seven) {
    World world = seven.world();
    world.machine(1).disk().damage(1);
    seven.runFor(5_000);
    Stream.of(0, 1, 3, 4, 5, 6).map(world::machine).forEach(Machine::start);
    seven.runFor(20_000);
    return seven.post(world.machine(0), NEVER_SAID, null);
  }

  private static void wipeWithItsNotes(Machine holder) {
    holder.losePower();
    holder.disk().damage(1);
    holder.receipts().lose();
    holder.start();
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
