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
 */
final class Renewal {
  /** Time for reporters to tell all that they have held back, before the oldest of it expires. */
  private static final long AHEAD_MILLIS = 10_000;

  /** Time for a page of every reporter. */
  private static final long NEWEST_MILLIS = 5_000;

  /** Prefixes that were blocked together are renewed over this part of a life. */
  private static final int STAGGER_DIVISOR = 6;

  private final long lifeMillis;
  private final long restMillis;
  private long quietUntilMillis = NONE_QUIET;

  /** How old the quorum was when it was found: about the time in which as many accuse again. */
  private long spanMillis;

  private long allAtMillis;
  private boolean isReviewed;
  private long confidenceSinceReview;

  /** {@code lot} is any number that differs between prefixes, and is the same at every node. */
  Renewal(long lifeMillis, int lot) {
    this.lifeMillis = lifeMillis;
    this.restMillis =
        lifeMillis
            - AHEAD_MILLIS
            - NEWEST_MILLIS
            - Math.floorMod(lot, lifeMillis / STAGGER_DIVISOR + 1);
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
    isReviewed = true;
  }

  /** The prefix is blocked by a quorum of that time. Returns when to review it again. */
  long review(long quorumMillis, long nowMillis) {
    long renewMillis = quorumMillis + restMillis;
    // A node that has just started finds the others in the middle of their rest.
    boolean isWorthARest = quorumMillis >= nowMillis - lifeMillis / 2 || !isReviewed;
    isReviewed = true;
    confidenceSinceReview = 0;
    if (quietUntilMillis != ALL_QUIET && isWorthARest && nowMillis < renewMillis) {
      quietUntilMillis = ALL_QUIET;
      spanMillis = nowMillis - quorumMillis;
    } else if (quietUntilMillis == ALL_QUIET && nowMillis >= renewMillis) {
      quietUntilMillis = nowMillis - spanMillis - spanMillis / 4;
      allAtMillis = renewMillis + NEWEST_MILLIS;
    }
    if (quietUntilMillis == ALL_QUIET) {
      return renewMillis;
    }
    quietUntilMillis = nowMillis < allAtMillis ? quietUntilMillis : NONE_QUIET;
    return quietUntilMillis == NONE_QUIET ? NOT_DUE : allAtMillis;
  }
}
