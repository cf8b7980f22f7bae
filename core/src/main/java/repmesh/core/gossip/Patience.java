package repmesh.core.gossip;

import java.util.Arrays;
import repmesh.core.host.Timing;

/**
 * How long gossip waits for a peer. Its time runs by a tick in each round, so a node that was
 * paused or is short of CPU reads what has come before it gives anyone up.
 */
final class Patience {
  private static final long LEAST_MILLIS = 3 * Timing.TICK_MILLIS;
  private static final long MOST_ROUND_TRIP_MILLIS = Timing.PROMISE_MILLIS / 4;

  private long nowMillis;
  private long roundTripMillis;
  private long readingMillis;

  /**
   * @param roundTrips of the partners that this node drew. A minority of them cannot stretch it
   * @param readingMillis how long an answer may wait here to be read. A large one waits longer than
   *     the offers that the round trips time
   * @param ticks how many the round took, and so how much slower this time runs
   */
  void round(long[] roundTrips, long readingMillis, int ticks) {
    this.readingMillis = readingMillis / ticks;
    nowMillis += Timing.TICK_MILLIS;
    if (roundTrips.length > 0) {
      Arrays.sort(roundTrips);
      roundTripMillis =
          Math.min(roundTrips[(roundTrips.length - 1) / 2] / ticks, MOST_ROUND_TRIP_MILLIS);
    }
  }

  long nowMillis() {
    return nowMillis;
  }

  /** Whether one answer to a question of that time is overdue, so that others are asked too. */
  boolean isLate(long askedMillis) {
    return nowMillis - askedMillis > Timing.TICK_MILLIS + Math.max(roundTripMillis, readingMillis);
  }

  /** Enough for a question, its answer, and a second of each. */
  long timeoutMillis() {
    return LEAST_MILLIS + 2 * Math.max(roundTripMillis, readingMillis);
  }

  boolean hasTimedOut(long askedMillis) {
    return nowMillis - askedMillis >= timeoutMillis();
  }
}
