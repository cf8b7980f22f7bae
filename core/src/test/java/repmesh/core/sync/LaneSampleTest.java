package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.DecisionLane;
import repmesh.core.decision.Quorums;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/** A node of 3,000 seats that has only the lane. Its honest peers all hold the same blocks. */
class LaneSampleTest {
  private static final Roster ROSTER = Seats.roster(IntStream.range(0, 40).map(_ -> 75).toArray());
  private static final long TICK_MILLIS = 50;

  private record Answer(long atMillis, int seat, Changes changes) {}

  private final Follower node = new Follower(ROSTER);
  private final DecisionEngine engine =
      new DecisionEngine(Rules.DEFAULT, ROSTER, 0, new SplittableRandom(1), (_, _, _) -> {});
  private final DecisionLane lane = engine.lane();
  private final LaneSample laneSample = new LaneSample(node.self, lane);
  private final Sample sample = Sample.draw(ROSTER, 0, 128, new SplittableRandom(1));
  private final TreeMap<Prefix, Quorums> blocks = new TreeMap<>();
  private final ArrayDeque<Answer> underWay = new ArrayDeque<>();
  private long roundTripMillis = 100;
  private IntPredicate answers = _ -> true;
  private int leastSize;
  private boolean hurries = true;
  private long membersLagMillis;
  private int questions;

  /**
   * What the liars answer, if they lie. They are ten of the first members, as at one node in 11.
   */
  private @Nullable List<Quorums> lie;

  @BeforeEach
  void start() {
    int[] weights = IntStream.range(0, ROSTER.seatCount()).map(_ -> Weights.FULL).toArray();
    engine.reweigh(new Weights(weights), node.wallMillis());
    engine.setFresh(true, node.wallMillis());
    laneSample.restart(sample);
    leastSize = lane.members().size();
  }

  @Test
  void itWidensWhileTooFewAnswer() {
    blockAtThePeers(10);
    answers = seat -> seat % 2 == 0;
    runFor(10_000);
    assertThat(lane.members().size()).isBetween(128, 512);
    assertThat(blocksHere()).isEqualTo(10);
    assertThat(lagMillis()).isLessThan(Lag.FRESH_LAG_MILLIS);
  }

  @Test
  void aLongReadingOfBlocksThatItHoldsAlreadyDoesNotWidenIt() {
    blockAtThePeers(60_000);
    runFor(5_000);
    assertThat(blocksHere()).isEqualTo(60_000);
    roundTripMillis = 800;
    laneSample.restart(sample);
    runFor(40_000);
    assertThat(lane.members().size()).isEqualTo(leastSize);
    assertThat(lagMillis()).isLessThan(Lag.FRESH_LAG_MILLIS);
  }

  @Test
  void itWidensAtOnceToWhatAPollNeededButOnlyIfTooFewAreInReach() {
    IntStream.range(0, 5).forEach(_ -> laneSample.takeInUpTo(256));
    assertThat(lane.members().size()).isEqualTo(128);

    node.unlinked.addAll(sample.resized(3_000).seats());
    IntStream.range(0, 5).forEach(_ -> laneSample.takeInUpTo(256));
    assertThat(lane.members().size()).isEqualTo(256);
  }

  @Test
  void pausesDoNotWidenIt() {
    for (int pause = 0; pause < 8; pause++) {
      runFor(5_000);
      node.uptimeMillis += 5_000;
    }
    assertThat(lane.members().size()).isEqualTo(leastSize);
  }

  @Test
  void shortCutsWidenItNoFurtherThanToWhereLiarsCannotMatter() {
    for (int cut = 0; cut < 8; cut++) {
      answers = _ -> true;
      runFor(5_000);
      answers = _ -> false;
      runFor(5_000);
    }
    assertThat(lane.members().size()).isLessThanOrEqualTo(256);
  }

  /** They second one more block with each answer, so that the node never stops taking some. */
  @Test
  void liarsCannotKeepItNarrowByATrickleOfTruths() {
    blockAtThePeers(1_000);
    Iterator<Quorums> truths = blocks.values().iterator();
    for (int step = 0; step < 50; step++) {
      lie = List.of(truths.next());
      runFor(400);
    }
    assertThat(blocksHere()).isEqualTo(1_000);
    assertThat(lagMillis()).isLessThan(Lag.FRESH_LAG_MILLIS);
  }

  @Test
  void liarsCannotEndAHoldEarlyByDatingItsQuorumBack() {
    blockAtThePeers(1);
    long endMillis = node.wallMillis() + 60_000;
    long quorumMillis = endMillis - Rules.DEFAULT.lifeMillis() - Rules.DEFAULT.holdMillis();
    lie = List.of(new Quorums(blocks.firstKey(), quorumMillis, NEVER, quorumMillis));
    runFor(500);
    while (node.wallMillis() < endMillis + 10_000) {
      assertThat(blocksHere()).isOne();
      runFor(TICK_MILLIS);
    }
  }

  @Test
  void aWideLaneAsksSlowMembersNoMoreOftenThanQuickOnes() {
    hurries = false;
    lane.resize(sample.resized(320));
    int ofQuick = questionsInAMinute();
    roundTripMillis = 3_000;

    assertThat(questionsInAMinute()).isLessThanOrEqualTo(ofQuick);
  }

  @Test
  void membersThatAreShortOfCpuThemselvesAreNotHurried() {
    lane.resize(sample.resized(128));
    hurries = false;
    int unhurried = questionsInAMinute();
    hurries = true;
    node.self.queueing().observe(10);
    IntStream.range(0, 5).forEach(_ -> node.self.queueing().observe(4_000));
    assertThat(questionsInAMinute()).as("of prompt members").isGreaterThan(4 * unhurried);

    membersLagMillis = 2_500;
    assertThat(questionsInAMinute()).isLessThan(unhurried * 12 / 10);
  }

  @Test
  void aWideLaneDoesNotForgetBetweenTwoQuestionsThatItsMembersAreLateToo() {
    hurries = false;
    membersLagMillis = 9_000;
    node.self.queueing().probed(3_000);
    roundTripMillis = 3_000;
    lane.resize(sample.resized(320));
    runFor(5_000);
    for (int second = 0; second < 30; second++) {
      runFor(1_000);
      assertThat(node.self.spareTime().isLevelWithPeers(node.uptimeMillis)).isTrue();
    }
  }

  private int questionsInAMinute() {
    questions = 0;
    runFor(60_000);
    return questions;
  }

  private void blockAtThePeers(int count) {
    long quorumMillis = node.wallMillis() - 1_200_000;
    IntStream.range(0, count)
        .mapToObj(n -> Prefix.v4(n << 8, 24))
        .forEach(it -> blocks.put(it, new Quorums(it, quorumMillis, NEVER, quorumMillis)));
  }

  private int blocksHere() {
    return engine.states().blocks(null, Integer.MAX_VALUE, node.wallMillis()).blocks().size();
  }

  private long lagMillis() {
    return node.uptimeMillis - lane.currentMillis();
  }

  private void runFor(long millis) {
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      node.uptimeMillis += TICK_MILLIS;
      while (!underWay.isEmpty() && underWay.element().atMillis <= node.uptimeMillis) {
        Answer next = underWay.remove();
        lane.take(next.seat, next.changes, node.uptimeMillis, node.wallMillis());
      }
      engine.tick(node.wallMillis());
      if (laneSample.isLevelWith(node.uptimeMillis - membersLagMillis - 1_000)) {
        node.self.spareTime().noteLevelWithPeers(node.uptimeMillis);
      }
      laneSample.resize(hurries, false, false);
      lane.ask(this::ask, hurries, node.uptimeMillis, node.wallMillis());
    }
  }

  private void ask(int seat, Message message) {
    questions++;
    if (answers.test(seat) && message instanceof AskChanges ask) {
      Changes changes =
          lie != null && sample.seats().subList(0, 10).contains(seat)
              ? changes(ask, lie, false)
              : truth(ask);
      underWay.add(new Answer(node.uptimeMillis + roundTripMillis, seat, changes));
    }
  }

  private Changes truth(AskChanges ask) {
    Prefix after = ask.cursor().resumeAfter();
    List<Quorums> rows =
        (after == null ? blocks : blocks.tailMap(after, false))
            .entrySet().stream()
                .limit(ask.cursor().serial() == 0 ? ask.limit() : 0)
                .map(Map.Entry::getValue)
                .toList();
    return changes(ask, rows, rows.size() == ask.limit());
  }

  private Changes changes(AskChanges ask, List<Quorums> rows, boolean hasMore) {
    var next = new Cursor(1, 1, hasMore ? rows.getLast().prefix() : null);
    return new Changes(
        ask.request(), next, Quorums.encode(rows, node.wallMillis()), membersLagMillis, 0);
  }
}
