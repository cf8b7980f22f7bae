package repmesh.core.host;

/**
 * How long messages wait in queues just now, judged by how much longer than at its best this node's
 * drafts take to be held. Timeouts and the pace stretch with it. If they did not, a busy mesh would
 * take slowness for failure, send more, and get slower.
 */
public final class Queueing {
  /** Longer than this is an outage, and says nothing more about load. */
  private static final long LONGEST_MILLIS = 500;

  private double usualMillis;
  private double bestMillis = LONGEST_MILLIS;

  /** A draft took this long to reach a majority. */
  public void observe(long roundMillis) {
    double sample = (double) Math.min(roundMillis, LONGEST_MILLIS);
    usualMillis += (sample - usualMillis) / 8;
    // The best creeps up, so that a route that has become longer is not taken for load for ever.
    bestMillis = Math.min(sample, bestMillis + 0.01);
  }

  public long millis() {
    return (long) Math.max(0, usualMillis - bestMillis);
  }
}
