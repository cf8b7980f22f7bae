package repmesh.core.gossip;

/**
 * How old pages are when they are pushed here. If nearly all are old, this node is behind with its
 * own reading, and pulling them as well would only put it further behind.
 */
final class Lateness {
  private static final long BEHIND_MILLIS = 400;

  /** A log that is silent for this much longer than the others is not merely waiting to be read. */
  private static final long SILENCE_MILLIS = 3_000;

  /**
   * Beyond this a block would be late anyway, and the estimate may be from an outage that is over.
   */
  private static final long LONGEST_MILLIS = 6_000;

  /** Tends to the age that one page in four is under, so liars' late pages cannot raise it. */
  private double lowAgeMillis;

  void pushed(long ageMillis) {
    double step = 0.25 + lowAgeMillis / 1_000;
    lowAgeMillis =
        Math.clamp(lowAgeMillis + (ageMillis > lowAgeMillis ? step : -3 * step), 0, LONGEST_MILLIS);
  }

  /** Whether the pages after a head of this age are probably here already, unread. */
  boolean explains(long headAgeMillis) {
    return lowAgeMillis > BEHIND_MILLIS
        && headAgeMillis < Math.min(2 * lowAgeMillis + SILENCE_MILLIS, LONGEST_MILLIS);
  }
}
