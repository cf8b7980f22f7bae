package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CLEAR;
import static repmesh.lab.bench.Staged.APART;
import static repmesh.lab.bench.Staged.LIAR;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Label;
import tools.jackson.databind.JsonNode;

class JudgeTest {
  private final Staged run = new Staged();

  @Test
  void aBlockIsTimedFromTheDecidingVerdictToTheLastNode() {
    accuse();
    run.say(1_020, ATTACK, 3);
    run.showBut(4, true, 1_030);
    run.show(4, true, 1_250);

    assertKept();
    assertThat(figure("max_ms")).isEqualTo(250);
    assertThat(figure("first_sighting_max_ms")).isEqualTo(750);
    assertThat(figure("tags/staged/attackers_blocked_share")).isEqualTo(1);
  }

  @Test
  void aSampledBlockIsAlsoTimedToTheMedianAndThe99thOfTheConnectedNodes() {
    run.prefix =
        IntStream.range(0, 256)
            .mapToObj(i -> "198.51." + i + ".0/24")
            .filter(View::isSampled)
            .findFirst()
            .orElseThrow();
    accuse();
    run.outages.add(new Outage(APART, 0, 5_000));
    IntStream.range(0, APART).forEach(node -> run.show(node, true, 1_100 + 100 * node));
    run.show(APART, true, 9_000);

    assertKept();
    assertThat(figure("median_node/max_ms")).isEqualTo(400);
    assertThat(figure("p99_node/max_ms")).isEqualTo(800);
  }

  @Test
  void aLocalDecisionIsTimedAsEnforcementButIsNoBlock() {
    accuse();
    run.showBut(4, true, 1_030);
    run.showLocal(4, 1_100);
    run.show(4, true, 1_250);

    assertKept();
    assertThat(figure("enforced_max_ms")).isEqualTo(100);
    assertThat(figure("max_ms")).isEqualTo(250);
  }

  @Test
  void aBlockThatOneNodeShowsLateBreaksThePromise() {
    accuse();
    run.showBut(4, true, 1_030);
    run.show(4, true, 11_001);

    assertBroken("late_blocks");
    assertThat(figure("max_ms")).isEqualTo(10_001);
  }

  @Test
  void aBlockThatOneNodeNeverShowsIsMissingAndTakesForever() {
    accuse();
    run.showBut(4, true, 1_030);

    assertBroken("missing_blocks");
    assertThat(figure("p99_ms")).isInfinite();
  }

  @Test
  void aBreachSaysWhetherTheWrongNodeWasFreshAndCountsEitherWay() {
    accuse();
    run.showBut(4, true, 1_030);
    run.show(4, true, 30_000);
    run.notFresh.add(new Outage(3, 0, 90_000));
    run.notFresh.add(new Outage(4, 10_500, 20_000));
    assertBroken("late_blocks");
    assertThat(figure("at_fresh_nodes/late_blocks")).isEqualTo(1);
    assertThat(figure("at_fresh_nodes_from_200/late_blocks")).isEqualTo(1);

    run.notFresh.add(new Outage(4, 20_000, 30_000));
    assertBroken("late_blocks");
    assertThat(figure("at_fresh_nodes/late_blocks")).isZero();
  }

  @Test
  void aFaultExcusesItsNodeForTwentySecondsOrUntilTheNextHasBeenOverForAsLong() {
    accuse();
    run.showBut(APART, true, 1_030);
    run.show(APART, true, 40_000);
    run.faults.add(new Fault(900, Fault.Action.KILL, List.of(APART), 5_000));
    run.outages.add(new Outage(APART, 900, 39_000));
    assertThat(run.judge(false).get("broken").toString())
        .contains("1 of the nodes were not fresh 20 s after a fault");
    assertThat(figure("late_blocks")).isEqualTo(1);

    run.faults.add(new Fault(25_000, Fault.Action.KILL, List.of(1), 1_000));
    assertKept();
  }

  @Test
  void aBlockThatComesAfterItsLiftIsFalseAndSaysWhetherTheNodeWasFresh() {
    accuse();
    run.showBut(4, true, 1_030);
    run.say(5_000, CLEAR, 3, 4, 5);
    run.showBut(4, false, 5_030);
    run.show(4, true, 20_000);
    run.show(4, false, 25_000);
    run.notFresh.add(new Outage(4, 9_000, 25_000));
    assertThat(figure("false_blocks")).isEqualTo(1);
    assertThat(figure("at_fresh_nodes/false_blocks")).isZero();

    run.notFresh.set(0, new Outage(4, 9_000, 24_000));
    assertThat(figure("at_fresh_nodes/false_blocks")).isEqualTo(1);
  }

  @Test
  void aBlockThatIsMissingAtStaleNodesIsJudgedAgainFromThe200() {
    accuse();
    IntStream.rangeClosed(0, APART).forEach(it -> run.notFresh.add(new Outage(it, 0, 1_000_000)));
    assertBroken("missing_blocks");
    assertThat(figure("at_fresh_nodes/missing_blocks")).isZero();
    assertThat(figure("from_200/missing_blocks")).isEqualTo(1);
  }

  @Test
  void aFreshNodeThatLacksOnlyVerdictsWithoutTheir200IsToldApartButStillBreaksTheRun() {
    accuse();
    run.setbacks.add(new Setback(2, true, 0, 1, Fate.ACKNOWLEDGED, 25_000));
    run.showEverywhere(true, 30_000);
    assertBroken("late_blocks");
    assertThat(figure("at_fresh_nodes/late_blocks")).isEqualTo(1);
    assertThat(figure("at_fresh_nodes_from_200/late_blocks")).isZero();

    run.setbacks.set(0, new Setback(2, true, 0, 1, Fate.ACKNOWLEDGED, 19_000));
    assertThat(figure("at_fresh_nodes_from_200/late_blocks")).isEqualTo(1);
  }

  @Test
  void aBlockUnderTwentyPercentIsFalseEvenOnOneNodeThatIsCutOff() {
    run.label = new Label("smear", Label.Truth.BENIGN);
    run.say(500, ATTACK, LIAR);
    run.outages.add(new Outage(APART, 0, 50_000));
    run.show(APART, true, 600);

    assertBroken("false_blocks");
    assertThat(figure("benign_blocked")).isEqualTo(1);
  }

  @Test
  void aBlockBeforeTwentyPercentIsFalseThoughAQuorumComesLater() {
    accuse();
    run.showEverywhere(true, 499);

    assertBroken("false_blocks");
  }

  @Test
  void aBlockThatNobodyAskedForIsFalseUnlessOthersMayHave() {
    run.show(0, "2001:db8::/32", true, 5);
    assertKept();

    run.show(0, "203.0.113.0/24", true, 5);
    assertBroken("false_blocks");
  }

  @Test
  void aBlockBetweenTwentyAndTwentyOneIsEarlyAndCountsAsZero() {
    accuse();
    run.showEverywhere(true, 700);

    assertKept();
    assertThat(figure("early_blocks")).isEqualTo(1);
    assertThat(figure("max_ms")).isZero();
  }

  @Test
  void nodesMustAgreeAtTheEdgeOfTheThreshold() {
    run.say(500, ATTACK, 0, 1);
    assertKept();

    run.show(APART, true, 600);
    assertBroken("disagreements");
  }

  @Test
  void sinkingHonestSeatsDoesNotExcuseAMissingBlock() {
    run.sink(0, 1, 2);
    accuse();

    assertBroken("missing_blocks");
  }

  @Test
  void aSunkLiarNeitherOwesABlockNorAllowsOne() {
    run.sink(LIAR);
    run.say(500, ATTACK, 0, LIAR);
    assertKept();

    run.showEverywhere(true, 600);
    assertBroken("false_blocks");
  }

  @Test
  void aMinorityOfClearsMustNotLiftABlock() {
    accuse();
    run.showEverywhere(true, 1_030);
    run.say(2_000, CLEAR, LIAR);
    run.show(4, false, 2_100);
    run.show(4, true, 2_200);

    assertBroken("false_lifts");
  }

  @Test
  void aQuorumOfClearsMustLiftABlockAndItMustStayLifted() {
    accuse();
    run.showEverywhere(true, 1_030);
    run.say(20_000, CLEAR, 3, 4, 5);
    run.showBut(4, false, 20_100);
    assertBroken("late_lifts");

    run.show(4, false, 20_300);
    assertKept();
    assertThat(figure("lifts/max_ms")).isEqualTo(300);

    run.show(4, true, 40_000);
    assertBroken("false_blocks");
  }

  @Test
  void aSlowAcknowledgementDoesNotStopTheClock() {
    accuse();
    run.setbacks.add(new Setback(2, true, 0, 1, Fate.ACKNOWLEDGED, 6_000));
    run.showEverywhere(true, 6_000);

    assertThat(figure("max_ms")).isEqualTo(5_000);
    assertThat(figure("ack_max_ms")).isEqualTo(5_000);
  }

  @Test
  void aBenchmarkCannotGainByThrottlingOrRefusing() {
    accuse();
    run.say(2_000, ATTACK, 2);
    run.setbacks.add(new Setback(2, true, 0, 1, Fate.THROTTLED, 6_000));
    run.setbacks.add(new Setback(2, true, 1, 1, Fate.REFUSED, 6_000));
    run.showEverywhere(true, 6_000);

    JsonNode report = run.judge(true);

    assertThat(report.path("max_ms").asLong()).isEqualTo(5_000);
    assertThat(report.path("broken").toString()).contains("1 honest entries were never", "only 1");
  }

  @Test
  void aRefusedVerdictAllowsNoBlockButOneOfUnknownFateDoes() {
    run.say(500, ATTACK, 0, 1);
    run.showEverywhere(true, 600);
    run.setbacks.add(new Setback(1, true, 0, 1, Fate.UNKNOWN, 6_000));
    assertKept();

    run.setbacks.set(0, new Setback(1, true, 0, 1, Fate.REFUSED, 6_000));
    assertBroken("false_blocks");
  }

  @Test
  void aNodeThatWasOutOwesTheBlockFromItsReturn() {
    accuse();
    run.outages.add(new Outage(APART, 900, 30_000));
    run.showBut(APART, true, 1_030);
    assertBroken("missing_blocks");

    run.show(APART, true, 31_000);
    assertKept();
    assertThat(figure("max_ms")).isEqualTo(30);
    assertThat(figure("after_outage/max_ms")).isEqualTo(1_000);
  }

  @Test
  void aWipedNodeThatNeverTurnsFreshFailsTheRunAndOwesItsBlocks() {
    accuse();
    run.showEverywhere(true, 1_030);
    run.outages.add(new Outage(APART, 20_000, 30_000));
    run.show(APART, false, 50_000);
    assertBroken("false_lifts");

    run.outages.set(0, new Outage(APART, 20_000, BlockTimeline.NEVER));
    run.faults.add(new Fault(20_000, Fault.Action.WIPE, List.of(APART), 1_000));
    assertThat(figure("false_lifts")).isEqualTo(1);
    assertThat(run.judge(false).path("ok").asBoolean()).isFalse();
    assertThat(run.judge(false).path("broken").toString()).contains("not fresh 20 s after");
  }

  @Test
  void aNodeThatDiesWithoutTheBlockCountsForAsLongAsItHadWaited() {
    accuse();
    run.outages.add(new Outage(APART, 5_000, 30_000));
    run.showBut(APART, true, 1_030);
    run.show(APART, true, 29_000);

    assertKept();
    assertThat(figure("max_ms")).isEqualTo(4_000);
  }

  @Test
  void aVerdictDueAtADeadNodeCountsFromItsReturnAndIsReportedApart() {
    run.say(500, ATTACK, 0, 1);
    run.say(1_000, ATTACK, APART);
    run.outages.add(new Outage(APART, 900, 30_000));
    run.setbacks.add(new Setback(APART, true, 0, 1, Fate.ACKNOWLEDGED, 30_500));
    run.showEverywhere(true, 30_600);

    assertKept();
    assertThat(figure("timed_blocks")).isZero();
    assertThat(figure("after_outage/max_ms")).isEqualTo(600);
  }

  @Test
  void withNoMajorityLeftNobodyIsConnected() {
    accuse();
    IntStream.range(5, 10).forEach(sensor -> run.outages.add(new Outage(sensor, 900, 30_000)));
    run.showEverywhere(true, 31_000);
    assertKept();

    run.outages.removeLast();
    assertBroken("late_blocks");
  }

  @Test
  void aBlockThatNeedsALiarWhomOnlyThePeersHaveSunkMayGoEitherWay() {
    run.say(500, ATTACK, 0, 1, LIAR);
    assertBroken("missing_blocks");

    run.sinkAtPeersOnly(LIAR);
    assertKept();
    run.showEverywhere(true, 530);
    assertKept();
  }

  @Test
  void peersThatSinkHonestSeatsExcuseNoBlock() {
    accuse();
    run.sinkAtPeersOnly(0, 1, 2);

    assertBroken("missing_blocks");
  }

  @Test
  void aNodeThatSaysFreshMayLackOnlyTheBlocksOfTheLastTenSeconds() {
    accuse();
    run.showEverywhere(true, 1_030);
    run.blocksWhenFresh.add(new BlocksWhenFresh(11_000, 11_100, Set.of()));
    run.blocksWhenFresh.add(new BlocksWhenFresh(20_000, 20_100, Set.of(Staged.PREFIX)));
    assertKept();

    run.blocksWhenFresh.add(new BlocksWhenFresh(11_001, 11_100, Set.of()));
    assertBroken("wrong_when_fresh");
  }

  @Test
  void aNodeThatSaysFreshMayNotListWhatNoQuorumAccusedThoughNoStreamShowedIt() {
    run.say(500, ATTACK, 0);
    run.blocksWhenFresh.add(new BlocksWhenFresh(20_000, 20_100, Set.of()));
    assertKept();

    run.blocksWhenFresh.add(new BlocksWhenFresh(20_000, 20_100, Set.of(Staged.PREFIX)));
    assertBroken("wrong_when_fresh");
  }

  @Test
  void aNodeThatSaysFreshMayNotListABlockThatWasLiftedLongAgo() {
    accuse();
    run.showEverywhere(true, 1_030);
    run.say(20_000, CLEAR, 3, 4, 5);
    run.showEverywhere(false, 20_030);
    run.blocksWhenFresh.add(new BlocksWhenFresh(29_000, 29_100, Set.of(Staged.PREFIX)));
    assertKept();

    run.blocksWhenFresh.add(new BlocksWhenFresh(31_000, 31_100, Set.of(Staged.PREFIX)));
    assertBroken("wrong_when_fresh");
  }

  @Test
  void aBareQuorumOfClearsMayWaitOnlyWhileAQuorumIsOut() {
    clearWhileOut(3, 3, 4, 5);
    run.showEverywhere(false, 60_000);

    assertKept();

    run.outages.set(0, new Outage(0, 25_000, 49_999));
    assertBroken("late_lifts");
  }

  @Test
  void aBareQuorumOfClearsMayNotWaitForFewerSeatsThanAQuorum() {
    clearWhileOut(2, 3, 4, 5);
    run.showEverywhere(false, 60_000);
    assertBroken("late_lifts");
  }

  @Test
  void clearsThatNeedNoLiarMayWaitOnlyWithoutAWideMajority() {

    clearWhileOut(4, 4, 5, 6, 7);
    run.showEverywhere(false, 60_000);
    assertKept();

    run.outages.removeLast();
    assertBroken("late_lifts");
  }

  /** The first seats are out from 5 s after the clears until 50 s. */
  private void clearWhileOut(int out, int... clearers) {
    accuse();
    run.showEverywhere(true, 1_030);
    run.say(20_000, CLEAR, clearers);
    IntStream.range(0, out).forEach(sensor -> run.outages.add(new Outage(sensor, 25_000, 50_000)));
  }

  /** Support is 20% at 500 ms and 30% at 1,000 ms. */
  private void accuse() {
    run.say(500, ATTACK, 0, 1);
    run.say(1_000, ATTACK, 2);
  }

  private double figure(String path) {
    return run.judge(false).requiredAt("/" + path).asDouble();
  }

  private void assertKept() {
    assertThat(run.judge(false).path("broken")).isEmpty();
    assertThat(run.judge(false).path("ok").asBoolean()).isTrue();
  }

  private void assertBroken(String breach) {
    assertThat(figure(breach)).isEqualTo(1);
    assertThat(run.judge(false).path("broken")).hasSize(1);
    assertThat(run.judge(false).path("ok").asBoolean()).isFalse();
  }
}
