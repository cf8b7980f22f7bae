package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.confirmation;
import static repmesh.core.replication.Writes.entriesAt;
import static repmesh.core.replication.Writes.holders;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.refusal;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.verdicts;
import static repmesh.core.replication.Writes.write;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class StartTest {
  @Test
  void fiveOfSevenWriteAfterAllHaveCrashed() {
    TestMesh mesh = written(7);
    mesh.nodes().forEach(TestNode::kill);

    startAndWrite(mesh, 5, 5);
  }

  @Test
  void aRollingRestartWithTwoOfSevenDownStopsNoPost() {
    TestMesh mesh = written(7);
    mesh.nodes().subList(5, 7).forEach(TestNode::kill);

    for (TestNode node : mesh.running()) {
      node.kill();
      node.start();
      mesh.await(20_000, () -> node.core().unreadyReason() == null);
      write(mesh, node.number(), 2);
    }
  }

  @Test
  void afterARebootFiveOfSevenSayForWhomTheyWaitAndGoOnWithASixthOrAnOperatorsWord() {
    TestMesh mesh = written(7);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().subList(0, 5).forEach(TestNode::start);
    mesh.run(20_000);

    assertThat(mesh.node(0).core().unreadyReason())
        .contains("waits for sensor-5, sensor-6", "repmesh recover");
    assertThat(mesh.node(0).core().attestDisk()).isTrue();
    write(mesh, 0, 2);
    assertThat(mesh.node(0).core().attestDisk()).isFalse();

    mesh.node(1).kill();
    mesh.node(1).start();
    assertThat(refusal(mesh, 1)).contains("waits for sensor-5, sensor-6");
    mesh.node(5).start();
    write(mesh, 1, 2);
  }

  /** Behind the backlog of a start, a round trip can take seconds. */
  @Test
  void afterARebootARetryIsAnsweredAsSoonAsTheSeatsHaveSaidWhereTheLogEnds() {
    var mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1);
    mesh.node(0).cutPower();
    mesh.delay(500);
    mesh.node(0).start();
    long answeredMillis = mesh.nowMillis() + 2_500;
    mesh.filter((_, _, frame) ->
        !Writes.is(MessageType.LOG_END, frame) || mesh.nowMillis() > answeredMillis);

    List<Outcome> retry = mesh.node(0).post("key-1", verdict(1));
    mesh.run(2_500);
    assertThat(retry).isEmpty();

    mesh.run(1_000);
    assertThat(retry).containsExactly(Writes.numbers(1, 1));
  }

  @Test
  void oneDeadSeatAndOneThatHasLostBothFoldersStopNoOther() {
    TestMesh mesh = written(5);
    mesh.nodes().forEach(TestNode::kill);
    mesh.node(3).data().wipe();
    mesh.node(3).besideKey().wipe();

    startAndWrite(mesh, 4, 3);
    assertThat(refusal(mesh, 3)).contains("last-seal", "never been used", "recover", "new key");
  }

  @Test
  void oneDeadSeatAndThreeWipedOfEightStopNobody() {
    TestMesh mesh = written(8);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().subList(4, 7).forEach(node -> node.data().wipe());

    startAndWrite(mesh, 7, 7);
  }

  @Test
  void aConfirmationInTheTailHoldsUpNoVerdictAtAStaleNode() {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.filter((_, _, frame) -> !is(MessageType.RECEIPT, frame));
    mesh.node(0).post(null, confirmation(1));
    mesh.await(2_000, () -> mesh.node(0).core().lastPage(0).number() == 1);
    mesh.run(200);
    mesh.nodes().forEach(TestNode::kill);
    // It hears no heartbeat, and so stays stale.
    var gossip = List.of(MessageType.RELAY, MessageType.PULLED);
    mesh.filter((_, to, frame) -> to != 0 || !gossip.contains(MessageType.of(frame)));

    startAndWrite(mesh, 7, 1);
    assertThat(mesh.node(0).core().condition()).isNotEqualTo(Condition.FRESH);
    assertThat(entriesAt(mesh.node(1), 0)).containsExactly(confirmation(1), verdict(2));
  }

  @Test
  void anOldTailWithinOneBootIsFoundOutThoughNobodyKnowsMore() {
    TestMesh mesh = written(5);
    Writes.Snapshot snapshot = Writes.Snapshot.of(mesh.node(0));
    mesh.cut(seat -> seat < 3);
    write(mesh, 0, 2);
    mesh.node(0).kill();
    mesh.node(0).data().restore(snapshot.data());
    mesh.node(0).besideKey().restore(snapshot.besideKey());
    mesh.cut(seat -> seat == 1 || seat == 2);
    mesh.node(0).start();

    assertThat(refusal(mesh, 0)).contains("goes on to page 2");
    assertThatThrownBy(mesh.node(0).core()::attestDisk).hasMessageContaining("old copy");
    mesh.heal();
    write(mesh, 0, 3);
  }

  @Test
  void aPageThatComesBackWithoutItsRequestsStopsNoPostAndNoStart() {
    TestMesh mesh = written(7);
    Writes.Snapshot snapshot = Writes.Snapshot.of(mesh.node(0));
    write(mesh, 0, 2);
    mesh.run(100);
    // So a liar gives it, and so does a witness that has only heard it.
    var disk = new PageStore(mesh.node(1).data());
    disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, 2)).page(), List.of()));
    snapshot.putBack();
    mesh.cut(seat -> seat < 2);
    mesh.node(0).start();
    mesh.run(2_000);
    mesh.heal();

    awaitWritable(mesh, 0);
    write(mesh, 0, 3);
    mesh.node(0).kill();
    mesh.node(0).start();
    write(mesh, 0, 2);
  }

  @Test
  void aReadThatBeginsWhileASnapshotStillAsksDoesNotEndAtItsOldTail() {
    TestMesh mesh = written(7);
    Writes.Snapshot snapshot = Writes.Snapshot.of(mesh.node(0));
    write(mesh, 0, 2);
    snapshot.putBack();
    mesh.node(0).start();

    List<Reading> answer = mesh.node(0).read(0, 1, 10, false);
    mesh.await(16_000, () -> !answer.isEmpty());

    assertThat(answer).containsExactly(new Reading.Entries(1, List.of(verdicts(1, 2))));
  }

  @Test
  void aSnapshotWaitsForTheStandInsThatMayHaveStoredAPage() {
    TestMesh mesh = TestMesh.ready(40, 1);
    write(mesh, 0, 1);
    Writes.Snapshot snapshot = Writes.Snapshot.of(mesh.node(0));
    var cells = mesh.node(0).core().directory().cells();
    List<Integer> standIns =
        IntStream.range(1, 40)
            .boxed()
            .sorted(
                Comparator.comparing(seat ->
                    IntStream.range(0, cells.count())
                        .anyMatch(cell -> cells.witness(cell, 0) == seat)))
            .limit(23)
            .toList();
    mesh.cut(seat -> seat == 0 || standIns.subList(0, 22).contains(seat));
    assertThat(post(mesh, 0, "key-2", verdict(2))).isInstanceOf(Outcome.NotDurable.class);
    mesh.cut(seat -> seat == 0 || standIns.contains(seat));
    write(mesh, 0, 2);
    snapshot.putBack();
    mesh.cut(standIns::contains);
    mesh.node(0).start();
    mesh.run(20_000);
    assertThat(refusal(mesh, 0)).contains("waits for");

    mesh.heal();
    write(mesh, 0, 3);
  }

  @Test
  void aWipedHolderStillKnowsThatTheLogOfASnapshotGoesOn() {
    TestMesh mesh = putBackBehindACut(holder -> holder.node().data().wipe());

    assertThat(refusal(mesh, 0)).contains("waits for sensor-1, sensor-2");
    mesh.heal();
    write(mesh, 0, 3);
  }

  @Test
  void aHolderThatHasLostBothFoldersDoesNotCount() {
    TestMesh mesh =
        putBackBehindACut(holder -> {
          holder.node().data().wipe();
          holder.node().besideKey().wipe();
        });

    assertThat(refusal(mesh, 0)).contains("waits for sensor-1, sensor-2");
    mesh.heal();
    write(mesh, 0, 3);
  }

  /** No node in reach can tell this from the case below, and here any other number leaves a gap. */
  @Test
  void anAuthorThatHadWrittenNothingSinceItsSnapshotMustUseTheNextNumber() {
    TestMesh mesh = written(5);
    List<Writes.Snapshot> snapshots =
        List.of(Writes.Snapshot.of(mesh.node(0)), Writes.Snapshot.of(mesh.node(1)));
    mesh.cut(seat -> seat < 3);
    snapshots.forEach(Writes.Snapshot::putBack);
    mesh.cut(seat -> seat == 2);
    mesh.nodes().subList(0, 2).forEach(TestNode::start);
    mesh.run(20_000);

    assertThat(post(mesh, 0, null, verdict(99))).isEqualTo(numbers(2, 2));
  }

  /** A limit that no rule ends. The first entry 2 stays on the disk that has it. */
  @Test
  void snapshotsOfTheAuthorAndOfTheOnlyHolderInReachRepeatANumber() {
    TestMesh mesh = putBackBehindACut(Writes.Snapshot::putBack);
    awaitWritable(mesh, 0);

    assertThat(post(mesh, 0, null, verdict(99))).isEqualTo(numbers(2, 2));
    mesh.heal();
    mesh.awaitAll(10_000, node -> node.core().status().forked().contains(0));
    assertThat(refusal(mesh, 0)).contains("new key");
    assertThat(entriesAt(mesh.node(2), 0)).containsExactly(verdicts(1, 2));
  }

  @Test
  void aKeyWithoutItsTailWritesOnlyOnAnOperatorsWordAndTheUsualAnswers() {
    TestMesh mesh = written(7);
    mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    mesh.node(0).cutPower();
    mesh.node(0).besideKey().wipe();
    mesh.node(0).start();
    assertThat(refusal(mesh, 0)).contains("last-seal");

    assertThat(mesh.node(0).core().attestDisk()).isTrue();
    assertThat(refusal(mesh, 0)).contains("waits for sensor-5, sensor-6");
    mesh.node(5).start();
    write(mesh, 0, 2);
  }

  @Test
  void aGuestWritesOnThreeSeatsAndGoesOnAfterASnapshot() {
    TestMesh mesh = written(5);
    var invitation = new ArrayList<Invitation>();
    int number = Reporter.FIRST_GUEST;
    mesh.node(0).core().invite(FakeSigner.numbered(number).key(), "guest", invitation::add);
    mesh.run(2_000);
    TestNode guest = mesh.add(number, mesh.founders(), invitation.getFirst());
    Writes.Snapshot snapshot = Writes.Snapshot.of(guest);
    guest.start();
    awaitWritable(mesh, number);
    write(mesh, number, 1);
    assertThat(holders(mesh, number, 1)).contains(number).hasSizeGreaterThanOrEqualTo(4);

    snapshot.putBack();
    guest.start();
    awaitWritable(mesh, number);
    write(mesh, number, 2);
  }

  @Test
  void aRetiredNodeDoesNotSayThatItWrites() {
    TestMesh mesh = written(5);
    mesh.node(0).core().enrol(TestMesh.sign(mesh.founders().roster().retire("sensor-0")), _ -> {});
    mesh.run(1_000);

    assertThat(mesh.node(0).core().status().writable()).isFalse();
    assertThat(refusal(mesh, 0)).contains("retired");
  }

  /** Seats 0 to 2 store entry 2. Then 0 is put back, 1 suffers too, and 2 is cut off. */
  private static TestMesh putBackBehindACut(Consumer<Writes.Snapshot> harmToHolder) {
    TestMesh mesh = written(5);
    Writes.Snapshot author = Writes.Snapshot.of(mesh.node(0));
    Writes.Snapshot holder = Writes.Snapshot.of(mesh.node(1));
    mesh.cut(seat -> seat < 3);
    write(mesh, 0, 2);
    author.putBack();
    holder.node().cutPower();
    harmToHolder.accept(holder);
    mesh.cut(seat -> seat == 2);
    mesh.nodes().subList(0, 2).forEach(TestNode::start);
    return mesh;
  }

  private static TestMesh written(int seats) {
    TestMesh mesh = TestMesh.ready(seats, seats);
    IntStream.range(0, seats).forEach(seat -> write(mesh, seat, 1));
    mesh.run(100);
    return mesh;
  }

  private static void startAndWrite(TestMesh mesh, int started, int writers) {
    mesh.nodes().subList(0, started).forEach(TestNode::start);
    for (int seat = 0; seat < writers; seat++) {
      awaitWritable(mesh, seat);
      write(mesh, seat, 2);
    }
  }

  @Test
  void aFoundersNewKeyWritesThoughTheSilentSeatsAreAllFounders() {
    TestMesh mesh = TestMesh.ready(6, 1);
    Roster grown = mesh.founders().roster();
    for (int seat = 6; seat < 11; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    mesh.node(1).core().enrol(TestMesh.sign(grown), _ -> {});
    for (int seat = 6; seat < 11; seat++) {
      mesh.add(seat, TestMesh.sign(grown), null).start();
    }
    mesh.awaitAll(30_000, node -> node.core().rosterWaitsFor() == null && Attacks.isFresh(node));
    IntStream.of(0, 4, 5).forEach(seat -> mesh.node(seat).kill());

    SignedRoster next = TestMesh.sign(grown.rotate("sensor-0", FakeSigner.numbered(11).key()));
    mesh.node(1).core().enrol(next, _ -> {});
    mesh.add(11, next, null).start();

    Writes.awaitWritable(mesh, 11);
    Writes.write(mesh, 11, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotFromBeforeTheFirstPageRepeatsNoNumber(boolean areHoldersCutOff) {
    putBackToBeforeTheFirstPage(3, areHoldersCutOff);
  }

  @Test
  void itRepeatsNoneEitherIfMostFoundersHaveJoinedTheNewSeats() {
    putBackToBeforeTheFirstPage(5, true);
  }

  private static void putBackToBeforeTheFirstPage(int founders, boolean areHoldersCutOff) {
    var mesh = new TestMesh(founders, 1, Rules.DEFAULT);
    Writes.Snapshot blank = Writes.Snapshot.of(mesh.node(0));
    mesh.awaitAll(10_000, Attacks::isFresh);
    Roster grown = mesh.founders().roster();
    for (int seat = founders; seat < 11; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis() + 15_000);
    }
    mesh.node(1).core().enrol(TestMesh.sign(grown), _ -> {});
    for (int seat = founders; seat < 11; seat++) {
      mesh.add(seat, TestMesh.sign(grown), null).start();
    }
    mesh.run(14_000);
    mesh.cut(seat -> areHoldersCutOff && seat < 3);
    write(mesh, 0, 1);
    mesh.run(5_000);

    blank.putBack();
    mesh.cut(seat -> seat == 1 || seat == 2);
    mesh.node(0).start();

    mesh.run(15_000);
    // Unless the holders were cut off, they have handed the page over to the new seats.
    if (areHoldersCutOff) {
      assertThat(refusal(mesh, 0)).isNotEmpty();
      assertThat(mesh.node(0).core().rosterInForce().seatCount()).isEqualTo(founders);
      mesh.heal();
    }
    Writes.awaitWritable(mesh, 0);
    assertThat(Writes.post(mesh, 0, null, verdict(7))).isEqualTo(Writes.numbers(2, 2));
  }

  @Test
  void aNewKeyThatAloneMakesAMajorityTakesEffectOnlyByForce() {
    TestMesh mesh = written(3);
    mesh.run(10_000);
    IntStream.of(1, 2).forEach(seat -> mesh.node(seat).kill());
    mesh.run(15_000);

    SignedRoster next =
        TestMesh.sign(mesh.founders().roster().rotate("sensor-2", FakeSigner.numbered(3).key()));
    mesh.node(0).core().enrol(next, _ -> {});
    mesh.add(3, next, null).start();
    // The absent seat and the lost one may have certified a block without the third.
    mesh.run(20_000);
    assertThat(mesh.running()).noneMatch(Attacks::isFresh);
    mesh.node(0)
        .core()
        .enrol(
            TestMesh.signForced(next.roster().rotate("sensor-1", FakeSigner.numbered(4).key())),
            _ -> {});
    mesh.add(4, mesh.node(0).core().roster(), null).start();

    mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterInForce().version() == 4);
  }

  @Test
  void lateSeatsLearnTheirMarksThoughAFifthFallSilentOnceTheRosterIsInForce() {
    TestMesh mesh = written(5);
    Roster grown = mesh.founders().roster();
    for (int seat = 5; seat < 11; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    SignedRoster signed = TestMesh.sign(grown);
    mesh.node(0).core().enrol(signed, _ -> {});
    IntStream.of(5, 6).forEach(seat -> mesh.add(seat, signed, null).start());
    mesh.awaitAll(30_000, node -> node.core().rosterWaitsFor() == null && Attacks.isFresh(node));
    IntStream.of(5, 6).forEach(seat -> mesh.node(seat).kill());

    IntStream.range(7, 11).forEach(seat -> mesh.add(seat, signed, null).start());
    mesh.run(15_000);
    write(mesh, 0, 2);

    mesh.awaitAll(20_000, node -> node.core().finalHead(0).number() == 2);
  }

  @Test
  void aKeyThatWasReplacedDuringARebootAndOneSilentSeatDoNotStopTheWrites() {
    TestMesh mesh = TestMesh.ready(7, 1);
    Writes.write(mesh, 0, 1);
    mesh.node(0).cutPower();
    mesh.node(5).kill();
    SignedRoster next =
        TestMesh.sign(mesh.founders().roster().rotate("sensor-5", FakeSigner.numbered(7).key()));
    mesh.node(1).core().enrol(next, _ -> {});
    mesh.add(7, next, null).start();
    mesh.awaitAll(30_000, node -> node.core().rosterInForce().version() == 2);
    mesh.node(6).kill();

    mesh.node(0).start();

    Writes.awaitWritable(mesh, 0);
    Writes.write(mesh, 0, 2);
  }
}
