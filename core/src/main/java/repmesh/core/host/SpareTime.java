package repmesh.core.host;

/**
 * Tells whether this node has time for work that can wait. A node that is cut off has little to do,
 * so its ticks come on time. One that is short of CPU has late ticks, and rests after each.
 */
public final class SpareTime {
  /** Three times their period. */
  private static final long LATE_TICK_MILLIS = 150;

  private static final long LONGEST_REST_MILLIS = 300;

  private long tickedMillis = Long.MAX_VALUE;
  private long restUntilMillis;

  /** Returns by how much the tick is late, or 0. */
  public long tick(long uptimeMillis) {
    long gapMillis = uptimeMillis - tickedMillis;
    tickedMillis = uptimeMillis;
    if (gapMillis > LATE_TICK_MILLIS) {
      restUntilMillis = uptimeMillis + Math.min(gapMillis, LONGEST_REST_MILLIS);
    }
    return Math.max(0, gapMillis - LATE_TICK_MILLIS);
  }

  public boolean hasAny(long uptimeMillis) {
    return uptimeMillis >= restUntilMillis;
  }
}
