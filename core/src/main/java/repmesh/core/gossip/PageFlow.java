package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/** Tells whether pages still come. Liars can carry heartbeats across a cut, and nothing else. */
final class PageFlow {
  /** As long as promise 4 allows, so that a node which is merely slow stays fresh. */
  private static final long MOST_LATE_MILLIS = 25_000;

  private final HeardLogs logs;
  private final Every reviews = new Every(Timing.SPREAD_MILLIS);

  /** The gaps before then are the node's own: it was away, or skipped ahead. */
  private long missedUntilMillis = NEVER;

  private long flowedMillis = NEVER;

  PageFlow(HeardLogs logs) {
    this.logs = logs;
  }

  boolean isFlowing(long nowMillis) {
    return nowMillis - flowedMillis < MOST_LATE_MILLIS;
  }

  void tick(Roster inForce, long nowMillis) {
    if (flowedMillis == NEVER) {
      flowedMillis = nowMillis;
    }
    if (logs.skipsAhead()) {
      missedUntilMillis = nowMillis;
    }
    if (!reviews.isDue(nowMillis) && isFlowing(nowMillis + Timing.PROMISE_MILLIS)) {
      return;
    }
    int wide = Quorums.wide(inForce);
    long heardMillis =
        Quorums.reachedBy(
            wide, inForce, seat -> logs.index().millis(seat, HeardIndex.Stamp.NEWEST));
    if (nowMillis - heardMillis > Timing.PROMISE_MILLIS) {
      missedUntilMillis = nowMillis;
    }
    long sinceMillis = Math.max(missedUntilMillis, nowMillis - 2 * MOST_LATE_MILLIS);
    long completeMillis =
        Quorums.reachedBy(
            wide,
            inForce,
            seat ->
                Math.max(logs.heardUntilMillis(seat), logs.completeUntilMillis(seat, sinceMillis)));
    flowedMillis = Math.max(flowedMillis, completeMillis);
  }
}
