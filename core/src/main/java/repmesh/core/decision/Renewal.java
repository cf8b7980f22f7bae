package repmesh.core.decision;

import static repmesh.core.decision.Demand.ALL_QUIET;
import static repmesh.core.decision.Demand.NONE_QUIET;
import static repmesh.core.decision.TimerQueue.NOT_DUE;

/**
 * Which accusations one blocked prefix needs to hear. They can only move the end of its hold, and
 * for that it is enough to hear them before they expire.
 *
 * <pre>
 * all      a quorum under half a life old         quiet
 * quiet    that quorum is about to expire         newest: as many as made a quorum last time
 * newest   a quorum under half a life old         quiet
 * newest   5 s without one                        all
 * any      it is lifted, or clears contest it     all
 * </pre>
 *
 * <p>Busy prefixes that were blocked together, as when a mesh starts, would be renewed together for
 * good. So the first rest is cut short at a point drawn by lot. That asks only for the newest, and
 * if they make no quorum the rest goes on.
 */
final class Renewal {
  /** Time for reporters to tell all that they have held back, before the oldest of it expires. */
  private static final long AHEAD_MILLIS = 10_000;

  /** Time for a page of every reporter. */
  private static final long NEWEST_MILLIS = 5_000;

  /** Prefixes that were blocked together are renewed over this part of a life. */
  private static final int STAGGER_DIVISOR = 6;

  private static final int LOTS = 1 << 10;

  private final long lifeMillis;
  private final long restMillis;

  /** How much of the first rest is taken, out of {@link #LOTS}. */
  private final int firstShare;

  private boolean hasRested;
  private long quietUntilMillis = NONE_QUIET;

  private long quietSinceMillis;
  private long allAtMillis;

  /** Whether the others are in the middle of a rest, as a node finds them that has just started. */
  private boolean restsAnyway = true;

  private long confidenceSinceReview;

  /** {@code lot} is any number that differs between prefixes, and is the same at every node. */
  Renewal(long lifeMillis, int lot) {
    this.lifeMillis = lifeMillis;
    this.restMillis =
        lifeMillis
            - AHEAD_MILLIS
            - NEWEST_MILLIS
            - Math.floorMod(lot, lifeMillis / STAGGER_DIVISOR + 1);
    this.firstShare = Math.floorMod(lot, LOTS);
  }

  /** See {@link Demand#quietUntilMillis}. */
  long quietUntilMillis() {
    return quietUntilMillis;
  }

  /** An accusation was told. Says whether there may now be a whole new quorum. */
  boolean told(int confidence, long quorumConfidence) {
    confidenceSinceReview += confidence;
    return quietUntilMillis != ALL_QUIET && confidenceSinceReview >= quorumConfidence;
  }

  /** The prefix is not blocked, or is contested. */
  void wantAll() {
    quietUntilMillis = NONE_QUIET;
    restsAnyway = false;
  }

  /** The prefix is blocked. Returns when to review it again. */
  long review(Quorums held, long nowMillis) {
    long quorumMillis = held.attackMillis();
    long renewMillis = quorumMillis + restMillis;
    long firstMillis = held.sinceMillis() + (renewMillis - held.sinceMillis()) * firstShare / LOTS;
    boolean isWorthARest = quorumMillis >= nowMillis - lifeMillis / 2 || restsAnyway;
    restsAnyway = false;
    confidenceSinceReview = 0;
    if (quietUntilMillis != ALL_QUIET && isWorthARest && nowMillis < renewMillis) {
      quietUntilMillis = ALL_QUIET;
      quietSinceMillis = nowMillis;
      hasRested |= nowMillis >= firstMillis;
    }
    long wakeMillis = hasRested ? renewMillis : Math.min(firstMillis, renewMillis);
    if (quietUntilMillis == ALL_QUIET && nowMillis >= wakeMillis) {
      // The time in which as many accuse again. When the rest began, pages were still on their way,
      // and by the quorum of that moment each renewal would ask for more than the last.
      long spanMillis = Math.max(0, quietSinceMillis - quorumMillis);
      quietUntilMillis = nowMillis - spanMillis - spanMillis / 4;
      allAtMillis = wakeMillis + NEWEST_MILLIS;
      hasRested = true;
      restsAnyway = wakeMillis < renewMillis;
    }
    if (quietUntilMillis == ALL_QUIET) {
      return wakeMillis;
    }
    quietUntilMillis = nowMillis < allAtMillis ? quietUntilMillis : NONE_QUIET;
    return quietUntilMillis == NONE_QUIET ? NOT_DUE : allAtMillis;
  }
}
