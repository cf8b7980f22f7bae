package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static repmesh.core.decision.State.ALLOWED;
import static repmesh.core.decision.State.BLOCK;
import static repmesh.core.decision.State.LOCAL;
import static repmesh.core.decision.State.NONE;
import static repmesh.core.decision.State.WATCH;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;
import static repmesh.core.log.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.Kind.CONFIRM_BENIGN;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Category;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Weights;

class DecisionEngineTest {
  private static final long LIFE = Rules.DEFAULT.lifeMillis();
  private static final long HOLD = Rules.DEFAULT.holdMillis();

  private final TestNode node = TestNode.open(Rules.DEFAULT, 100);

  @Test
  void theDecidingVerdictBlocksAtOnce() {
    node.tell(ATTACK, 0, 20);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.tell(ATTACK, 20, 21);
    assertThat(node.heard()).isEqualTo(BLOCK);
    assertThat(node.decide()).isEqualTo(new Decision(PREFIX, BLOCK, 0.21, 0, 10));
    assertThat(node.blocks())
        .containsExactly(new Block(PREFIX, START_MILLIS, START_MILLIS + LIFE + HOLD));
  }

  @ParameterizedTest
  @ValueSource(strings = {"198.51.100.7/32", "2001:db8::/32", "2001:db8:0:ff00::/56", "::1/128"})
  void eachPrefixIsPooledByItself(String text) {
    Prefix prefix = Prefix.parse(text);
    node.tell(ATTACK, prefix, 0, 21, START_MILLIS);
    node.tell(ATTACK, 21, 22);
    node.pass(LIFE + 2_000);
    assertThat(node.changes).extracting(TestNode.Change::prefix).containsOnly(prefix);
    assertThat(node.blocks()).extracting(Block::prefix).containsExactly(prefix);
  }

  @Test
  void aReporterCountsOnceAtItsHighestLiveConfidence() {
    for (int confidence : List.of(30, 90, 60, 60)) {
      node.engine.count(
          0, node.nowMillis, TestNode.news(ATTACK, PREFIX, confidence), node.nowMillis);
      node.pass(1_000);
    }
    assertThat(node.decide().support()).isEqualTo(0.009);
    node.pass(LIFE - 3_000);
    assertThat(node.decide().support()).isEqualTo(0.006);
  }

  @Test
  void guestsAndRetiredSeatsWeighNothingButTheirVerdictsAreEvidence() {
    node.engine.admit(TestNode.roster(100).retire("seat-0"), node.nowMillis);
    node.tell(ATTACK, 0, 1);
    node.tell(ATTACK, Reporter.FIRST_GUEST, Reporter.FIRST_GUEST + 50);
    assertThat(node.decide()).isEqualTo(new Decision(PREFIX, NONE, 0, 0, 0));
    var seen = new ArrayList<List<?>>();
    node.engine.forEachVerdict(
        PREFIX, (s, attack, c, stamp) -> seen.add(List.of(s, attack, c, stamp)));
    assertThat(seen)
        .hasSize(51)
        .contains(
            List.of(0, true, 100, START_MILLIS),
            List.of(Reporter.FIRST_GUEST, true, 100, START_MILLIS));
  }

  @Test
  void aLiveBlockWhoseEvidenceIsMissingRanksAtTheThreshold() {
    node.tell(ATTACK, 0, 21);
    int[] weights = new int[100];
    Arrays.fill(weights, 21, 100, Weights.FULL);
    node.reweigh(weights);
    assertThat(node.engine.support(PREFIX, node.nowMillis)).isZero();
    node.engine.stopTally();
    assertThat(node.engine.support(PREFIX, node.nowMillis)).isEqualTo(0.21);
    node.pass(LIFE);
    assertThat(node.engine.support(PREFIX, node.nowMillis)).isZero();
  }

  @Test
  void confirmingAnAttackIsNoAccusation() {
    node.tell(CONFIRM_ATTACK, 0, 100);
    assertThat(node.decide().support()).isZero();
  }

  @Test
  void aWatchTakesThreeSitesAndEndsWithItsVerdicts() {
    List.of(0, 10, 20, 1, 11).forEach(seat -> node.tell(ATTACK, seat, seat + 1));
    assertThat(node.heard()).isEqualTo(NONE);
    node.tell(ATTACK, 2, 3);
    node.pass(LIFE - 1);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.pass(2_000);
    assertThat(node.history()).containsExactly(WATCH, NONE);
  }

  @Test
  void theOwnSensorDecidesAloneWhenCertainAndWithAWatchWhenLikely() {
    node.engine
        .local()
        .sense(new Entry(ATTACK, PREFIX, Category.SCAN, 94), node.nowMillis, node.nowMillis);
    assertThat(node.heard()).isEqualTo(NONE);
    node.tell(ATTACK, 0, 3);
    assertThat(node.heard()).isEqualTo(LOCAL);
    node.pass(LIFE + 100);
    node.engine
        .local()
        .sense(new Entry(ATTACK, PREFIX, Category.SCAN, 95), node.nowMillis, node.nowMillis);
    assertThat(node.heard()).isEqualTo(LOCAL);
    node.pass(LIFE);
    assertThat(node.heard()).isEqualTo(NONE);
  }

  @Test
  void onlyLocalDecisionsShowUntilThePoolOpens() {
    var starting = new TestNode(Rules.DEFAULT, TestNode.roster(100), 0, 1);
    starting.tell(ATTACK, 0, 30);
    starting.pass(5_000);
    assertThat(starting.decide().state()).isEqualTo(NONE);
    starting.engine.setFresh(false, starting.nowMillis);
    assertThat(starting.decide().state()).isEqualTo(LOCAL);
    assertThat(starting.blocks()).isEmpty();
    assertThat(starting.engine.hasNotices()).isFalse();
    starting.open();
    assertThat(starting.history()).containsExactly(LOCAL, BLOCK);
  }

  @Test
  void aBlockIsHeldForAnHourAfterItsSupportWasLastThere() {
    node.tell(ATTACK, 0, 21);
    node.pass(300_000);
    node.tell(ATTACK, 50, 71);
    node.pass(LIFE + HOLD - 1);
    assertThat(node.heard()).isEqualTo(BLOCK);
    node.pass(1);
    assertThat(node.history()).containsExactly(WATCH, BLOCK, NONE);
    assertThat(node.blocks()).isEmpty();
  }

  @Test
  void verdictsALifeApartMakeNoQuorum() {
    node.tell(ATTACK, 0, 20);
    node.pass(LIFE);
    node.tell(ATTACK, 20, 40);
    node.pass(5_000);
    assertThat(node.history()).doesNotContain(BLOCK);
  }

  @Test
  void aLateLogCompletesAQuorumThatHasSinceEnded() {
    node.tell(ATTACK, 0, 20);
    node.pass(LIFE + 30_000);
    node.tell(ATTACK, PREFIX, 20, 21, START_MILLIS + 1_000);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aWeightThatRisesForSevenSecondsBlocksAndOneThatFallsLiftsNothing() {
    int[] weights = TestNode.fullWeights(100);
    Arrays.fill(weights, 0, 10, Weights.FULL / 2);
    node.reweigh(weights);
    node.tell(ATTACK, 0, 21);
    node.pass(1_000);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.reweigh(TestNode.fullWeights(100));
    node.pass(6_900);
    node.reweigh(weights);
    node.pass(9_000);
    assertThat(node.history()).as("a rise that other nodes may never see").doesNotContain(BLOCK);
    node.reweigh(TestNode.fullWeights(100));
    node.pass(7_100);
    assertThat(node.heard()).isEqualTo(BLOCK);
    node.reweigh(new int[100]);
    node.pass(20_000);
    assertThat(node.decide().state()).isEqualTo(BLOCK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newsMissedInACutIsWeighedOnlyOnceTheWeightsHaveCaughtUp(boolean liarsSank) {
    node.engine.stopTally();
    node.pass(30_000);
    node.tell(ATTACK, PREFIX, 0, 21, START_MILLIS + 20_000);
    node.pass(5_000);
    int[] weights = TestNode.fullWeights(100);
    Arrays.fill(weights, 0, 19, liarsSank ? 0 : Weights.FULL);
    node.reweigh(weights);
    node.open();
    assertThat(node.history().contains(BLOCK)).isEqualTo(!liarsSank);
  }

  @Test
  void afterAShortCutANodeBlocksAgainByItself() {
    node.engine.stopTally();
    node.pass(20_000);
    node.tell(ATTACK, 0, 21);
    assertThat(node.heard()).isEqualTo(WATCH);

    node.engine.startTally(false, node.nowMillis);
    node.tick();
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aMinorityOfClearsNeverLiftsABlock() {
    node.tell(ATTACK, 0, 21);
    node.pass(1_000);
    node.tell(CLEAR, 0, 19);
    node.pass(20_000);
    assertThat(node.decide()).isEqualTo(new Decision(PREFIX, BLOCK, 0.21, 0.19, 10));
  }

  @Test
  void theNewerQuorumWinsByAMillisecond() {
    node.tell(ATTACK, 0, 21);
    node.pass(1);
    node.tell(CLEAR, 30, 40);
    node.tell(CONFIRM_BENIGN, 40, 51);
    node.pass(4_000);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.tell(ATTACK, 0, 20);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.tell(ATTACK, 20, 21);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void anAttackLongAfterALiftBlocksAtTheThreshold() {
    node.tell(CLEAR, 30, 60);
    node.pass(2 * LIFE);
    node.tell(ATTACK, 0, 21);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aQuorumThatNoNodeWasFreshToFindBlocksForAsLongAsItsEvidenceIsKept() {
    var starting = new TestNode(new Rules(0.21, 45_000, 3_600_000), TestNode.roster(6), 5, 1);
    starting.tell(ATTACK, 0, 2);
    starting.pass(120_000);
    starting.open();

    assertThat(starting.heard()).isEqualTo(BLOCK);
  }

  @Test
  void clearsLiftABlockWhoseEvidenceIsGone() {
    node.tell(ATTACK, 0, 21);
    node.pass(2 * LIFE);
    node.tell(CLEAR, 30, 51);
    node.pass(4_000);
    assertThat(node.heard()).isEqualTo(NONE);
  }

  @Test
  void anAccuserWhoForksLiftsNoBlock() {
    node.tell(ATTACK, 0, 21);
    node.pass(500);
    node.engine.forked(0, node.nowMillis);
    node.pass(30_000);
    assertThat(node.history()).containsExactly(WATCH, BLOCK);
  }

  @Test
  void clearsThatComeOneByOneLiftOnceARetirementHasLoweredTheBar() {
    TestNode small = TestNode.open(Rules.DEFAULT, 11);
    small.tell(ATTACK, 0, 3);
    small.pass(1_000);
    small.tell(CLEAR, 3, 5);
    small.pass(5_000);
    small.engine.admit(TestNode.roster(11).retire("seat-5").retire("seat-6"), small.nowMillis);
    small.pass(5_000);

    assertThat(small.history()).endsWith(BLOCK, WATCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAStallOfTheWholeMeshALiftStillWaitsForQuietAccusers(boolean clearsComeFirst) {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    if (clearsComeFirst) {
      large.tell(CLEAR, 200, 284);
      large.pass(500);
    }
    large.engine.stopTally();
    large.engine.setFresh(false, large.nowMillis);
    large.pass(12_000);
    if (!clearsComeFirst) {
      large.tell(CLEAR, 200, 284);
    }
    large.engine.startTally(false, large.nowMillis);

    large.pass(2_500);
    assertThat(large.heard()).isEqualTo(BLOCK);
    assertThat(large.engine.owesALiftFrom(large.nowMillis)).isTrue();
    large.pass(1_000);
    assertThat(large.engine.owesALiftFrom(large.nowMillis)).isFalse();
    assertThat(large.heard()).isNotEqualTo(BLOCK);
  }

  @Test
  void oldHonestClearsAreNoReasonToLiftBeforeTheUnansweredSeatsAreHeard() {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    large.tell(CLEAR, 100, 179);
    large.pass(20_000);
    large.engine.setAnsweredUntil(new long[400]);

    large.tell(CLEAR, 200, 284);
    large.pass(9_000);

    assertThat(large.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aPrefixThatHasBeenLiftedIsNotColdSinceItsAccusersMayHaveBeenQuiet() {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    large.tell(CLEAR, 200, 284);
    large.pass(9_000);

    assertThat(large.heard()).isNotEqualTo(BLOCK);
    assertThat(large.engine.headroom(PREFIX))
        .isLessThanOrEqualTo(Rules.DEFAULT.profile().warmHeadroom(400));
  }

  /** A quorum is 84 seats of 400, and 79 can be liars. */
  @ParameterizedTest
  @CsvSource({"84, 79, true", "84, 80, false", "162, 80, false", "163, 80, true"})
  void aLiftWaitsForUnansweredSeatsOnlyIfTheyCouldOutdoItAndLiarsMayHaveTippedIt(
      int clears, int unanswered, boolean lifts) {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    long[] answeredMillis = new long[400];
    Arrays.fill(answeredMillis, unanswered, 400, Long.MAX_VALUE);
    large.engine.setAnsweredUntil(answeredMillis);
    answer(large, Scope.OWN_LOG, unanswered, 400);

    large.tell(CLEAR, 200, 150 + clears);
    large.pass(100);
    large.tell(CLEAR, 150 + clears, 200 + clears);
    large.pass(9_000);

    assertThat(large.heard() != BLOCK).isEqualTo(lifts);
  }

  /** Every seat writes on time. A quorum is 84 seats of 400, and 79 can be liars. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "320, 0, false", "321, 0, true", "320, 158, false", "0, 159, true"})
  void aPageIsAnAnswerToClearsOnlyIfItNamesTheirPrefix(int own, int holders, boolean lifts) {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    long[] answeredMillis = new long[400];
    Arrays.fill(answeredMillis, Long.MAX_VALUE);
    large.engine.setAnsweredUntil(answeredMillis);

    large.tell(CLEAR, 200, 284);
    answer(large, Scope.OWN_LOG, 0, own);
    answer(large, Scope.HELD_LOGS, 0, holders);
    large.pass(60_000);

    assertThat(large.heard() != BLOCK).isEqualTo(lifts);
  }

  @ParameterizedTest
  @CsvSource({"300, true", "660, false"})
  void anAnswerHoldsForAWhileEvenIfItComesBeforeAllTheEvidence(int seconds, boolean lifts) {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    long[] answeredMillis = new long[400];
    Arrays.fill(answeredMillis, Long.MAX_VALUE);
    large.engine.setAnsweredUntil(answeredMillis);
    answer(large, Scope.OWN_LOG, 0, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(seconds * 1_000L);

    large.tell(CLEAR, 200, 284);
    large.pass(9_000);

    assertThat(large.heard() != BLOCK).isEqualTo(lifts);
  }

  @Test
  void aWaitIsDatedBackIntoASilenceOnlyAsFarAsItsClearsGo() {
    node.tell(ATTACK, 0, 21);
    node.pass(20_000);
    long endedMillis = node.nowMillis;
    node.engine.setOwedFrom(endedMillis);
    node.engine.setUnheardFrom(endedMillis - 7_000);
    node.tell(CLEAR, PREFIX, 21, 31, endedMillis - 6_000);
    node.tell(CLEAR, PREFIX, 31, 42, endedMillis);
    node.pass(500);
    assertThat(node.engine.owedSinceMillis()).isEqualTo(endedMillis);

    node.engine.setUnheardFrom(endedMillis);
    node.tell(CLEAR, PREFIX, 42, 53, endedMillis - 5_000);
    node.pass(500);

    assertThat(node.engine.owedSinceMillis()).isEqualTo(endedMillis - 5_000);
  }

  /** A few more accusers would outdo the clears. Holders of other logs know nothing of those. */
  @ParameterizedTest
  @CsvSource({"70, 14", "74, 10", "83, 1"})
  void aLiftWaitsForTheWitnessesOfTheLogsThatHaveNotAnswered(int accusers, int silentLogs) {
    TestNode large = twoOfThreeWitnessesDoNotAnswer(accusers, silentLogs);
    large.pass(20_000);
    assertThat(large.heard()).isEqualTo(BLOCK);

    answer(large, Scope.HELD_LOGS, 398, 399);
    large.pass(2_000);
    assertThat(large.heard()).isNotEqualTo(BLOCK);
  }

  /** No block is owed under 21%, and the lift may be. The two may be liars, who never answer. */
  @ParameterizedTest
  @CsvSource({"70, 10", "70, 13", "73, 10"})
  void butNotIfThoseLogsCouldMakeNoQuorum(int accusers, int silentLogs) {
    TestNode large = twoOfThreeWitnessesDoNotAnswer(accusers, silentLogs);

    large.pass(9_000);

    assertThat(large.heard()).isNotEqualTo(BLOCK);
  }

  private static TestNode twoOfThreeWitnessesDoNotAnswer(int accusers, int silentLogs) {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    large.engine.setAnsweredUntil(new long[400]);
    large.engine.setWitnesses(_ -> IntList.of(397, 398, 399));
    large.tell(CLEAR, 200, 284);
    large.pass(100);
    large.tell(ATTACK, silentLogs, silentLogs + accusers);

    answer(large, Scope.OWN_LOG, silentLogs, 400);
    answer(large, Scope.HELD_LOGS, silentLogs, 398);
    return large;
  }

  private static void answer(TestNode node, Scope scope, int fromSeat, int toSeat) {
    News news = News.NONE.answering(List.of(new ContestAnswer(PREFIX, scope)));
    for (int seat = fromSeat; seat < toSeat; seat++) {
      node.engine.count(seat, node.nowMillis, news, node.nowMillis);
    }
  }

  @Test
  void aNoticeThatWasWantedByAnOldRosterIsNotSentUnderTheNewOne() {
    var wiped = new TestNode(Rules.DEFAULT, TestNode.roster(4), 2, 1);
    wiped.hear(3, new Notice(PREFIX, true, wiped.nowMillis));
    wiped.pass(200);
    wiped.engine.admit(TestNode.roster(8), wiped.nowMillis);
    wiped.open();
    wiped.pass(200);

    assertThat(wiped.engine.takeNotices(10)).isEmpty();
  }

  @Test
  void aNodeThatMayHaveMissedARosterNeitherBacksNorHoldsWhatNoticesCarry() {
    TestNode cutOff = TestNode.open(Rules.DEFAULT, 10);
    cutOff.engine.stopTally();
    cutOff.engine.setFresh(false, cutOff.nowMillis);
    for (int seat = 0; seat < 3; seat++) {
      cutOff.hear(seat, new Notice(PREFIX, true, cutOff.nowMillis));
    }
    cutOff.pass(200);

    assertThat(cutOff.engine.takeNotices(10)).isEmpty();
    assertThat(cutOff.blocks()).isEmpty();

    cutOff.open();

    assertThat(cutOff.engine.takeNotices(10)).hasSize(1);
    assertThat(cutOff.blocks()).hasSize(1);
  }

  @Test
  void aLiftWaitsForAsLongAsTooFewNodesAreTellingWhatWasHeldBack() {
    TestNode large = TestNode.open(Rules.DEFAULT, 400);
    large.tell(ATTACK, 0, 84);
    large.pass(1_000);
    large.engine.setToldUntil(large.nowMillis);
    large.tell(CLEAR, 200, 284);

    large.pass(16_000);
    assertThat(large.heard()).isEqualTo(BLOCK);
    large.engine.setToldUntil(large.nowMillis);
    large.pass(1_100);
    assertThat(large.heard()).isNotEqualTo(BLOCK);
  }

  @Test
  void aNodeThatIsNotFreshWaitsForNoLift() {
    node.tell(ATTACK, 0, 21);
    node.engine.stopTally();
    node.engine.setFresh(false, node.nowMillis);
    node.pass(15_000);
    node.tell(CLEAR, 30, 51);
    node.open();

    assertThat(node.blocks()).isEmpty();
  }

  @Test
  void clearsThatAStaleNodeReplaysLiftABlockWhoseFirstEvidenceIsGone() {
    node.tell(ATTACK, 0, 21);
    node.pass(800_000);
    node.engine.stopTally();
    node.engine.setFresh(false, node.nowMillis);
    node.pass(30_000);
    node.tell(ATTACK, PREFIX, 30, 31, node.nowMillis - 25_000);
    node.tell(CLEAR, PREFIX, 40, 61, node.nowMillis - 20_000);
    node.open();

    assertThat(node.blocks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accusersSpeakUpForClearsThatForkersMayHaveToppedUpElsewhere(boolean forksFirst) {
    node.tell(ATTACK, 0, 30);
    node.pass(1_000);
    var wanted = new ArrayList<Prefix>();
    node.engine.onWanted(wanted::add);
    Runnable fork =
        () -> IntStream.range(80, 90).forEach(seat -> node.engine.forked(seat, node.nowMillis));
    Runnable clear = () -> node.tell(CLEAR, 40, 50);
    (forksFirst ? fork : clear).run();
    node.pass(1_000);
    assertThat(wanted).isEmpty();
    (forksFirst ? clear : fork).run();
    node.pass(200);

    assertThat(wanted).containsExactly(PREFIX);
  }

  @Test
  void aTieBlocks() {
    node.tell(CLEAR, 30, 60);
    node.tell(ATTACK, 0, 21);
    node.pass(20_000);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void anOlderAttackQuorumThatArrivesLateNeverBlocks() {
    node.tell(CLEAR, 30, 60);
    node.tell(ATTACK, PREFIX, 0, 30, START_MILLIS - 20);
    node.pass(20_000);
    assertThat(node.history()).containsExactly(WATCH);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 2_000, 6_000})
  void aContestedPrefixDoesNotFlapAndTheLastWordWins(int turnMillis) {
    for (int round = 0; round < 20; round++) {
      node.tell(ATTACK, 0, 21);
      node.pass(round == 0 ? 50 : turnMillis);
      node.tell(CLEAR, 30, 51);
      node.pass(round == 0 ? 200 : turnMillis);
    }
    assertThat(node.history()).containsExactly(WATCH, BLOCK);
    node.pass(8_000);
    assertThat(node.history()).containsExactly(WATCH, BLOCK, WATCH);
  }

  @Test
  void theAllowlistOverridesEverythingForAsLongAsItSaysSo() {
    node.tell(ATTACK, 0, 100);
    node.engine.states().allow(new Allowlist(List.of(Prefix.parseAnyLength("198.0.0.0/8"))));
    assertThat(node.heard()).isEqualTo(ALLOWED);
    assertThat(node.blocks()).isEmpty();
    var decided = new HashMap<Prefix, State>();
    node.engine.states().forEachIn(EnumSet.allOf(State.class), decided::put);
    node.engine.states().forEachIn(EnumSet.of(BLOCK), (_, _) -> decided.clear());
    assertThat(decided).containsExactly(entry(PREFIX, ALLOWED));
    node.engine.states().allow(new Allowlist(List.of()));
    node.engine.states().forEachIn(EnumSet.of(BLOCK), decided::put);
    assertThat(decided).containsExactly(entry(PREFIX, BLOCK));
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void theAllowlistIsSubtractedFromAWiderBlock() {
    node.engine.states().allow(new Allowlist(List.of(Prefix.parse("198.51.100.64/26"))));
    node.tell(ATTACK, 0, 21);
    assertThat(node.decide().state()).isEqualTo(BLOCK);
    assertThat(node.blocks())
        .extracting(block -> block.prefix().toString())
        .containsExactly("198.51.100.0/26", "198.51.100.128/25");
  }

  @Test
  void aBarThatFallsDuringAFloodMissesNoPrefixThoughShardsSplit() {
    TestNode small = TestNode.open(Rules.DEFAULT, 11);
    for (int n = 0; n < 500; n++) {
      small.tell(ATTACK, Prefix.v4(n, 32), 0, 2, small.nowMillis);
    }
    for (int n = 0; n < 400_000; n++) {
      small.tell(ATTACK, Prefix.v4(1_000 + n, 32), 3, 4, small.nowMillis);
      if (n == 100_000) {
        small.engine.admit(TestNode.roster(11).retire("seat-5").retire("seat-6"), small.nowMillis);
      }
      if (n > 100_000 && n % 20_000 == 0) {
        small.pass(TestNode.TICK_MILLIS);
      }
    }
    small.pass(5_000);

    assertThat(small.blocks()).hasSize(500);
  }

  @Test
  void aRosterThatShrinksLowersTheBar() {
    TestNode small = TestNode.open(Rules.DEFAULT, 11);
    small.tell(ATTACK, 0, 2);
    small.engine.admit(TestNode.roster(11).retire("seat-5").retire("seat-6"), small.nowMillis);
    small.pass(2_000);
    assertThat(small.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aRosterThatShrinksBlocksAllThatNowHaveAQuorum() {
    TestNode small = TestNode.open(Rules.DEFAULT, 11);
    var accused = new ArrayList<Prefix>();
    for (int n = 0; n < 100; n++) {
      accused.add(Prefix.v4(n << 8, 24));
      accused.add(new Prefix(true, 0x2001L << 48, n, 128));
    }
    accused.forEach(prefix -> small.tell(ATTACK, prefix, 0, 2, small.nowMillis));
    small.pass(30_000);
    assertThat(small.blocks()).isEmpty();

    small.engine.admit(TestNode.roster(11).retire("seat-5").retire("seat-6"), small.nowMillis);
    small.pass(2_000);

    assertThat(small.blocks().stream().map(Block::prefix))
        .containsExactlyInAnyOrderElementsOf(accused);
  }
}
