package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.snapshot;
import static repmesh.lab.scenario.ScriptedMesh.wipe;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A key that comes back without the folder of its tail, or with an old one. */
class LostTailTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(5);
  private final SimulatedMachine author = mesh.seat(0);
  private Runnable bringBackTheLastHolder = () -> {};

  @Test
  void aKeyThatIsRestoredAloneWritesNothingInAnyLife() {
    hideEntryOne();
    author.disk().damage(1);
    author.keyFolder().lose();

    waitsInEveryLife();
    assertThatAnOperatorsWordForksNothing();
  }

  @Test
  void norDoesOneThatIsRestoredWithACopyOfItsDataThatLooksCurrent() {
    Runnable restore = author.disk().backUp();
    hideEntryOne();
    restore.run();
    author.keyFolder().lose();

    waitsInEveryLife();
  }

  @Test
  void norDoesOneWhoseRecordTurnsOutToBeAnOldCopy() {
    Runnable restore = author.keyFolder().backUp();
    mesh.pass(10_000);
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
    Runnable putBack = snapshot(author);
    hideEntryOne();
    putBack.run();
    author.start();
    mesh.pass(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void norIfThatHolderHasAnOldDataFolderAndRestartsAgain() {
    assertThat(postFromASnapshot(author, false)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfThatHolderHasAnOldDataFolderAndNoRecord() {
    SimulatedMachine holder = mesh.seat(1);
    Runnable restore = holder.disk().backUp();
    Runnable rebuild =
        () -> {
          restore.run();
          holder.keyFolder().lose();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norDoesAGuestsThatIsPutBackToBeforeItsFirstStart() {
    SimulatedMachine guest = mesh.world().addGuest(mesh.seat(0));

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
    Outcome outcome = postFromAGuestThatFewSaw(seat -> seat.keyFolder().lose(), 1, 2);

    assertThat(outcome).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norInALargerMesh() {
    var ten = ScriptedMesh.started(10);
    List<SimulatedMachine> seats = List.copyOf(ten.members());
    SimulatedMachine guest = ten.world().addGuest(seats.getFirst());
    ten.pass(3_000);
    Runnable putBack = snapshot(guest);
    seats.subList(6, 10).forEach(SimulatedMachine::kill);
    guest.start();
    ten.pass(12_000);
    ten.acknowledges(guest, 1);
    guest.losePower();
    seats.subList(0, 6).forEach(SimulatedMachine::losePower);
    seats.subList(0, 3).forEach(it -> it.disk().damage(1));
    seats.subList(0, 3).forEach(SimulatedMachine::start);
    seats.subList(6, 10).forEach(SimulatedMachine::start);
    putBack.run();
    guest.start();
    ten.pass(20_000);

    assertThat(ten.post(guest, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfASecondSeatIsWiped() {
    assertThat(postFromASnapshotAfterWiping(3)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfAllWhoAnswerAreWiped() {
    assertThat(postFromASnapshotAfterWiping(3, 4)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  private Outcome postFromASnapshotAfterWiping(int... others) {
    Runnable putBack = snapshot(author);
    hideEntryOne();
    for (int seat : others) {
      wipe(mesh.seat(seat));
    }
    putBack.run();
    author.start();
    mesh.pass(12_000);
    return mesh.post(author, NEVER_SAID, null);
  }

  /** Nothing on the machine, and no answer, differs from the next test. */
  @Test
  void butItRepeatsANumberIfThatHolderIsPutBackWholeToo() {
    SimulatedMachine holder = mesh.seat(1);
    List<Runnable> restores = List.of(snapshot(author), snapshot(holder));
    hideEntryOne();
    holder.losePower();
    restores.forEach(Runnable::run);
    holder.start();
    author.start();
    mesh.pass(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** The author and the holder stopped at the moment of that copy, and one seat is dead. */
  @Test
  void forTheSameMachineMustWriteIfItOnlyRestarted() {
    author.losePower();
    mesh.seat(2).kill();
    mesh.seat(1).losePower();
    mesh.pass(5_000);
    mesh.seat(1).start();
    author.start();
    mesh.pass(12_000);

    mesh.acknowledges(author, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifThatHolderWasWipedItWritesOnceTheDeadSeatOrAnOperatorSpeaks(boolean isAttested) {
    author.losePower();
    mesh.seat(2).kill();
    wipeWithItsNotes(mesh.seat(1));
    mesh.pass(5_000);
    author.start();
    mesh.pass(12_000);
    assertThat(author.core().unreadyReason()).contains("sensor-2");

    if (isAttested) {
      assertThat(author.core().attestDisk()).isTrue();
    } else {
      mesh.seat(2).start();
    }

    mesh.acknowledges(author, 1);
  }

  @Test
  void itNeedsNeitherIfThatHolderHasItsNotes() {
    author.losePower();
    mesh.seat(2).kill();
    wipe(mesh.seat(1));
    mesh.pass(5_000);
    author.start();
    mesh.pass(12_000);

    mesh.acknowledges(author, 1);
  }

  @Test
  void notesThatAreLostHideNoEntry() {
    SimulatedMachine holder = mesh.seat(1);
    Runnable rebuild =
        () -> {
          holder.disk().damage(1);
          holder.keyFolder().lose();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norDoNotesFromABackupOfTheFolder() {
    SimulatedMachine holder = mesh.seat(1);
    Runnable restore = holder.keyFolder().backUp();
    mesh.acknowledges(holder, 1);
    mesh.pass(10_000);
    Runnable rebuild =
        () -> {
          holder.disk().damage(1);
          restore.run();
        };

    assertThat(postFromASnapshot(author, rebuild)).isInstanceOf(Outcome.NotDurable.class);
  }

  /** Nobody in reach knows a later page of the holder, so its notes look current. */
  @Test
  void butANumberIsRepeatedIfThatBackupIsAsOldAsTheSnapshot() {
    SimulatedMachine holder = mesh.seat(1);
    List<Runnable> restores = List.of(snapshot(author), holder.keyFolder().backUp());
    hideEntryOne();
    holder.losePower();
    holder.disk().damage(1);
    restores.forEach(Runnable::run);
    holder.start();
    author.start();
    mesh.pass(12_000);

    assertThat(mesh.post(author, NEVER_SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void sevenSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped() {
    var seven = ScriptedMesh.started(7);
    seven.members().forEach(SimulatedMachine::losePower);

    assertThat(postWithOneDeadAndOneWiped(seven)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** Seat 3 is put back too, which a liar can feign. */
  @Test
  void andThatWipedSeatHidesNoEntry() {
    var seven = ScriptedMesh.started(7);
    List<Runnable> restores = Stream.of(0, 3).map(seven::seat).map(ScriptedMesh::snapshot).toList();
    leaveEntryOneAtFourSeats(seven);
    Stream.of(0, 1, 2, 3).map(seven::seat).forEach(SimulatedMachine::losePower);
    restores.forEach(Runnable::run);

    assertThat(postWithOneDeadAndOneWiped(seven)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void aHolderThatWasRetiredHidesNone() {
    var seven = ScriptedMesh.started(7);
    SimulatedMachine restored = seven.seat(0);
    Runnable putBack = snapshot(restored);
    leaveEntryOneAtFourSeats(seven);
    Stream.of(0, 1, 2, 3).map(seven::seat).forEach(SimulatedMachine::losePower);
    putBack.run();
    seven.world().retire(seven.seat(3));
    Stream.of(4, 5, 6).map(seven::seat).forEach(SimulatedMachine::start);
    seven.publishRosterAt(seven.seat(4));
    seven.pass(5_000);
    Stream.of(4, 5, 6).map(seven::seat).forEach(SimulatedMachine::kill);
    seven.seat(1).disk().damage(1);
    seven.pass(5_000);
    Stream.of(0, 1, 4, 5, 6).map(seven::seat).forEach(SimulatedMachine::start);
    seven.pass(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatIsRebuiltWithANewKey(boolean areThereTwo) {
    var seven = ScriptedMesh.started(7);
    List<SimulatedMachine> seats = List.copyOf(seven.members());
    SimulatedMachine restored = seats.getFirst();
    Runnable putBack = snapshot(restored);
    leaveEntryOneAtFourSeats(seven);
    seats.subList(0, 4).forEach(SimulatedMachine::losePower);
    putBack.run();
    seats.get(1).disk().damage(1);
    SimulatedMachine second = areThereTwo ? seven.world().rotateKey(seats.get(1)) : seats.get(1);
    List.of(second, seven.world().rotateKey(seats.get(3))).forEach(SimulatedMachine::start);
    seats.subList(4, 7).forEach(SimulatedMachine::start);
    seven.publishRosterAt(seats.get(4));
    seven.pass(5_000);
    restored.start();
    seven.pass(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    seats.get(2).start();
    seven.pass(10_000);
    assertThat(seven.post(restored, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewKeyDoesNotMakeARestoreOfTwoLostDisks(boolean restartsAgain) {
    var seven = ScriptedMesh.started(7);
    List<SimulatedMachine> seats = List.copyOf(seven.members());
    SimulatedMachine restored = seats.getFirst();
    Runnable putBack = snapshot(restored);
    leaveEntryOneAtFourSeats(seven);
    seats.subList(0, 4).forEach(SimulatedMachine::losePower);
    putBack.run();
    seats.subList(1, 3).forEach(it -> it.disk().damage(1));
    SimulatedMachine successor = seven.world().rotateKey(seats.get(6));
    successor.start();
    Stream.of(1, 2, 4, 5).map(seats::get).forEach(SimulatedMachine::start);
    seven.publishRosterAt(seats.get(4));
    seven.pass(5_000);
    if (restartsAgain) {
      ScriptedMesh.restart(successor);
    }
    restored.start();
    seven.pass(20_000);

    assertThat(seven.post(restored, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    seats.get(3).start();
    seven.pass(10_000);
    assertThat(seven.post(restored, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void norDoNewKeysHideThatAGuestEverStarted() {
    List<SimulatedMachine> seats = List.copyOf(mesh.members());
    SimulatedMachine guest = mesh.world().addGuest(author);
    mesh.pass(3_000);
    Runnable putBack = snapshot(guest);
    seats.subList(3, 5).forEach(SimulatedMachine::kill);
    guest.start();
    mesh.pass(12_000);
    mesh.acknowledges(guest, 1);
    guest.losePower();
    seats.subList(0, 3).forEach(SimulatedMachine::losePower);
    seats.subList(1, 3).stream()
        .map(mesh.world()::rotateKey)
        .toList()
        .forEach(SimulatedMachine::start);
    seats.subList(3, 5).forEach(SimulatedMachine::start);
    mesh.publishRosterAt(seats.get(4));
    putBack.run();
    guest.start();
    mesh.pass(20_000);
    ScriptedMesh.restart(guest);
    mesh.pass(20_000);

    assertThat(mesh.post(guest, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    author.start();
    mesh.pass(10_000);
    assertThat(mesh.post(guest, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void keysThatWereReplacedBeforeANodeStoppedDoNotHoldItUp() {
    var seven = ScriptedMesh.started(7);
    List<SimulatedMachine> seats = List.copyOf(seven.members());
    SimulatedMachine first = seats.getFirst();
    seats.subList(1, 3).forEach(SimulatedMachine::kill);
    List<SimulatedMachine> successors =
        seats.subList(1, 3).stream().map(seven.world()::rotateKey).toList();
    successors.forEach(SimulatedMachine::start);
    seven.publishRosterAt(first);
    assertThat(seven.await(() -> first.core().rosterInForce().isSeated(8), 5_000)).isTrue();
    seats.get(3).kill();
    seven.pass(15_000);
    SimulatedMachine guest = seven.world().addGuest(first);
    guest.start();
    List.of(first, successors.getFirst()).forEach(ScriptedMesh::restart);
    seven.pass(12_000);

    List.of(first, successors.getFirst(), guest).forEach(it -> seven.acknowledges(it, 1));
  }

  @Test
  void aDiskThatWasLostBeforeANodeStoppedDoesNotHoldItUp() {
    SimulatedMachine guest = mesh.world().addGuest(author);
    guest.start();
    mesh.pass(5_000);
    for (int seat : List.of(1, 3)) {
      wipe(mesh.seat(seat));
      mesh.pass(15_000);
    }
    SimulatedMachine newGuest = mesh.world().addGuest(author);
    mesh.seat(2).kill();
    List.of(author, guest, mesh.seat(1)).forEach(ScriptedMesh::restart);
    newGuest.start();
    mesh.pass(12_000);

    List.of(author, guest, newGuest).forEach(it -> mesh.acknowledges(it, 1));
  }

  @Test
  void aFalseWordOfAnOperatorForksNothingWhileTheRecordIsThere() {
    Runnable restore = author.disk().backUp();
    hideEntryOne();
    restore.run();
    author.start();
    mesh.pass(10_000);

    assertThatAnOperatorsWordForksNothing();
  }

  @Test
  void anOperatorsWordMakesTheRecordAgainFromADiskThatIsCurrent() {
    mesh.acknowledges(author, 1);
    author.kill();
    author.keyFolder().lose();
    waitsInEveryLife();

    assertThat(author.core().attestDisk()).isTrue();
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
    wipe(author);
    mesh.pass(10_000);
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(3, 3));
  }

  /** It is acknowledged on three disks. One is lost, one is out of reach, and the author dies. */
  private void hideEntryOne() {
    Runnable heal = mesh.cut(mesh.seats(0, 3));
    mesh.acknowledges(author, 1);
    author.losePower();
    mesh.seat(1).losePower();
    mesh.seat(1).disk().damage(1);
    mesh.pass(5_000);
    bringBackTheLastHolder = mesh.cut(List.of(mesh.seat(2)));
    heal.run();
    mesh.seat(1).start();
  }

  private Outcome postFromASnapshot(SimulatedMachine writer, boolean isWiped) {
    SimulatedMachine holder = mesh.seat(1);
    return postFromASnapshot(
        writer, isWiped ? () -> holder.disk().damage(1) : holder.disk().backUp());
  }

  /** Seats 0 to 2 hold entry 1. Seat 1 loses it, and any other that has it is out of reach. */
  private Outcome postFromASnapshot(SimulatedMachine writer, Runnable rollBack) {
    SimulatedMachine holder = mesh.seat(1);
    Runnable putBack = snapshot(writer);
    if (!writer.isRunning()) {
      writer.start();
      mesh.pass(5_000);
    }
    Runnable heal = mesh.cut(mesh.seats(3, 5));
    mesh.acknowledges(writer, 1);
    mesh.pass(3_000);
    List.of(writer, holder).forEach(SimulatedMachine::losePower);
    Stream.of(0, 2)
        .map(mesh::seat)
        .filter(SimulatedMachine::isRunning)
        .forEach(SimulatedMachine::kill);
    rollBack.run();
    mesh.pass(5_000);
    heal.run();
    holder.start();
    mesh.pass(5_000);
    ScriptedMesh.restart(holder);
    putBack.run();
    writer.start();
    mesh.pass(12_000);
    boolean saysItWaits = !writer.core().writeObstacles().isEmpty();
    Outcome outcome = mesh.post(writer, NEVER_SAID, null);
    assertThat(saysItWaits).isEqualTo(outcome instanceof Outcome.NotDurable);
    return outcome;
  }

  /** Only seats 0 to 2 see the guest start, and hold its entry 1. Each is then wiped or dead. */
  private Outcome postFromAGuestThatFewSaw(int... wiped) {
    return postFromAGuestThatFewSaw(_ -> {}, wiped);
  }

  private Outcome postFromAGuestThatFewSaw(Consumer<SimulatedMachine> moreHarm, int... wiped) {
    SimulatedMachine guest = mesh.world().addGuest(author);
    mesh.pass(3_000);
    Runnable putBack = snapshot(guest);
    Stream.of(3, 4).map(mesh::seat).forEach(SimulatedMachine::kill);
    guest.start();
    mesh.pass(12_000);
    mesh.acknowledges(guest, 1);
    mesh.pass(3_000);
    guest.losePower();
    Stream.of(0, 1, 2).map(mesh::seat).forEach(SimulatedMachine::losePower);
    for (int seat : wiped) {
      mesh.seat(seat).disk().damage(1);
      moreHarm.accept(mesh.seat(seat));
      mesh.seat(seat).start();
    }
    Stream.of(3, 4).map(mesh::seat).forEach(SimulatedMachine::start);
    putBack.run();
    guest.start();
    mesh.pass(20_000);
    return mesh.post(guest, NEVER_SAID, null);
  }

  private static Outcome postWithOneDeadAndOneWiped(ScriptedMesh seven) {
    seven.seat(1).disk().damage(1);
    seven.pass(5_000);
    Stream.of(0, 1, 3, 4, 5, 6).map(seven::seat).forEach(SimulatedMachine::start);
    seven.pass(20_000);
    return seven.post(seven.seat(0), NEVER_SAID, null);
  }

  private static void wipeWithItsNotes(SimulatedMachine holder) {
    holder.losePower();
    holder.disk().damage(1);
    holder.keyFolder().lose();
    holder.start();
  }

  private void assertThatAnOperatorsWordForksNothing() {
    var _ = author.core().attestDisk();
    assertThat(mesh.post(author, NEVER_SAID, null)).isNotEqualTo(new Outcome.Acknowledged(1, 1));

    bringBackTheLastHolder.run();
    mesh.pass(20_000);

    assertThat(mesh.members()).allMatch(it -> it.core().status().forked().isEmpty());
    assertThat(mesh.read(mesh.seat(4), author, 1, 1, false)).isEqualTo(ScriptedMesh.TRUTH);
  }

  private void waitsInEveryLife() {
    long seals = author.seals();
    for (int life = 0; life < 3; life++) {
      ScriptedMesh.restart(author);
      mesh.pass(12_000);
      assertThat(mesh.post(author, NEVER_SAID, null)).isInstanceOf(Outcome.NotDurable.class);
      assertThat(author.core().status().writable()).isFalse();
    }
    assertThat(author.seals()).isEqualTo(seals);
  }

  /** Seats 4 to 6 are off. Seat 4 has acknowledged the entry too, but is put back. */
  private static void leaveEntryOneAtFourSeats(ScriptedMesh seven) {
    Runnable forget = snapshot(seven.seat(4));
    seven.seats(5, 7).forEach(SimulatedMachine::losePower);
    seven.acknowledges(seven.seat(0), 1);
    seven.seat(4).losePower();
    forget.run();
  }
}
