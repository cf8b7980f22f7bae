package repmesh.node.enforce.device;

/** A bouncer polls at even gaps. Another at a different pace splits some of them. */
final class PollRhythm {
  private long polledMillis = -1;
  private long lastGapMillis;
  private long gapBeforeMillis;
  private long unevenUntilMillis = Long.MIN_VALUE;

  /** Notes a poll, and tells whether no gap has been split for two rounds of the slowest. */
  boolean staysEven(boolean startup, long nowMillis) {
    long gapMillis = startup || polledMillis < 0 ? 0 : nowMillis - polledMillis;
    if (!startup && gapMillis < 0.55 * Math.max(lastGapMillis, gapBeforeMillis)) {
      unevenUntilMillis = nowMillis + 2 * Bouncers.SILENCE_MILLIS;
    }
    polledMillis = nowMillis;
    gapBeforeMillis = startup ? 0 : lastGapMillis;
    lastGapMillis = gapMillis;
    return nowMillis >= unevenUntilMillis;
  }
}
