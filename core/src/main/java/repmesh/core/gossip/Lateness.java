package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.roster.Reporter;

/**
 * How old pages are when they are pushed here. If nearly all are old, this node is behind with its
 * own reading, and pulling them as well would only put it further behind.
 */
final class Lateness {
  private static final long USUAL_MILLIS = 100;
  private static final long BEHIND_MILLIS = 400;

  /** A log that is silent for this much longer than the others is not merely waiting to be read. */
  private static final long SILENCE_MILLIS = 3_000;

  /**
   * Beyond this a block would be late anyway, and the estimate may be from an outage that is over.
   */
  private static final long LONGEST_MILLIS = 6_000;

  private static final long LEAST_SAMPLE_MILLIS = 250;
  private static final int MOST_SAMPLES_PER_SECOND = 2_000;

  private final Int2LongMap nextSampleAtMillis = new Int2LongOpenHashMap();

  /** A source can send a page again and again, so each is timed once. */
  private final Int2LongMap lastTimed = new Int2LongOpenHashMap();

  /**
   * A liar can seal far more pages than an honest seat does, so each log has a say only so often.
   * In a large mesh honest pages are rarer.
   */
  private long sampleMillis = LEAST_SAMPLE_MILLIS;

  /** Tends to the age that one page in four is under, so liars' late pages cannot raise it. */
  private double lowAgeMillis;

  void resize(int seats) {
    sampleMillis = Math.max(LEAST_SAMPLE_MILLIS, 1_000L * seats / MOST_SAMPLES_PER_SECOND);
  }

  void pushed(int log, long number, long ageMillis, long uptimeMillis) {
    if (Reporter.isGuest(log)
        || uptimeMillis < nextSampleAtMillis.get(log)
        || number <= lastTimed.get(log)) {
      return;
    }
    nextSampleAtMillis.put(log, uptimeMillis + sampleMillis);
    lastTimed.put(log, number);
    double step = 0.25 + lowAgeMillis / 1_000;
    lowAgeMillis =
        Math.clamp(lowAgeMillis + (ageMillis > lowAgeMillis ? step : -3 * step), 0, LONGEST_MILLIS);
  }

  /** How much longer than usual a page that others have may still be on its way here. */
  long graceMillis() {
    return (long) Math.clamp(2 * (lowAgeMillis - USUAL_MILLIS), 0, 2 * BEHIND_MILLIS);
  }

  /** Whether the pages after a head of this age are probably here already, unread. */
  boolean explains(long headAgeMillis) {
    return lowAgeMillis > BEHIND_MILLIS
        && headAgeMillis < Math.min(2 * lowAgeMillis + SILENCE_MILLIS, LONGEST_MILLIS);
  }
}
