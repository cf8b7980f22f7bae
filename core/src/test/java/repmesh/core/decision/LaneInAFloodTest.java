package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/**
 * A node with no evidence reads 32 members of a mesh of 3,000, while 400,000 prefixes cross in a
 * minute. Each member hears of them somewhat late, and a few say that nothing is new.
 */
class LaneInAFloodTest {
  private static final Roster ROSTER = TestNode.roster(3_000);
  private static final int CROSSING_PER_TICK = 333;
  private static final int LIARS = 4;
  private static final int VIEWS = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestNode node = new TestNode(Rules.DEFAULT, ROSTER, 0, 1);
  private final DecisionLane lane = node.engine.lane();
  private final List<DecisionTable> tables = new ArrayList<>();
  private final PriorityQueue<Answer> underWay =
      new PriorityQueue<>(Comparator.comparingLong(Answer::dueMillis));

  private record Answer(int seat, Changes changes, long dueMillis) {}

  @ParameterizedTest
  @CsvSource({"12, 600", "30, 300"})
  void itStaysWithinFiveSecondsOfItsMembers(int mostTicksLate, int slowestMillis) {
    assertThat(worstLagMillis(mostTicksLate, slowestMillis, 200)).isLessThan(5_000);
  }

  /** At 8 s it would say that it is stale. */
  @Test
  void itStaysFreshIfAnswersTakeUpToASecond() {
    assertThat(worstLagMillis(12, 1_000, 600)).isLessThan(8_000);
  }

  /** Which members are slow with their first answers decides whether any is made to wait. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itKeepsUpAsTheFloodBeginsWhicheverAnswersAreSlow(int draws) {
    random.nextBytes(new byte[Long.BYTES * draws]);
    assertThat(worstLagMillis(12, 1_000, 140)).isLessThan(5_000);
  }

  private long worstLagMillis(int mostTicksLate, int slowestMillis, int ticks) {
    lane.restart(Sample.draw(ROSTER, 0, 32, random));
    for (int view = 0; view < VIEWS; view++) {
      tables.add(new DecisionTable(new HoldTimes(Rules.DEFAULT), new Salt(view), (_, _, _) -> {}));
    }
    long worstMillis = 0;
    for (int tick = 0; tick < ticks && worstMillis < 8_000; tick++) {
      node.nowMillis += TestNode.TICK_MILLIS;
      for (int view = 0; view < VIEWS; view++) {
        cross(tables.get(view), tick - view * mostTicksLate / (VIEWS - 1));
      }
      while (!underWay.isEmpty() && underWay.element().dueMillis() <= node.nowMillis) {
        Answer answer = underWay.remove();
        lane.take(answer.seat(), answer.changes(), node.uptimeMillis(), node.nowMillis);
      }
      lane.ask(
          (seat, ask) -> answer(seat, ask, slowestMillis),
          true,
          node.uptimeMillis(),
          node.nowMillis);
      worstMillis = Math.max(worstMillis, node.uptimeMillis() - Math.max(0, lane.currentMillis()));
    }
    return worstMillis;
  }

  private void cross(DecisionTable table, int tick) {
    long atMillis = START_MILLIS + tick * TestNode.TICK_MILLIS;
    for (int n = Math.max(0, tick * CROSSING_PER_TICK); n < (tick + 1) * CROSSING_PER_TICK; n++) {
      table.merge(
          new Quorums(Prefix.v4((n * 0x9E3779B1) << 8, 24), atMillis, NEVER, NEVER),
          node.nowMillis);
    }
  }

  private void answer(int seat, Message message, int slowestMillis) {
    var ask = (AskChanges) message;
    int place = lane.members().seats().indexOf(seat);
    DecisionTable table = tables.get(place % VIEWS);
    DecisionTable.Batch batch =
        place < LIARS
            ? new DecisionTable.Batch(List.of(), null)
            : table.changedAfter(
                ask.cursor().serial(), ask.cursor().resumeAfter(), DecisionLane.limitOf(ask));
    var changes =
        new Changes(
            ask.request(),
            new Cursor(1, table.serial(), batch.resumeAfter()),
            Quorums.encode(batch.rows(), node.nowMillis),
            0,
            0);
    underWay.add(new Answer(seat, changes, node.nowMillis + random.nextInt(slowestMillis)));
  }
}
