package repmesh.core.trust;

import java.util.BitSet;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Backlog.Confirmation;
import repmesh.core.trust.Transcripts.Transcript;

/**
 * Learns from confirmations too sparse to make a quorum on any one prefix. Each goes into its own
 * confirmer's opinion of the reporters, and a reporter is charged with what is left when the
 * harshest opinions, as many as there can be liars, are thrown away.
 *
 * <p>Opinions depend a little on the order of hearing, so they cannot be written off alike at every
 * node. Instead, a mistake that more seats share than can be liars is held against none of them. It
 * goes into an opinion of the fleet, which only raises the alert.
 */
final class Opinions {
  /** Work is counted in opinions looked at. */
  private static final int WORK_PER_TICK = 320_000;

  /** About 2 ms. */
  private static final int WORK_PER_STEP = 20_000;

  private static final int WORK_PER_HEARING = 50;
  private static final int GLANCES_PER_WORK = 8;
  private static final long SWEEP_MILLIS = 30_000;

  private final Docket docket;
  private final Transcripts transcripts;
  private final Graph graph = new Graph();
  private final Backlog backlog = new Backlog();
  private final Finds finds;
  private final BitSet seated = new BitSet();

  /** The row after the roster's last holds the opinions of the fleet. */
  private int fleet;

  private Stakes stakes = Stakes.of(0);
  private long sweptMillis;
  private long work;

  Opinions(Salt salt, Docket docket, Evidence evidence) {
    this.finds = new Finds(docket);
    this.docket = docket;
    this.transcripts = new Transcripts(evidence, salt);
  }

  /**
   * The trim follows the roster at once, so the opinions of a seat that has left it must go at once
   * too, and not when a tick comes round to them.
   */
  void admit(Roster roster) {
    int rows = roster.rows().size();
    if (rows != fleet) {
      graph.forget(fleet);
      finds.forget(fleet);
      fleet = rows;
    }
    graph.resize(rows + 1);
    transcripts.resize(rows);
    backlog.resize(rows);
    finds.resize(rows + 1);
    seated.clear();
    roster.seats().forEach(reporter -> seated.set(reporter.seat()));
    for (int seat = seated.nextClearBit(0); seat < rows; seat = seated.nextClearBit(seat + 1)) {
      graph.reweigh(seat, 0);
    }
    Stakes next = Stakes.of(roster.liarsAtMost());
    if (next.findsPerError() != stakes.findsPerError()) {
      // Finds are pieces of errors, and would be counted at the wrong size. Their charges stay.
      graph.clear();
      finds.clear();
    }
    stakes = next;
  }

  /** Takes a confirmation that is no repeat. */
  void confirmed(int seat, Prefix prefix, boolean attack, long stampMillis, long nowMillis) {
    backlog.add(seat, prefix, attack, stampMillis, nowMillis);
  }

  /** A tick in which nothing may be heard. */
  void adjourn(long nowMillis) {
    sweep(nowMillis);
    backlog.keepLatest();
  }

  void caughtUp(long nowMillis) {
    backlog.caughtUp(nowMillis);
    transcripts.forget();
  }

  boolean isReplaying() {
    return backlog.hasOld();
  }

  boolean hasDueAt(long millis) {
    return backlog.hasDueAt(millis);
  }

  void tick(Say say, long nowMillis) {
    sweep(nowMillis);
    work = 0;
    for (int seat = 0; seat < graph.rows() && work < WORK_PER_TICK; seat++) {
      work += graph.reweigh(seat, say.of(seat));
    }
  }

  /** Hears a few confirmations, and tells whether this tick has room for more that may be due. */
  boolean step(Say say, long nowMillis) {
    long untilWork = Math.min(WORK_PER_TICK, work + WORK_PER_STEP);
    backlog.drain(
        nowMillis,
        confirmation -> {
          hear(confirmation, say, nowMillis);
          return work < untilWork;
        });
    return work >= untilWork && work < WORK_PER_TICK;
  }

  /** In {@link Debt#ERROR}s. */
  long errors(int seat, Say say) {
    return graph.trimmedFinds(seat, say.liarsAtMost()) / stakes.findsPerError();
  }

  /** In {@link Debt#ERROR}s. */
  long sharedErrors(Say say) {
    return errors(fleet, say);
  }

  /** Holds one confirmation against the verdicts that came before it, each claim once. */
  private void hear(Confirmation confirmation, Say say, long nowMillis) {
    work += WORK_PER_HEARING;
    int minute = Minutes.of(Math.min(confirmation.stampMillis(), nowMillis));
    // A confirmer that does not count would use up the finds of those that do.
    if (seated.get(confirmation.seat()) && minute >= Minutes.firstOpen(nowMillis)) {
      long workBefore = transcripts.work();
      Transcript transcript = transcripts.of(confirmation.prefix(), nowMillis);
      work += transcripts.work() - workBefore;
      if (confirmation.attack()) {
        credit(confirmation, transcript.attacks(), say, minute);
        blame(confirmation, transcript.clears(), say, minute, nowMillis);
      } else {
        blame(confirmation, transcript.attacks(), say, minute, nowMillis);
        credit(confirmation, transcript.clears(), say, minute);
      }
    }
  }

  private void credit(Confirmation by, Roll agreeing, Say say, int minute) {
    long[] seats = agreeing.seatsUpTo(by.stampMillis());
    work += agreeing.size() / GLANCES_PER_WORK;
    work += graph.credit(by.seat(), seats, stakes.mostFinds(), minute);
    if (areTooManyToBeLiars(seats, say)) {
      char before = graph.opinionsOf(by.seat())[fleet];
      graph.set(by.seat(), fleet, Opinion.afterRight(before, stakes.mostFinds(), minute));
    }
  }

  private boolean areTooManyToBeLiars(long[] seats, Say say) {
    BitSet counting = BitSet.valueOf(seats);
    counting.and(seated);
    return counting.cardinality() > SharedDebt.mostDebtors(say.liarsAtMost());
  }

  private void blame(Confirmation by, Roll opposed, Say say, int minute, long nowMillis) {
    if (opposed.size() == 0) {
      return;
    }
    work += opposed.size();
    // Verdicts that a quorum bore out were not wrong: the prefix has changed since.
    long borneOutMillis =
        Confirmers.quorumMillis(docket.confirmers(by.prefix()), !by.attack(), say);
    long[] seats = opposed.seatsBetween(borneOutMillis, by.stampMillis() + Outcomes.SLACK_MILLIS);
    char[] opinions = graph.opinionsOf(by.seat());
    finds.open(by.prefix());
    if (areTooManyToBeLiars(seats, say)) {
      blame(by.seat(), fleet, opinions[fleet], minute);
    } else {
      for (int word = 0; word < seats.length; word++) {
        for (long left = seats[word]; left != 0; left &= left - 1) {
          int seat = word * Long.SIZE + Long.numberOfTrailingZeros(left);
          if (seat != by.seat()) {
            blame(by.seat(), seat, opinions[seat], minute);
          }
        }
      }
    }
    finds.close(Minutes.of(nowMillis));
  }

  private void blame(int confirmer, int seat, char before, int minute) {
    boolean isFind =
        finds.count(seat) < stakes.findsPerError() && Opinion.finds(before) < stakes.mostFinds();
    if (isFind) {
      finds.add(seat);
    }
    char after = Opinion.afterWrong(before, isFind, stakes.mostFinds(), minute);
    if (after != before) {
      graph.set(confirmer, seat, after);
    }
  }

  /** Each confirmer's turn comes at the same mesh time on every node, so their graphs agree. */
  private void sweep(long nowMillis) {
    int minute = Minutes.of(nowMillis);
    finds.sweep(minute);
    if (Math.abs(nowMillis - sweptMillis) > 2 * Minutes.MILLIS) {
      graph.clear();
    } else {
      int rows = graph.rows();
      long last = nowMillis * rows / SWEEP_MILLIS;
      for (long turn = sweptMillis * rows / SWEEP_MILLIS + 1; turn <= last; turn++) {
        graph.sweep((int) (turn % rows), minute);
      }
    }
    sweptMillis = nowMillis;
  }
}
