package repmesh.core.outcome;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.PageSigner;
import repmesh.core.host.Timing;
import repmesh.core.log.LogRetention;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Operators;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Whole nodes, of which seat 0 smears 60 prefixes. */
class LateOutcomesTest {
  private static final long MINUTE = 60_000;

  private TestMesh mesh = TestMesh.ready(6, 1);
  private Operators operators = optIn();

  /** Until then a disk that lacks a page is not repaired. */
  private long slowUntilMillis;

  @Test
  void sixtyErrorsOfWeeksAgoSinkALiarAndADayDoesNotRaiseIt() {
    post(0, Kind.ATTACK, 0, 60);
    restartAll(29 * LateOutcome.DAY_MILLIS);
    publish(false, 0, 60);
    awaitDebt(0, 60);
    assertThat(credibility(mesh.node(3), 0)).isLessThan(0.1);
    assertThat(credibility(mesh.node(3), 1)).isEqualTo(1);

    restartAll(LateOutcome.DAY_MILLIS);
    awaitDebt(0, 54);
    assertThat(credibility(mesh.node(3), 0)).isLessThan(0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void lateSeatsReadAndAreReadSlowlyButToTheEnd(int seat) {
    post(0, Kind.ATTACK, 0, 60);
    mesh.nodes().subList(4, 6).forEach(node -> node.takeForEachFrame(200));
    TestNode reader = mesh.node(seat);
    mesh.await(MINUTE, () -> reader.core().status().sync().congestedGapMillis() > 0);
    var asks = new AtomicInteger();
    mesh.filter((from, to, frame) -> {
      boolean isSpared = from >= 4 || to >= 4;
      asks.addAndGet(
          from == seat && isSpared && MessageType.of(frame) == MessageType.ASK_FINDS ? 1 : 0);
      return true;
    });
    publish(false, 0, 60);

    for (int second = 0; second < 60; second++) {
      asks.set(0);
      mesh.run(875);
      assertThat(asks.get()).isLessThanOrEqualTo(4);
    }
    assertThat(reader.core().status().sync().congestedGapMillis()).isPositive();
    mesh.await(MINUTE, () -> owes(mesh.node(3), 0, 60));
  }

  /** One of the two may be a liar, who only says that it is late. */
  @Test
  void twoLateSeatsOfSixDoNotSlowTheReadingOfTheOthers() {
    post(0, Kind.ATTACK, 0, 60);
    mesh.nodes().subList(4, 6).forEach(node -> node.takeForEachFrame(200));
    TestNode reader = mesh.node(3);
    mesh.await(MINUTE, () -> reader.core().status().sync().congestedGapMillis() > 0);
    var askedMillis = new ArrayList<Long>();
    mesh.filter((from, to, frame) -> {
      if (from == 3 && to < 4 && MessageType.of(frame) == MessageType.ASK_FINDS) {
        askedMillis.add(mesh.nowMillis());
      }
      return true;
    });

    publish(false, 0, 60);
    mesh.await(2 * MINUTE, () -> owes(reader, 0, 60));

    assertThat(IntStream.range(1, askedMillis.size()))
        .as("rounds of asking under a second apart")
        .anyMatch(i -> {
          long apartMillis = askedMillis.get(i) - askedMillis.get(i - 1);
          return apartMillis >= Timing.TICK_MILLIS / 2 && apartMillis < 500;
        });
  }

  @Test
  void aVerdictIsScoredOnceThroughRepeatsOverlapsRestartsAndWipes() {
    post(0, Kind.ATTACK, 0, 20);
    post(0, Kind.ATTACK, 0, 30);
    publish(false, 0, 20);
    awaitDebt(0, 20);
    publish(false, 0, 30);
    IntStream.range(1, 4).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 0, 10));
    awaitDebt(0, 30);
    wipe(0, 1, 2);
    for (int second = 0; second < 150; second++) {
      mesh.run(1_000);
      assertThat(mesh.nodes()).allMatch(node -> owes(node, 0, 30));
    }
  }

  @Test
  void thePagesThatADebtRestsOnDoNotExpire() {
    mesh = new TestMesh(6, 1, new Rules(0.21, MINUTE, MINUTE));
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
    operators = optIn();
    post(0, Kind.ATTACK, 0, 60);
    post(0, Kind.ATTACK, 100, 101);
    publish(false, 0, 60);
    awaitDebt(0, 60);
    Roster roster = mesh.node(0).core().roster().roster();
    Roster brief = roster.set(Map.of(LogRetention.SETTING, List.of("0.001")));
    mesh.node(0).core().enrol(TestMesh.sign(brief), _ -> {});
    mesh.run(20 * MINUTE);

    wipe(0, 1);
    mesh.run(3 * MINUTE);
    assertThat(mesh.nodes()).allMatch(node -> judged(node, true) == 60 && owes(node, 0, 60));

    restartAll(31 * LateOutcome.DAY_MILLIS);
    mesh.awaitAll(20 * MINUTE, node -> node.data().ceiling(0, 1) != 1);
  }

  @Test
  void anOutcomeCanBeRenewedWhileItHoldsItsPagesButNotRevivedOnceTheyHaveExpired() {
    mesh = new TestMesh(6, 1, new Rules(0.21, MINUTE, MINUTE));
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
    operators = optIn();
    post(0, Kind.ATTACK, 0, 1);
    publish(false, 0, 1);
    MeshCore core = mesh.node(0).core();
    List<LateOutcome> given = List.of(core.policy().changes().getFirst().change().outcome());
    Roster brief = core.roster().roster().set(Map.of(LogRetention.SETTING, List.of("0.001")));
    core.enrol(TestMesh.sign(brief), _ -> {});
    mesh.run(20 * MINUTE);
    core.requireVerdictsFor(given);

    operators.enrol(new PolicyKeys(Operators.KEYS, 2, mesh.nowMillis(), true));
    mesh.run(2 * MINUTE);

    assertThatThrownBy(() -> core.requireVerdictsFor(given)).hasMessageContaining("have expired");
  }

  @Test
  void outcomesThatTrickleInShareTheirSearches() {
    for (int page = 0; page < 200; page++) {
      for (int seat = 0; seat < 6; seat++) {
        mesh.node(seat)
            .post(
                null, new Entry(Kind.ATTACK, prefix(1_000 + 6 * page + seat), Category.OTHER, 50));
      }
      mesh.run(100);
    }
    mesh.run(20_000);
    // That loses the index of those pages, so each search reads them all.
    restartAll(1_000);
    mesh.run(20_000);
    long readsBefore = mesh.node(3).data().pageReads();

    for (int outcome = 0; outcome < 15; outcome++) {
      publish(false, outcome, outcome + 1);
      mesh.run(1_000);
    }
    long publishedMillis = mesh.nowMillis();
    mesh.awaitAll(25_000, node -> node.core().outcomes().searchedMillis() >= publishedMillis);

    assertThat(mesh.node(3).data().pageReads() - readsBefore).isBetween(1_200L, 9_000L);
  }

  @Test
  void aSearchIsNotDoneBeforeTheDiskCanBeRead() {
    post(0, Kind.ATTACK, 0, 60);
    post(0, Kind.ATTACK, 100, 101);
    restartAll(13 * MINUTE);
    publish(false, 0, 20);
    awaitDebt(0, 20);
    mesh.run(20_000);

    mesh.nodes().forEach(node -> node.data().makeUnreadable());
    long publishedMillis = mesh.nowMillis();
    publish(false, 20, 60);
    mesh.run(20_000);
    assertThat(mesh.node(3).core().outcomes().searchedMillis()).isLessThan(publishedMillis + 1_000);

    mesh.nodes().forEach(node -> node.data().makeReadable());
    awaitDebt(0, 60);
  }

  @Test
  void rightVerdictsMakeGoodTheErrorsOfTheirDay() {
    post(0, Kind.ATTACK, 0, 180);
    publish(true, 20, 180);
    publish(false, 0, 20);
    awaitDebt(0, 10);
  }

  @Test
  void moreDebtorsThanCanBeLiarsAreExcusedAndTheNodeSaysSo() {
    post(0, Kind.ATTACK, 0, 60);
    post(1, Kind.ATTACK, 60, 120);
    post(2, Kind.ATTACK, 120, 150);
    publish(false, 0, 60);
    awaitDebt(0, 60);
    assertThat(mesh.node(3).core().outcomes().outcomes().getFirst().judged().firstWrongSeats())
        .containsExactly(0);
    assertThat(mesh.node(3).core().credibility().sharedErrors()).isZero();

    IntStream.range(3, 5).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 120, 150));
    mesh.awaitAll(5_000, node -> Math.round(node.core().credibility().sharedErrors()) == 25);
    publish(false, 60, 120);
    awaitDebt(0, 0);
    mesh.awaitAll(1_000, node -> node.core().credibility().sharedErrors() == 55);
  }

  @Test
  void attacksThatWereConfirmedPromptlyMakeGoodMistakesThatAreConfirmedLate() {
    IntStream.of(1, 3, 5).forEach(seat -> post(seat, Kind.ATTACK, 0, 400));
    post(5, Kind.ATTACK, 400, 412);
    IntStream.of(0, 2).forEach(seat -> post(seat, Kind.CONFIRM_ATTACK, 0, 400));
    restartAll(12 * MINUTE);
    IntStream.of(0, 2).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 400, 412));
    mesh.run(30_000);
    assertThat(credibility(mesh.node(3), 5)).isGreaterThan(0.95);
  }

  @Test
  void threeErrorsInAHundredCostNothingWhenTheyAreConfirmedLast() {
    IntStream.of(1, 3, 5).forEach(seat -> post(seat, Kind.ATTACK, 0, 1_000));
    post(5, Kind.ATTACK, 1_000, 1_030);
    IntStream.of(0, 2, 4).forEach(seat -> post(seat, Kind.CONFIRM_ATTACK, 0, 1_000));
    IntStream.of(0, 2, 4).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 1_000, 1_030));
    mesh.run(30_000);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 5, 0));
  }

  @Test
  void promptRightVerdictsOutlastTheHistoryAndTheLossOfMostDisks() {
    mesh = new TestMesh(6, 1, new Rules(0.21, MINUTE, MINUTE));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    operators = optIn();
    beRightPromptly(5, 100, 400);
    post(5, Kind.ATTACK, 0, 12);
    post(0, Kind.ATTACK, 12, 42);
    mesh.run(17 * MINUTE);
    wipe(0, 1, 2, 3);
    restartAll(20 * LateOutcome.DAY_MILLIS);
    mesh.run(MINUTE);
    publish(false, 0, 42);
    // A second debtor would take its debt off this one.
    awaitDebt(0, 30);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 5, 0) && judged(node, true) == 42);
  }

  @Test
  void attacksThatAreConfirmedLateMakeGoodMistakesThatWereConfirmedPromptly() {
    post(5, Kind.ATTACK, 0, 412);
    IntStream.of(0, 2).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 400, 412));
    restartAll(12 * MINUTE);
    publish(true, 0, 200);
    publish(true, 200, 400);
    mesh.run(MINUTE);
    assertThat(credibility(mesh.node(3), 5)).isGreaterThan(0.95);
  }

  @Test
  void theyMakeGoodOnlySoManyAndOnlyThoseNearThemAndCanBeVoided() {
    post(5, Kind.ATTACK, 1_000, 1_200);
    restartAll(3 * MINUTE);
    post(5, Kind.ATTACK, 0, 380);
    IntStream.of(0, 1, 2).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 320, 380));
    restartAll(13 * MINUTE);
    publish(true, 0, 160);
    publish(true, 160, 320);
    publish(true, 1_000, 1_200);
    mesh.run(90_000);
    assertThat(credibility(mesh.node(3), 5)).isBetween(0.12, 0.15);
    wipe(0, 1, 2);
    mesh.run(90_000);
    assertThat(credibility(mesh.node(0), 5)).isBetween(0.12, 0.15);

    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0));
    mesh.awaitAll(MINUTE, node -> credibility(node, 5) < 0.05);
  }

  @Test
  void aGoodDayBuysNoBurstOfLies() {
    beRightPromptly(0, 100, 2_100);
    restartAll(60 * MINUTE);
    beRightPromptly(0, 2_100, 2_400);
    post(0, Kind.ATTACK, 0, 60);
    restartAll(300 * MINUTE);
    publish(false, 0, 60);
    awaitDebt(0, 60);
  }

  @Test
  void mistakesAreScoredInTheHoursInWhichTheyBeganHoweverLongTheyWereRepeated() {
    beRightPromptly(5, 100, 500);
    for (int hour = 1; hour <= 3; hour++) {
      restartAll(60 * MINUTE);
      post(5, Kind.ATTACK, 0, 4 * hour);
    }
    post(0, Kind.ATTACK, 12, 42);
    publish(false, 0, 42);
    awaitDebt(0, 30);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 5, 0) && judged(node, true) == 42);
  }

  @Test
  void aCorrectionUndoesAnOutcomeAndSoDoesOptingOut() {
    post(0, Kind.ATTACK, 0, 60);
    publish(false, 0, 60);
    awaitDebt(0, 60);
    publish(true, 0, 32);
    awaitDebt(0, 26);
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0));
    awaitDebt(0, 0);
    assertThatThrownBy(() -> publish(false, 0, 1)).hasMessageContaining("opt in");
    optIn();
    publish(false, 0, 40);
    awaitDebt(0, 40);
  }

  @Test
  void oneCopyIsEnoughWhileTheLiarAnswersNobody() {
    post(0, Kind.ATTACK, 0, 60);
    tamper((from, answer) ->
        from == 0
            ? null
            : from == 4 ? answer : new Finds(answer.id(), List.of(), List.of(), answer.end()));
    publish(false, 0, 60);
    awaitDebt(0, 60);
  }

  @Test
  void aLiarThatShowsOnlyASeatsErrorsAndIsHeardFirstCostsItNothing() {
    post(1, Kind.ATTACK, 0, 11);
    post(1, Kind.ATTACK, 11, 200);
    // The pages leave the tail and the evidence.
    post(1, Kind.ATTACK, 200, 201);
    restartAll(13 * MINUTE);
    mesh.run(10_000);
    slowUntilMillis = mesh.nowMillis() + MINUTE;
    tamper((from, answer) ->
        from == 0
            ? new Finds(
                answer.id(),
                answer.pages(),
                answer.rows().stream()
                    .filter(row -> row.outcome().truth() == Stance.CLEAR)
                    .toList(),
                answer.end())
            : mesh.nowMillis() < slowUntilMillis ? null : answer);
    // Their own disks would tell them the rest.
    IntStream.range(2, 6).forEach(seat -> mesh.node(seat).data().wipe());
    mesh.run(10_000);
    publish(true, 11, 200);
    publish(false, 0, 11);
    mesh.await(10_000, () -> judged(mesh.node(3), true) == 11);
    assertThat(judged(mesh.node(3), false)).isZero();
    while (judged(mesh.node(3), false) < 189 || mesh.nowMillis() < slowUntilMillis + 20_000) {
      mesh.run(500);
      assertThat(mesh.nowMillis()).isLessThan(slowUntilMillis + MINUTE);
      assertThat(mesh.nodes()).allMatch(node -> owes(node, 1, 0));
    }
  }

  @Test
  void aPageThatDoesNotProveItsFindIsRefused() {
    post(1, Kind.ATTACK, 100, 101);
    post(0, Kind.ATTACK, 0, 4);
    Page other = Objects.requireNonNull(new PageStore(mesh.node(1).data()).get(1, 1)).page();
    tamper((from, answer) ->
        from != 0
            ? answer
            : new Finds(
                answer.id(),
                answer.pages().stream().map(_ -> Optional.of(other)).toList(),
                answer.rows().stream()
                    .map(row ->
                        new Finds.Row(
                            row.position(),
                            row.outcome(),
                            List.of(new JudgedVerdict(1, true, 0).code())))
                    .toList(),
                answer.end()));
    publish(false, 0, 4);
    mesh.run(3_000);
    assertThat(judged(mesh.node(3), true)).isEqualTo(4);
    assertThat(mesh.node(3).core().status().counts().get("forgeries")).isPositive();
  }

  @Test
  void rightVerdictsThatALiarSignsOutsideItsLogRepayNothing() {
    post(0, Kind.ATTACK, 0, 60);
    offerOutsideTheLog(0, 0, 60, 240, Stance.ATTACK);
    publish(true, 60, 240);
    publish(false, 0, 60);
    awaitDebt(0, 60);
    mesh.run(20_000);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 0, 60));
  }

  @Test
  void anEarlierCopyOfItsLiesCostsALiarAllItsWeight() {
    mesh.run(2_000);
    offerOutsideTheLog(0, 0, 0, 12, Stance.CLEAR);
    restartAll(120 * MINUTE);
    post(0, Kind.ATTACK, 0, 12);
    publish(false, 0, 12);
    mesh.awaitAll(MINUTE, node -> credibility(node, 0) == 0);
  }

  @Test
  void theThiefOfAFormerKeyCannotSinkItsSeat() {
    Roster next =
        mesh.node(0).core().roster().roster().rotate("sensor-5", FakeSigner.numbered(6).key());
    mesh.node(5).kill();
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.add(6, TestMesh.sign(next), null).start();
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
    post(0, Kind.ATTACK, 0, 1);
    offerOutsideTheLog(0, 5, 0, 60, Stance.CLEAR);
    publish(false, 0, 60);
    mesh.run(20_000);
    assertThat(judged(mesh.node(3), true)).isEqualTo(1);
  }

  @Test
  void outcomesCountAfterARestartWithASeatDown() {
    post(0, Kind.ATTACK, 0, 60);
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
    publish(false, 0, 60);
    awaitDebt(0, 60);
  }

  @Test
  void aQuorumThatConfirmsTwelveMinutesLateSinksALiarForLongerThanTheHistory() {
    mesh = new TestMesh(6, 1, new Rules(0.21, MINUTE, MINUTE));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    post(0, Kind.ATTACK, 0, 60);
    restartAll(12 * MINUTE);
    post(1, Kind.CONFIRM_BENIGN, 0, 60);
    mesh.run(30_000);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 0, 0));

    // One of these two may be a liar who repeats only what goes against the seat.
    post(2, Kind.CONFIRM_BENIGN, 0, 60);
    mesh.run(MINUTE);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 0, 0));

    post(3, Kind.CONFIRM_BENIGN, 0, 60);
    mesh.awaitAll(MINUTE, node -> owes(node, 0, 60));
    mesh.run(16 * MINUTE);
    restartAll(0);
    mesh.run(2 * MINUTE);
    assertThat(mesh.nodes()).allMatch(node -> owes(node, 0, 60) && judged(node, true) == 60);
  }

  @Test
  void whatAQuorumScoredPromptlyIsNotFoundByTheNext() {
    post(0, Kind.ATTACK, 0, 3);
    IntStream.range(1, 4).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 0, 2));
    mesh.run(12 * MINUTE);
    IntStream.range(1, 4).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 0, 3));
    mesh.run(30_000);
    assertThat(judged(mesh.node(3), true)).isEqualTo(1);
  }

  private void beRightPromptly(int seat, int from, int to) {
    IntStream.of(seat, 3).forEach(accuser -> post(accuser, Kind.ATTACK, from, to));
    IntStream.of(1, 2).forEach(confirmer -> post(confirmer, Kind.CONFIRM_ATTACK, from, to));
  }

  private Operators optIn() {
    var next = new Operators(mesh);
    next.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
    return next;
  }

  private interface Lie {
    @Nullable Finds tell(int from, Finds answer);
  }

  private void tamper(Lie lie) {
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.FINDS) {
        return MessageType.of(frame) != MessageType.PROOF || mesh.nowMillis() >= slowUntilMillis;
      }
      var in = new ByteReader(frame);
      in.skip(1);
      Optional.ofNullable(lie.tell(from, Finds.read(in)))
          .ifPresent(told -> mesh.inject(from, to, told));
      return false;
    });
  }

  /**
   * The liar lists a page of that key, on all outcomes of that truth, in place of its own finds.
   */
  private void offerOutsideTheLog(int liar, int key, int from, int to, Stance truth) {
    Page page =
        new PageSigner(mesh.founders().roster(), key)
            .next(
                mesh.nowMillis() - 1_000,
                IntStream.range(from, to)
                    .mapToObj(n -> new Entry(Kind.ATTACK, prefix(n), Category.OTHER, Entry.CERTAIN))
                    .toList());
    tamper((sender, answer) ->
        sender != liar
            ? answer
            : new Finds(
                answer.id(),
                answer.pages().stream().map(_ -> Optional.of(page)).toList(),
                mesh.node(liar).core().outcomes().outcomes().stream()
                    .map(LateOutcomes.Report::outcome)
                    .filter(it -> it.truth() == truth)
                    .map(it ->
                        new Finds.Row(
                            1,
                            it,
                            List.of(
                                JudgedVerdict.of(it, key, truth == Stance.CLEAR, page.stampMillis())
                                    .code())))
                    .toList(),
                answer.end()));
  }

  private void wipe(int... seats) {
    mesh.nodes().forEach(TestNode::kill);
    IntStream.of(seats).forEach(seat -> mesh.node(seat).data().wipe());
    restartAll(0);
  }

  private void restartAll(long afterMillis) {
    mesh.running().forEach(TestNode::kill);
    mesh.run(afterMillis);
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
  }

  private void post(int seat, Kind kind, int from, int to) {
    List<Outcome> answers =
        mesh.node(seat)
            .post(
                null,
                IntStream.range(from, to)
                    .mapToObj(n -> new Entry(kind, prefix(n), Category.OTHER, Entry.CERTAIN))
                    .toArray(Entry[]::new));
    mesh.await(5_000, () -> !answers.isEmpty());
  }

  private void publish(boolean attack, int from, int to) {
    long now = mesh.nowMillis();
    String detail =
        PolicyChange.detailOf(
            attack, Instant.ofEpochMilli(TestMesh.START_MILLIS), Instant.ofEpochMilli(now));
    operators.publish(
        IntStream.range(from, to)
            .mapToObj(n ->
                new PolicyChange(
                    PolicyChange.OUTCOME,
                    prefix(n).toString(),
                    Operators.ALICE.key(),
                    false,
                    now,
                    now + LateOutcome.LIFE_MILLIS,
                    0,
                    "",
                    detail))
            .map(change -> operators.sign(change, Operators.ALICE, Operators.BOB))
            .toArray(SignedChange[]::new));
  }

  private void awaitDebt(int seat, int errors) {
    mesh.awaitAll(MINUTE, node -> owes(node, seat, errors));
  }

  private static boolean owes(TestNode node, int seat, int errors) {
    return Math.abs(credibility(node, seat) - Math.pow(0.5, Math.max(0, errors - 5) / 12.0)) < 1e-3;
  }

  private static double credibility(TestNode node, int seat) {
    return node.core().credibility().standings().get(seat).credibility();
  }

  private static int judged(TestNode node, boolean wrong) {
    return node.core().outcomes().outcomes().stream()
        .map(LateOutcomes.Report::judged)
        .mapToInt(part -> wrong ? part.wrong() : part.right())
        .sum();
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + (number << 8), 24);
  }
}
