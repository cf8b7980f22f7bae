package repmesh.core.sync;

/**
 * Notices that this node is not being run. A node that is cut off has little to do, so its ticks
 * come on time. One that is paused or short of CPU hears as little, but the fault is its own.
 */
final class Starvation {
  /** A tick is due every 50 ms, and may wait for one turn of other work. */
  private static final long ON_TIME_MILLIS = 80;

  private static final long MOST_LATE_MILLIS = 1_000;

  private long tickedMillis;

  /** What late ticks have added up to, less what prompt ones have made good. */
  private long lateMillis;

  private long starvedMillis = Long.MIN_VALUE;

  Starvation(long uptimeMillis) {
    tickedMillis = uptimeMillis;
  }

  void tick(long uptimeMillis) {
    starvedMillis = lastMillis(uptimeMillis);
    lateMillis = Math.clamp(lateMillisAt(uptimeMillis), 0, MOST_LATE_MILLIS);
    tickedMillis = uptimeMillis;
  }

  /** The latest uptime at which the node was starved. It knows of a pause before its next tick. */
  long lastMillis(long uptimeMillis) {
    return lateMillisAt(uptimeMillis) > MOST_LATE_MILLIS ? uptimeMillis : starvedMillis;
  }

  private long lateMillisAt(long uptimeMillis) {
    return lateMillis + uptimeMillis - tickedMillis - ON_TIME_MILLIS;
  }
}
