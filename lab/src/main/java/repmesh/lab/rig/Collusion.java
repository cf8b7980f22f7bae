package repmesh.lab.rig;

/**
 * What the colluders do besides the lies in the trace.
 *
 * @param floodPerSecond accusations by each, of prefixes that nobody names again
 * @param keepsWarm whether all of them repeat what one honest sensor accuses
 * @param relayDelayMillis how long they sit on others' pages
 * @param droppingPercent the share of the real node's relays, whoever they are, that pass on no
 *     receipt or poll
 */
public record Collusion(
    int floodPerSecond, boolean keepsWarm, long relayDelayMillis, int droppingPercent) {
  /** A delay that outlasts any run. */
  public static final long WITHHOLD_MILLIS = 86_400_000;

  public Collusion {
    if (floodPerSecond < 0 || relayDelayMillis < 0) {
      throw new IllegalArgumentException("--flood and --relay-delay cannot be negative");
    }
    if (droppingPercent < 0 || droppingPercent > 100) {
      throw new IllegalArgumentException("--drop-receipts is a percentage, from 0 to 100");
    }
  }
}
