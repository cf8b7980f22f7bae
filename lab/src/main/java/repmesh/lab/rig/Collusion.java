package repmesh.lab.rig;

/**
 * What the colluders do besides the lies in the trace.
 *
 * @param floodPerSecond accusations by each, of prefixes that nobody names again
 * @param keepsWarm whether all of them repeat what one honest sensor accuses
 * @param relayDelayMillis how long they sit on others' pages
 */
public record Collusion(int floodPerSecond, boolean keepsWarm, long relayDelayMillis) {
  /** A delay that outlasts any run. */
  public static final long WITHHOLD_MILLIS = 86_400_000;

  public Collusion {
    if (floodPerSecond < 0 || relayDelayMillis < 0) {
      throw new IllegalArgumentException("--flood and --relay-delay cannot be negative");
    }
  }
}
