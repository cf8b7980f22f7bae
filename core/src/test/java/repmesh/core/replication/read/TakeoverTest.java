package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.HostHealth;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** What one roster has acknowledged, the next must not deny. */
class TakeoverTest {
  private static final HostHealth HEALTH = new HostHealth("test", true, 0, 0, 0, null);

  @ParameterizedTest
  @CsvSource({"4, 4, 0", "7, 7, 1", "7, 4, 0", "7, 6, 0", "7, 3, 1", "24, 24, 0"})
  void theOldLogsStayWholeHoweverManySeatsGetNewKeys(int seats, int rotated, int down) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 3);
    mesh.run(2 * FINAL_MILLIS);
    write(mesh, 0, 4, 5);
    List<TestNode> all = rotate(mesh, rotated, true);
    List<TestNode> late = all.subList(seats - down, seats);
    late.forEach(TestNode::kill);

    mesh.awaitAll(60_000, node -> node.core().rosterWaitsFor() == null && Attacks.isFresh(node));
    assertNoShortRead(mesh, 5);
    late.forEach(TestNode::start);

    mesh.awaitAll(60_000, node -> node.core().unreadyReason() == null && isRepaired(node));
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
    write(mesh, seats, 1, 1);
  }

  @ParameterizedTest
  @CsvSource({"4, 4, 0", "7, 7, 1", "7, 4, 0", "7, 6, 0", "7, 3, 1", "24, 24, 0"})
  void soTheyDoIfTheNewKeysGetOnlyTheDataFolders(int seats, int rotated, int down) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 3);
    mesh.run(2 * FINAL_MILLIS);
    write(mesh, 0, 4, 5);
    List<TestNode> all =
        rotate(mesh, rotated, (node, old) -> node.data().restore(old.data().backup()));
    List<TestNode> late = all.subList(seats - down, seats);
    late.forEach(TestNode::kill);

    mesh.awaitAll(60_000, node -> node.core().rosterWaitsFor() == null && Attacks.isFresh(node));
    assertNoShortRead(mesh, 5);
    late.forEach(TestNode::start);

    mesh.awaitAll(60_000, node -> node.core().unreadyReason() == null && isRepaired(node));
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
    write(mesh, seats, 1, 1);
  }

  @Test
  void silentLiarsDoNotKeepThreeNewKeysFromTakingOver() {
    TestMesh mesh = TestMesh.ready(11, 1);
    mesh.nodes().subList(9, 11).forEach(TestNode::kill);
    write(mesh, 0, 1, 5);
    mesh.run(2 * FINAL_MILLIS);
    rotate(mesh, 3, true);

    mesh.awaitAll(60_000, Reads::isRepaired);
  }

  @ParameterizedTest
  @CsvSource({"11, 3, 2", "11, 9, 2", "7, 6, 1", "16, 13, 3"})
  void newKeysEndTheOldLogsForTheirFormerKeysWhileSeatsAreSilent(
      int seats, int rotated, int silent) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, seats - 1, 1, 2);
    mesh.nodes().subList(seats - silent, seats).forEach(TestNode::kill);
    write(mesh, 0, 1, 3);
    mesh.run(2 * FINAL_MILLIS);
    write(mesh, 0, 4, 5);
    rotate(mesh, rotated, true);

    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
    assertThat(readAt(mesh, _ -> true, seats - 1, 100, false)).containsOnly(entries(1, 2));
  }

  /** Only the two that are silent still have the pages, but the others' former keys marked them. */
  @Test
  void aNewKeyDeniesNothingThatItsFormerKeyHasMarked() {
    TestMesh mesh = TestMesh.ready(11, 1);
    write(mesh, 0, 1, 3);
    mesh.run(2 * FINAL_MILLIS);
    List<MemoryFolder.Content> backups =
        mesh.nodes().stream().map(it -> it.data().backup()).toList();
    List<TestNode> away = List.copyOf(mesh.nodes().subList(7, 11));
    away.forEach(TestNode::kill);
    write(mesh, 0, 4, 5);
    mesh.running().forEach(TestNode::kill);
    away.forEach(TestNode::start);
    rotate(
        mesh,
        5,
        (node, old) -> {
          node.takeOverMachineOf(old);
          node.data().restore(backups.get(old.number()));
        });
    mesh.run(60_000);

    assertNoShortRead(mesh, 5);
    List.of(5, 6).forEach(seat -> mesh.node(seat).start());
    force(mesh, mesh.node(7));
    mesh.awaitAll(90_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
    assertNoShortRead(mesh, 5);
  }

  @Test
  void aSilentSeatDoesNotKeepTheRestFromTakingOverFromSeatsThatAreRetiredAsTheyRun() {
    TestMesh mesh = TestMesh.ready(13, 1);
    mesh.node(12).kill();
    write(mesh, 0, 1, 5);
    mesh.run(2 * FINAL_MILLIS);
    publish(mesh, mesh.node(6), retiring(mesh.founders().roster(), 6));
    mesh.nodes().subList(0, 6).forEach(TestNode::kill);

    mesh.awaitAll(60_000, Reads::isRepaired);
  }

  @Test
  void mostMachinesAreReplacedAndOneThatIsLeftHasTheLastPages() {
    TestMesh mesh = TestMesh.ready(7, 2);
    write(mesh, 0, 1, 2);
    List.of(5, 6).forEach(seat -> mesh.node(seat).kill());
    write(mesh, 0, 3, 5);
    rotate(mesh, 4, false);
    List.of(5, 6).forEach(seat -> mesh.node(seat).enrolled(mesh.node(4).core().roster()));
    List.of(5, 6).forEach(seat -> mesh.node(seat).start());

    mesh.awaitAll(90_000, node -> node.core().unreadyReason() == null && isRepaired(node));
    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aLogHasNoKnownEndOnceAllWhoMayHaveAcknowledgedItAreGoneWithTheirDisks() {
    TestMesh mesh = TestMesh.ready(10, 7);
    write(mesh, 0, 1, 2);
    mesh.cut(seat -> seat < 6);
    write(mesh, 0, 3, 5);
    mesh.nodes().subList(0, 6).forEach(TestNode::kill);
    mesh.run(FINAL_MILLIS);
    rotate(mesh, 6, true, (_, _) -> {});

    mesh.awaitAll(90_000, node -> node.core().unreadyReason() == null && isRepaired(node));
    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
    assertThat(readAt(mesh, _ -> true, 0, 2, false)).containsOnly(entries(1, 2));
  }

  @Test
  void theLogsOfMostSeatsStillEndIfThoseAreRetiredAsTheyRun() {
    TestMesh mesh = TestMesh.ready(7, 8);
    write(mesh, 0, 1, 5);
    publish(mesh, mesh.node(6), retiring(mesh.founders().roster(), 4));
    mesh.nodes().subList(0, 4).forEach(TestNode::kill);

    mesh.awaitAll(30_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void soDoesThatOfASeatThatWasPausedAsItWasRetired() {
    TestMesh mesh = TestMesh.ready(7, 8);
    write(mesh, 0, 1, 5);
    mesh.node(0).pause(20_000);
    mesh.node(6).core().enrol(retiring(mesh.founders().roster(), 4), _ -> {});
    mesh.run(22_000);
    mesh.nodes().subList(0, 4).forEach(TestNode::kill);

    mesh.awaitAll(30_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void farewellsOutlastARestartOfThoseWhoHeardThem() {
    TestMesh mesh = TestMesh.ready(7, 8);
    write(mesh, 0, 1, 5);
    mesh.node(3).kill();
    mesh.node(6).core().enrol(retiring(mesh.founders().roster(), 3), _ -> {});
    mesh.run(5_000);
    mesh.running().forEach(TestNode::kill);
    mesh.nodes().subList(3, 7).forEach(TestNode::start);

    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aLogDoesNotEndIfItsAuthorNeverGotTheRosterThatRetiresIt() {
    TestMesh mesh = TestMesh.ready(10, 9);
    write(mesh, 0, 1, 2);
    mesh.filter((from, to, _) -> (from < 6) == (to < 6));
    mesh.node(9).core().enrol(retiring(mesh.founders().roster(), 6), _ -> {});
    write(mesh, 0, 3, 5);
    mesh.run(1_000);
    mesh.nodes().subList(0, 6).forEach(TestNode::kill);
    mesh.run(2 * FINAL_MILLIS);

    assertNoShortRead(mesh, 5);
  }

  @Test
  void aRetiredSitesLogDoesNotEndWhileItsLastHolderIsDown() {
    TestMesh mesh = TestMesh.ready(16, 3);
    write(mesh, 0, 1, 2);
    List<TestNode> away = mesh.nodes().subList(10, 16);
    away.forEach(TestNode::kill);
    write(mesh, 0, 3, 5);
    SignedRoster next = retiring(mesh.founders().roster(), 9);
    mesh.running().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.enrolled(next));
    away.forEach(TestNode::start);
    mesh.run(FINAL_MILLIS);
    assertThat(away).noneMatch(Attacks::isFresh);
    assertNoShortRead(mesh, 5);
    force(mesh, mesh.node(10));
    mesh.awaitAll(60_000, Attacks::isFresh);
    mesh.run(FINAL_MILLIS);
    away.forEach(TestNode::kill);
    away.forEach(TestNode::start);
    mesh.run(2 * FINAL_MILLIS);

    assertNoShortRead(mesh, 5);

    mesh.node(9).start();
    mesh.awaitAll(90_000, Reads::isRepaired);
    assertThat(synced(mesh.node(9), 0)).isEqualTo(verdicts(1, 5));
    assertNoShortRead(mesh, 5);
  }

  @Test
  void runningSeatsAreRetiredOnlyOnceThoseThatStayHoldTheirLogs() {
    TestMesh mesh = TestMesh.ready(3, 4);
    write(mesh, 0, 1, 5);
    mesh.run(900_000);
    mesh.filter((_, to, frame) ->
        to < 3
            || !EnumSet.of(MessageType.PROOF, MessageType.REFILL).contains(MessageType.of(frame)));
    SignedRoster retiring = retiring(grow(mesh, 9, 0), 3);
    mesh.awaitAll(
        60_000, node -> node.core().rosterInForce().seatCount() == 9 && Attacks.isFresh(node));

    assertThatThrownBy(() -> mesh.node(3).core().enrol(retiring, _ -> {}))
        .hasMessageContainingAll("only copies", "says repaired at", "sensor-4");

    mesh.filter((_, _, _) -> true);
    mesh.awaitAll(60_000, Reads::isRepaired);
    mesh.run(Timing.SPREAD_MILLIS);
    mesh.node(3).core().enrol(retiring, _ -> {});
    mesh.await(10_000, () -> mesh.node(3).core().rosterInForce().seatCount() == 6);
    assertThat(readAt(mesh, node -> node >= 3, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aWaitingSeatIsRepairedOnlyOnceItHasWhatItWillHold() {
    TestMesh mesh = TestMesh.ready(3, 5);
    write(mesh, 0, 1, 5);
    grow(mesh, 5, 3_600_000);

    mesh.awaitAll(60_000, Reads::isRepaired);

    assertThat(synced(mesh.node(4), 0)).isEqualTo(verdicts(1, 5));
  }

  @Test
  void oldSeatsThatDieAsOthersBeginToCountAreNamedUntilTheyAreRetired() {
    TestMesh mesh = TestMesh.ready(5, 6);
    Roster grown = grow(mesh, 8, 30_000);
    mesh.run(27_000);
    IntStream.range(0, 3).forEach(seat -> mesh.node(seat).kill());
    mesh.run(20_000);

    for (TestNode node : mesh.running()) {
      assertThat(Attacks.isFresh(node)).isFalse();
      assertThat(node.core().rosterWaitsFor()).contains("sensor-0, sensor-1, sensor-2", "retire");
    }

    mesh.node(3).core().enrol(TestMesh.signForced(retiring(grown, 3).roster()), _ -> {});
    mesh.awaitAll(30_000, node -> node.core().unreadyReason() == null);
    write(mesh, 3, 1, 2);
  }

  @Test
  void seatsThatBeginToCountInACutMakeNoSecondMesh() {
    TestMesh mesh = TestMesh.ready(5, 6);
    write(mesh, 0, 1, 2);
    grow(mesh, 8, 30_000);
    mesh.run(27_000);
    mesh.cut(seat -> seat < 3);
    mesh.run(20_000);
    write(mesh, 0, 3, 5);

    assertNoShortRead(mesh, 5);
    assertThat(mesh.running()).allMatch(node -> Attacks.isFresh(node) == (node.number() < 3));
    List<Outcome> posted = mesh.node(3).post(null, Reads.verdict(1));
    mesh.run(5_000);
    assertThat(posted).singleElement().isInstanceOf(Outcome.NotDurable.class);

    mesh.heal();
    mesh.awaitAll(30_000, node -> node.core().unreadyReason() == null && isRepaired(node));
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void norDoTheyLetAThiefDisplaceWhatTheOldSeatsHaveAcknowledged() {
    TestMesh mesh = TestMesh.ready(6, 6);
    write(mesh, 0, 1, 2);
    grow(mesh, 9, 30_000);
    mesh.run(27_000);
    mesh.cut(seat -> seat < 4);
    write(mesh, 0, 3, 3);
    // The captured seat helps the other side to the new roster, and keeps that page from it.
    String page = HexFormat.of().formatHex(Page.encode(verdicts(3, 3)));
    mesh.filter((_, to, frame) -> to < 4 || !HexFormat.of().formatHex(frame).contains(page));
    mesh.cut(seat -> seat == 0 || seat >= 4);
    mesh.run(10_000);
    var thief = new Thief(mesh, 0, 2);
    thief.send(thief.forge(), seat -> seat >= 4);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, seat -> seat > 0, 0, 3, false)).doesNotContain(thief.reading());
    assertThat(mesh.node(4).core().rosterWaitsFor()).contains("sensor-1, sensor-2, sensor-3");
    mesh.heal();
    mesh.run(60_000);
    assertThat(readAt(mesh, seat -> seat > 0, 0, 3, false)).containsOnly(entries(1, 3));
    write(mesh, 8, 1, 1);
  }

  @Test
  void norDoTheirAnswersFromTheCutEndAReadThatOutlastsIt() {
    TestMesh mesh = TestMesh.ready(5, 1);
    write(mesh, 0, 1, 2);
    grow(mesh, 10, 30_000);
    mesh.run(29_000);
    mesh.cut(seat -> seat < 3);
    mesh.run(20_000);
    write(mesh, 0, 3, 5);
    // The others take the log over first.
    mesh.filter(
        (from, to, frame) -> to != 9 || (from > 2 && MessageType.of(frame) == MessageType.MARK));

    List<Reading> readings = mesh.node(9).read(0, 3, 100, false);
    mesh.run(500);
    mesh.heal();

    mesh.await(20_000, () -> !readings.isEmpty());
    assertThat(readings)
        .allMatch(it -> it instanceof Reading.Unavailable || it.equals(entries(3, 5)));
  }

  @Test
  void aNewKeyAmongCutOffSeatsEndsNoLogEarly() {
    TestMesh mesh = TestMesh.ready(5, 10);
    write(mesh, 0, 1, 3);
    mesh.run(5_000);
    mesh.cut(seat -> seat >= 3);
    write(mesh, 0, 4, 7);
    mesh.run(12_000);

    rotate(mesh, 1, true);
    mesh.run(25_000);
    assertThat(mesh.nodes().subList(3, 6))
        .allMatch(node -> node.core().roster().roster().version() == 2);
    assertNoShortRead(mesh, 7);

    mesh.heal();
    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 7));
  }

  @Test
  void anAuthorThatIsPutBackHandsNoOldHeadOverAndRepeatsNoNumber() {
    TestMesh mesh = TestMesh.ready(8, 11);
    TestNode author = mesh.node(3);
    write(mesh, 3, 1, 2);
    mesh.run(FINAL_MILLIS);
    Runnable putBack = Reads.snapshot(author);
    List<TestNode> away = mesh.nodes().subList(5, 8);
    away.forEach(TestNode::kill);
    write(mesh, 3, 3, 5);
    mesh.running().forEach(TestNode::cutPower);
    putBack.run();
    SignedRoster next = retiring(mesh.founders().roster(), 3);
    mesh.nodes().forEach(node -> node.enrolled(next));
    away.forEach(TestNode::start);
    author.start();
    mesh.run(4 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 3, 100, false)).doesNotContain(entries(1, 2));
    assertThat(author.core().writeObstacle()).contains("sensor-4");
    List.of(0, 4).forEach(seat -> mesh.node(seat).start());
    mesh.await(
        60_000,
        () -> author.core().writeObstacle() == null && author.core().rosterWaitsFor() == null);
    write(mesh, 3, 6, 6);
  }

  @ParameterizedTest
  @CsvSource({"7, 6", "11, 9"})
  void newKeysOnTheirSeatsDisksWriteThoughAllOldKeysAreDown(int seats, int rotated) {
    TestMesh mesh = TestMesh.ready(seats, 12);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().subList(rotated, seats).forEach(TestNode::kill);
    rotate(mesh, rotated, true);

    mesh.awaitAll(60_000, node -> node.core().writeObstacle() == null);
    mesh.running().forEach(node -> write(mesh, node.number(), 1, 1));
  }

  private static void assertNoShortRead(TestMesh mesh, int acknowledged) {
    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .allMatch(it -> it instanceof Reading.Unavailable || it.equals(entries(1, acknowledged)));
  }

  static Roster grow(TestMesh mesh, int seats, long afterMillis) {
    Roster roster = mesh.founders().roster();
    int founders = roster.seatCount();
    for (int seat = founders; seat < seats; seat++) {
      roster = roster.add(TestMesh.applicant(seat), mesh.nowMillis() + afterMillis);
    }
    SignedRoster next = TestMesh.sign(roster);
    mesh.node(0).core().enrol(next, _ -> {});
    IntStream.range(founders, seats).forEach(seat -> mesh.add(seat, next, null).start());
    mesh.running().forEach(node -> node.core().report(HEALTH));
    return roster;
  }

  static SignedRoster retiring(Roster roster, int firstSeats) {
    Roster next = roster;
    for (int seat = 0; seat < firstSeats; seat++) {
      next = next.retire("sensor-" + seat);
    }
    return TestMesh.sign(next);
  }

  private static void force(TestMesh mesh, TestNode at) {
    publish(mesh, at, TestMesh.signForced(at.core().roster().roster()));
  }

  /** As the command does, it waits a while for the old seats to hand the mesh over. */
  private static void publish(TestMesh mesh, TestNode at, SignedRoster next) {
    at.core().enrol(next, _ -> {});
    for (int second = 0; second < 10 && !at.core().isRosterHandedOver(); second++) {
      mesh.run(1_000);
    }
  }

  /** Starts the first seats with new keys, and returns the present node of every seat. */
  private static List<TestNode> rotate(TestMesh mesh, int firstSeats, boolean keepDisks) {
    return rotate(mesh, firstSeats, keepDisks ? TestNode::takeOverMachineOf : (_, _) -> {});
  }

  private static List<TestNode> rotate(
      TestMesh mesh, int firstSeats, BiConsumer<TestNode, TestNode> inherit) {
    return rotate(mesh, firstSeats, false, inherit);
  }

  private static List<TestNode> rotate(
      TestMesh mesh, int firstSeats, boolean isForced, BiConsumer<TestNode, TestNode> inherit) {
    Roster roster = mesh.founders().roster();
    int seats = roster.seatCount();
    for (int seat = 0; seat < firstSeats; seat++) {
      roster = roster.rotate("sensor-" + seat, FakeSigner.numbered(seats + seat).key());
    }
    SignedRoster next = isForced ? TestMesh.signForced(roster) : TestMesh.sign(roster);
    publish(mesh, mesh.running().getLast(), next);
    for (int seat = 0; seat < firstSeats; seat++) {
      mesh.node(seat).kill();
      TestNode node = mesh.add(seats + seat, next, null);
      inherit.accept(node, mesh.node(seat));
      node.start();
    }
    return IntStream.range(0, seats)
        .mapToObj(it -> mesh.node(it < firstSeats ? seats + it : it))
        .toList();
  }
}
