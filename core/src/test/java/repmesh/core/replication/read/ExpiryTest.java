package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.log.LogRetention;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;
import repmesh.testing.KnownBug;

/** Log 0 begins with entries 1 to 10, a page each. Among seven seats, most hold it. */
class ExpiryTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 1_440 * MINUTE;

  /** 86 s, which leaves only what must be kept in any case: about a quarter of an hour. */
  private static final String BRIEF = "0.001";

  private static final long EXPIRY_MILLIS = 18 * MINUTE;

  private final TestMesh mesh = new TestMesh(7, 1, new Rules(0.21, MINUTE, MINUTE));
  private final List<TestNode> holders;

  ExpiryTest() {
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    write(mesh, 0, 1, 10);
    mesh.run(Reads.FINAL_MILLIS);
    holders = mesh.nodes().stream().filter(it -> synced(it, 0).size() == 10).toList();
    assertThat(holders).hasSizeGreaterThan(3);
  }

  @Test
  void logsAreKeptForGoodUnlessTheRosterSaysOtherwise() {
    keepFor("0");
    restartAll(400 * DAY);
    mesh.run(EXPIRY_MILLIS);

    assertHold(1, 10);
    assertThat(mesh.nodes()).allMatch(node -> node.core().expiredBeforeMillis() == 0);
  }

  @Test
  void oldEntriesGoAndEveryReadOfThemSaysSo() {
    keepFor("0.02");
    mesh.run(10 * MINUTE);
    write(mesh, 0, 11, 13);
    mesh.run(18 * MINUTE);
    assertHold(1, 13);

    mesh.run(4 * MINUTE);
    assertHold(11, 13);
    assertExpiredThrough(10);
    assertThat(read(mesh, 0, 0, 10, 1, true)).isInstanceOf(Reading.Expired.class);
    assertThat(read(mesh, 3, 0, 11, 100, false)).isEqualTo(entries(11, 13));
    assertRepaired();
    assertThat(mesh.nodes()).flatMap(TestNode::warnings).isEmpty();
  }

  @Test
  void anIdleLogKeepsItsEndThroughNewDisksAndAPowerCut() {
    expireAll();
    for (TestNode node : mesh.nodes()) {
      wipe(node);
      assertRepaired();
    }
    mesh.nodes().forEach(TestNode::cutPower);
    restartAll(0);

    assertHold(10, 10);
    assertExpiredThrough(9);
    assertThat(read(mesh, 3, 0, 10, 100, false)).isEqualTo(entries(10, 10));
    List<Outcome> retry = mesh.node(0).post("key-2", verdict(2));
    mesh.await(5_000, () -> !retry.isEmpty());
    assertThat(retry).containsExactly(new Outcome.Acknowledged(2, 2, true));
    write(mesh, 0, 11, 12);
  }

  @Test
  void aNewDiskTakesNoExpiredPageFromASeatThatKeepsThem() {
    var disk = new PageStore(mesh.node(0).data());
    List<StoredPage> kept = IntStream.rangeClosed(1, 10).mapToObj(n -> disk.get(0, n)).toList();
    expireAll();
    TestNode wiped = holders.getLast();
    wipe(wiped);
    wiped.data().beforeEachWrite(() -> assertThat(wiped.data().ceiling(0, 1)).isIn(0L, 10L));
    mesh.filter((from, to, frame) -> {
      AskProof ask = askOf(frame);
      if (ask == null || ask.log() != 0 || to == wiped.number() || ask.span().from() != 1) {
        return true;
      }
      mesh.inject(to, from, new Proof(ask.id(), List.of(), kept));
      return false;
    });

    assertRepaired();
    assertHold(10, 10);
  }

  @Test
  void aSeatThatWasAwayForAWeekWaitsForNothingThatHasExpired() {
    keepFor(BRIEF);
    TestNode away = holders.getLast();
    away.kill();
    write(mesh, 0, 11, 20);
    List<TestNode> others = mesh.running();
    others.forEach(TestNode::kill);
    mesh.run(7 * DAY);
    others.forEach(TestNode::start);
    mesh.run(EXPIRY_MILLIS);
    write(mesh, 0, 21, 22);
    mesh.run(MINUTE);

    away.start();
    assertRepaired();
    assertThat(synced(away, 0)).doesNotContainAnyElementsOf(verdicts(11, 20));
    mesh.run(3 * MINUTE);
    assertHold(21, 22);
    assertExpiredThrough(20);
  }

  @Test
  void seatsJoinAndRetireAfterAnExpiry() {
    expireAll();
    for (int seat = 7; seat < 11; seat++) {
      int number = seat;
      mesh.add(seat, change(it -> it.add(TestMesh.applicant(number), mesh.nowMillis())), null)
          .start();
      assertRepaired();
    }
    change(it -> it.retire("sensor-0").retire("sensor-2").retire("sensor-3"));
    List.of(0, 2, 3).forEach(seat -> mesh.node(seat).kill());

    assertRepaired();
    assertExpiredThrough(9);
    assertThat(read(mesh, 10, 0, 10, 100, false)).isEqualTo(entries(10, 10));
  }

  @Test
  void theVerdictsOfAHeldBlockStayThoughTheHoldIsShortenedSince() {
    change(it -> it.set(Map.of("block_hold_seconds", List.of("1800"))));
    Prefix blocked = Attacks.block(mesh, 11);
    write(mesh, 0, 12, 12);
    change(it -> it.set(Map.of("block_hold_seconds", List.of("60"))));
    keepFor(BRIEF);

    mesh.run(29 * MINUTE);
    assertThat(mesh.node(1).stateOf(blocked)).isEqualTo(State.BLOCK);
    assertThat(holders).allMatch(node -> node.data().get(0, 11) != null);
    mesh.run(10 * MINUTE);
    assertHold(12, 12);
  }

  @Test
  void aClockThatIsYearsAheadDeletesNothing() {
    keepFor("30");
    holders.get(1).stepClock(900 * DAY);
    holders.get(2).kill();
    holders.get(2).stepClock(900 * DAY);
    holders.get(2).start();
    mesh.run(EXPIRY_MILLIS);
    mesh.cut(node -> node == holders.get(2).number());
    holders.get(2).kill();
    holders.get(2).start();
    mesh.run(5 * MINUTE);

    assertHold(1, 10);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "7, true"})
  void aTimeThatFastClocksGaveTheMeshDeletesNothingWhileMostDenyIt(int fast, boolean areMended) {
    keepFor("30");
    ToLongFunction<TestNode> error = node -> node.number() < fast ? 900 * DAY : -60 * MINUTE;
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.stepClock(error.applyAsLong(node)));
    mesh.nodes().forEach(TestNode::start);
    mesh.run(2 * MINUTE);
    mesh.nodes().forEach(node -> node.stepClock(areMended ? -error.applyAsLong(node) : 0));
    mesh.run(25 * MINUTE);

    assertThat(mesh.node(6).core().status().clockErrorMillis()).isLessThan(-899 * DAY);
    assertThat(mesh.nodes()).allMatch(Attacks::isFresh);
    assertHold(1, 10);
    wipe(holders.getFirst());
    assertRepaired();
    assertHold(1, 10);
  }

  @Test
  void aSeatThatWasAwayTakesNoOutcomeForATimeThatExpiredMeanwhile() {
    long oldMillis = mesh.nowMillis();
    keepFor(BRIEF);
    TestNode away = holders.getLast();
    away.kill();
    mesh.run(EXPIRY_MILLIS);

    away.start();
    for (int tick = 0; tick < 300; tick++) {
      mesh.run(100);
      assertRefuses(away, oldMillis);
    }
    requireKeptSince(away, mesh.nowMillis() - MINUTE);
  }

  @Test
  void aSeatThatMissedAWholeRetentionTakesNoOutcomeForItsTime() {
    long oldMillis = mesh.nowMillis();
    mesh.run(EXPIRY_MILLIS);
    TestNode away = holders.getLast();
    away.kill();
    keepFor(BRIEF);
    mesh.run(MINUTE);
    keepFor("forever");
    assertThat(synced(holders.getFirst(), 0)).isEqualTo(verdicts(10, 10));

    away.start();
    assertRefuses(away, oldMillis);
    mesh.run(MINUTE);
    away.kill();
    away.start();
    for (int tick = 0; tick < 300; tick++) {
      mesh.run(100);
      assertRefuses(away, oldMillis);
      away.core().learnExpiry(() -> {});
    }
    requireKeptSince(away, mesh.nowMillis() - MINUTE);
  }

  @Test
  void aSeatThatMissedARosterTakesOutcomesOnceItHasAskedTheOthers() {
    TestNode away = holders.getLast();
    away.kill();
    keepFor("30");
    mesh.run(MINUTE);
    away.start();
    assertRepaired();

    assertRefuses(away, TestMesh.START_MILLIS);
    away.core().learnExpiry(() -> {});
    mesh.run(1_000);
    requireKeptSince(away, TestMesh.START_MILLIS);
  }

  @Test
  void aWrongDateOnEveryClockDeletesNothingAtOldSeatsOrNewOnes() {
    keepFor("30");
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.stepClock(900 * DAY));
    mesh.nodes().forEach(TestNode::start);
    mesh.run(25 * MINUTE);
    assertHold(1, 10);
    assertThat(mesh.nodes()).allMatch(it -> it.core().deletableBeforeMillis(DAY) == 0);
    assertThat(mesh.node(0).core().deletableBeforeMillis(MINUTE)).isPositive();

    for (TestNode node : mesh.nodes()) {
      replaceMachine(node);
    }
    mesh.run(25 * MINUTE);
    assertHold(1, 10);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 10));
  }

  @Test
  @KnownBug("expired-by-a-wrong-date")
  void norDoesItMakeSearchesCallThemExpired() {
    keepFor("30");
    restartAll(900 * DAY);
    mesh.run(EXPIRY_MILLIS);

    assertThat(mesh.node(0).core().expiredBeforeMillis()).isLessThan(TestMesh.START_MILLIS);
  }

  /** Earlier releases saved only the time before which they had let all expire. */
  @ParameterizedTest
  @ValueSource(longs = {0, 900 * DAY})
  void anUpgradedNodeGoesOnWhereItLeftOffWhateverTheDate(long downMillis) {
    keepFor("0.02");
    mesh.run(20 * MINUTE);
    for (TestNode node : mesh.nodes()) {
      long beforeMillis = node.core().expiredBeforeMillis();
      node.kill();
      node.besideKey().save("expired-before", ByteWriter.encode(out -> out.number(beforeMillis)));
      node.stepClock(downMillis);
    }
    mesh.nodes().forEach(TestNode::start);

    mesh.run(6 * MINUTE);
    assertHold(1, 10);
    mesh.run(6 * MINUTE);
    assertHold(10, 10);
  }

  @Test
  void aNewSeatDeletesLateButKnowsWhatTheOthersHaveDeleted() {
    keepFor("0.02");
    long oldMillis = mesh.nowMillis();
    mesh.run(20 * MINUTE);
    TestNode fresh = holders.getLast();
    replaceMachine(fresh);
    mesh.run(12 * MINUTE);

    assertThat(synced(holders.getFirst(), 0)).isEqualTo(verdicts(10, 10));
    assertThat(synced(fresh, 0)).isEqualTo(verdicts(1, 10));
    assertThat(fresh.core().expiredBeforeMillis()).isGreaterThan(oldMillis);
    assertRefuses(fresh, oldMillis);
    mesh.run(20 * MINUTE);
    assertHold(10, 10);
  }

  @Test
  void theTimeThatANodeHasRunAddsUpAcrossRestartsAndWipes() {
    keepFor("0.02");
    mesh.run(15 * MINUTE);
    restartAll(7 * DAY);
    wipe(holders.getLast());
    mesh.run(12 * MINUTE);
    assertHold(1, 10);

    mesh.run(5 * MINUTE);
    assertHold(10, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatARetentionThatIsTakenBackHasNotDeletedIsRepaired(boolean isWipedMeanwhile) {
    mesh.run(EXPIRY_MILLIS);
    change(it -> it.set(Map.of(LogRetention.SETTING, List.of(BRIEF))), 12_000);
    if (isWipedMeanwhile) {
      wipe(holders.getLast());
      assertRepaired();
      assertThat(synced(holders.getLast(), 0)).isEqualTo(verdicts(10, 10));
    }
    keepFor("forever");
    assertThat(mesh.nodes()).allMatch(node -> node.core().expiredBeforeMillis() > 0);
    assertRepaired();
    assertHold(1, 10);

    for (TestNode node : mesh.nodes()) {
      wipe(node);
      assertRepaired();
    }
    assertHold(1, 10);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 10));
  }

  @Test
  void aSnapshotFromBeforeAnExpiryRepeatsNoNumber() {
    TestNode author = mesh.node(0);
    var data = author.data().backup();
    var besideKey = author.besideKey().backup();
    write(mesh, 0, 11, 20);
    keepFor(BRIEF);
    mesh.run(EXPIRY_MILLIS);
    assertHold(20, 20);

    author.cutPower();
    author.data().restore(data);
    author.besideKey().restore(besideKey);
    author.start();
    for (int post = 0; post < 12; post++) {
      List<Outcome> answer = author.post("late", verdict(21));
      mesh.run(10_000);
      assertThat(answer)
          .hasSize(1)
          .noneMatch(it -> it instanceof Outcome.Acknowledged logged && logged.firstSeq() != 21);
    }
    assertThat(read(mesh, 3, 0, 20, 1, false)).isEqualTo(entries(20, 20));
  }

  @Test
  void aSeatThatMissedALongerRetentionDeletesNothingByTheOldOne() {
    keepFor("0.02");
    mesh.run(20 * MINUTE);
    mesh.cut(node -> node == holders.getLast().number());
    keepFor("30");
    mesh.run(15 * MINUTE);
    mesh.heal();
    mesh.run(2 * MINUTE);

    assertHold(1, 10);
  }

  @Test
  void whatHasExpiredStaysSoUnderALongerRetentionAndOnNewDisks() {
    expireAll();
    change(it -> it.set(Map.of(LogRetention.SETTING, List.of())));
    write(mesh, 0, 11, 12);
    for (TestNode node : mesh.nodes()) {
      wipe(node);
      assertRepaired();
    }
    mesh.add(7, change(it -> it.add(TestMesh.applicant(7), mesh.nowMillis())), null).start();
    assertRepaired();
    assertThat(readAt(mesh, _ -> true, 0, 1, false)).hasOnlyElementsOfType(Reading.Expired.class);
    mesh.run(EXPIRY_MILLIS);

    assertThat(holders).allMatch(node -> synced(node, 0).containsAll(verdicts(11, 12)));
    assertThat(read(mesh, 3, 0, 11, 100, false)).isEqualTo(entries(11, 12));
  }

  @Test
  void aLiarCannotPassLostPagesOffAsExpired() {
    keepFor("30");
    mesh.run(EXPIRY_MILLIS);
    mesh.nodes().forEach(node -> node.data().archive(0, 5));
    mesh.filter((from, to, frame) -> {
      AskProof ask = askOf(frame);
      if (ask != null && to == 6) {
        mesh.inject(
            to, from, new Proof(ask.id(), List.of(), List.of(), List.of(), 0, mesh.nowMillis()));
      }
      return ask == null || to != 6;
    });

    assertThat(readAt(mesh, node -> node < 6, 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
    mesh.run(MINUTE);
    assertHold(6, 10);
  }

  @Test
  void aThiefsBackdatedPagesExpireNeitherTheEndNorWhatFollowsIt() {
    long oldMillis = mesh.nowMillis();
    expireAll();
    write(mesh, 0, 11, 12);
    mesh.run(Reads.FINAL_MILLIS);
    var thief = new Thief(mesh, 0, 0);
    for (int page = 1; page <= 20; page++) {
      StoredPage forged = thief.forge(thief.nextLink(), oldMillis);
      thief.send(forged, _ -> true);
      // As if the holders had taken those beyond a gap.
      holders.stream()
          .filter(_ -> forged.page().number() > 13)
          .forEach(node -> new PageStore(node.data()).put(forged));
    }
    mesh.run(3 * MINUTE);

    assertThat(holders).allMatch(node -> synced(node, 0).containsAll(verdicts(11, 12)));
    assertThat(read(mesh, 3, 0, 11, 2, false)).isEqualTo(entries(11, 12));
  }

  @Test
  void aBackdatedRivalThatIsNotYetProvedHidesNoGap() {
    long oldMillis = mesh.nowMillis();
    keepFor("0.02");
    mesh.run(30 * MINUTE);
    TestNode away = holders.getLast();
    away.kill();
    write(mesh, 0, 11, 13);
    mesh.run(13 * MINUTE);
    var thief = new Thief(mesh, 0, 0);
    List<StoredPage> rivals =
        IntStream.range(0, 12).mapToObj(_ -> thief.forge(thief.nextLink(), oldMillis)).toList();
    new PageStore(away.data()).put(rivals.getLast());
    mesh.filter(
        (_, to, frame) -> to != away.number() || MessageType.of(frame) != MessageType.PROOF);
    away.start();
    mesh.run(2 * MINUTE);

    assertThat(away).matches(Attacks::isFresh);
    assertThat(away.core().finalHead(0).number()).isEqualTo(13);
    assertThat(away.data().firstMissing(0, 1)).isEqualTo(11);
  }

  @Test
  void aTailThatHasWaitedLongerThanTheRetentionIsStoredAndTheLogGoesOn() {
    keepFor(BRIEF);
    mesh.cut(node -> node == 0);
    for (int seq = 11; seq <= 16; seq++) {
      mesh.node(0).post("key-" + seq, verdict(seq));
      mesh.run(3_000);
    }
    mesh.run(EXPIRY_MILLIS);
    mesh.heal();
    mesh.awaitAll(2 * MINUTE, node -> node.core().finalHead(0).number() == 16);
    mesh.run(MINUTE);

    write(mesh, 0, 17, 18);
    assertRepaired();
    mesh.run(MINUTE);
    assertHold(17, 18);
  }

  private void expireAll() {
    keepFor(BRIEF);
    mesh.run(EXPIRY_MILLIS);
    assertHold(10, 10);
  }

  private void keepFor(String days) {
    change(it -> it.set(Map.of(LogRetention.SETTING, List.of(days))));
  }

  private SignedRoster change(UnaryOperator<Roster> edit) {
    return change(edit, 20_000);
  }

  private SignedRoster change(UnaryOperator<Roster> edit, long runMillis) {
    TestNode node = mesh.node(1);
    SignedRoster next = TestMesh.sign(edit.apply(node.core().roster().roster()));
    node.core().enrol(next, _ -> {});
    mesh.run(runMillis);
    return next;
  }

  private void restartAll(long afterMillis) {
    mesh.running().forEach(TestNode::kill);
    mesh.run(afterMillis);
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
  }

  /** It loses its data, and all that it has counted or heard of an expiry. */
  private void replaceMachine(TestNode node) {
    node.kill();
    var files = node.besideKey().backup();
    files.values().keySet().removeIf(name -> name.contains("expired-before"));
    node.besideKey().restore(files);
    node.data().wipe();
    node.start();
    assertRepaired();
  }

  private static void assertRefuses(TestNode node, long fromMillis) {
    assertThatThrownBy(() -> requireKeptSince(node, fromMillis))
        .isInstanceOf(RefusedException.class);
  }

  private static void requireKeptSince(TestNode node, long millis) {
    var outcome = new LateOutcome(verdict(1).prefix(), Stance.ATTACK, millis, millis, millis, true);
    node.core().requireVerdictsFor(List.of(outcome));
  }

  private void assertHold(int first, int last) {
    assertThat(holders).map(node -> synced(node, 0)).containsOnly(verdicts(first, last));
  }

  private void assertExpiredThrough(long seq) {
    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .allMatch(it -> it instanceof Reading.Expired expired && expired.nextSeq() == seq + 1);
  }

  private void assertRepaired() {
    var allClear = new RepairStatus(true, 0, List.of());
    mesh.awaitAll(20_000, node -> node.core().status().repair().equals(allClear));
  }

  private static @Nullable AskProof askOf(byte[] frame) {
    return MessageType.of(frame) == MessageType.ASK_PROOF ? AskProof.read(Reads.body(frame)) : null;
  }
}
