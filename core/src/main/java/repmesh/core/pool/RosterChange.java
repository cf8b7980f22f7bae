package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Settles what was decided while nodes went by different rosters. A quorum of the old roster may be
 * none in the new, so a node that was a moment later cannot check it.
 *
 * <p>If more nodes hold it than can be liars, the rest take it from their samples. Otherwise it can
 * never spread. So each holder asks its own sample, and withdraws the quorum if most deny it.
 */
final class RosterChange {
  /** How long before a change a quorum may have been found, and not yet have reached everyone. */
  private static final long BEFORE_MILLIS = 30_000;

  /** How long after it such a quorum may still be spreading. */
  private static final long AFTER_MILLIS = 60_000;

  /** Time for a call, and for those who hear it to ask their samples. */
  private static final long SPREAD_MILLIS = 4_000;

  private final Docket docket;
  private final Scales scales;
  private final Tally tally;
  private final ArrayDeque<Question> waiting = new ArrayDeque<>();
  private final List<Case> asked = new ArrayList<>();
  private long changedMillis = Long.MIN_VALUE / 2;

  private record Question(Case open, long dueMillis) {}

  RosterChange(Docket docket, Scales scales, Tally tally) {
    this.docket = docket;
    this.scales = scales;
    this.tally = tally;
  }

  /** A node that learns late of seats that have joined has been wrong ever since they did. */
  void note(Roster before, Roster after, long nowMillis) {
    if (keysOf(before).equals(keysOf(after))) {
      return;
    }
    var known = new BitSet();
    before.seats().forEach(seat -> known.set(seat.seat()));
    long dueMillis =
        after.seats().stream()
            .filter(seat -> !known.get(seat.seat()))
            .mapToLong(Reporter::countsFromMillis)
            .reduce(nowMillis, Math::min);
    changedMillis = nowMillis;
    docket
        .all()
        .filter(open -> open.hasQuorum() && open.ledSinceMillis >= dueMillis - BEFORE_MILLIS)
        .forEach(open -> {
          doubt(open, nowMillis);
          docket.hasten(open, nowMillis);
        });
  }

  boolean isUnderWay(long nowMillis) {
    return nowMillis < changedMillis + AFTER_MILLIS;
  }

  /** Nobody need be asked about a quorum that reaches the floor of the roster in force. */
  void review(Case open, Dossier dossier, long nowMillis) {
    if (open.noteLeader(nowMillis) && isUnderWay(nowMillis)) {
      doubt(open, nowMillis);
    }
    if (open.mayBeWithdrawn && open.hasQuorum()) {
      Stance leader = open.leader();
      long quorumMillis =
          tally.quorumMillis(
              dossier, leader, scales.current(), scales.seats().floor(), NEVER, nowMillis);
      open.mayBeWithdrawn = !leader.wins(quorumMillis, open.quorumMillis(leader.rival()));
    }
  }

  boolean hasQuestions(long nowMillis) {
    while (!waiting.isEmpty() && !isInDoubt(waiting.getFirst().open)) {
      waiting.removeFirst().open.mayBeWithdrawn = false;
    }
    return !waiting.isEmpty() && waiting.getFirst().dueMillis <= nowMillis;
  }

  /** Each stays in doubt until {@link #conclude} has been given enough answers. */
  Case takeQuestion(long nowMillis) {
    Case open = waiting.removeFirst().open;
    waiting.add(new Question(open, nowMillis + SPREAD_MILLIS));
    if (nowMillis >= open.ledSinceMillis + SPREAD_MILLIS) {
      asked.add(open);
    }
    return open;
  }

  /**
   * Takes all that a sample has answered to the last questions, a list of rows from each member.
   */
  void conclude(List<List<Row>> answers, int sampleSize, int liarsAtMost) {
    for (Case open : asked) {
      if (2 * answers.size() > sampleSize && isInDoubt(open)) {
        conclude(open, answers, sampleSize, liarsAtMost);
      }
    }
    asked.clear();
  }

  /** Whether the stance that leads in the question would not, with the answer's time for it. */
  static boolean denies(Row answer, Row question) {
    Stance leader = question.leader();
    return !leader.wins(answer.quorumMillis(leader), question.quorumMillis(leader.rival()));
  }

  private void conclude(Case open, List<List<Row>> answers, int sampleSize, int liarsAtMost) {
    Row own = Row.of(open);
    List<Row> rows =
        answers.stream()
            .flatMap(
                answer -> answer.stream().filter(row -> row.prefix().equals(open.prefix)).limit(1))
            .toList();
    long denials = rows.stream().filter(row -> denies(row, own)).count();
    if (denials <= liarsAtMost) {
      open.mayBeWithdrawn = false;
    } else if (2 * denials > sampleSize) {
      var times = new LongArrayList();
      rows.forEach(row -> times.add(row.quorumMillis(own.leader())));
      open.lower(own.leader(), Hearing.highestBut(liarsAtMost, times));
      docket.hasten(open, 0);
    }
  }

  void doubt(Case open, long nowMillis) {
    if (!open.mayBeWithdrawn) {
      open.mayBeWithdrawn = true;
      waiting.add(new Question(open, nowMillis + SPREAD_MILLIS));
    }
  }

  private static List<Integer> keysOf(Roster roster) {
    return roster.seats().stream().map(Reporter::number).toList();
  }

  private static boolean isInDoubt(Case open) {
    return open.mayBeWithdrawn && open.hasQuorum();
  }
}
