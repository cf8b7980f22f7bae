package repmesh.sensor.detect;

/** A token bucket. */
final class RateLimit {
  private final int perSecond;
  private final int burst;
  private double tokens;
  private long filledMillis;

  RateLimit(int perSecond, int burst) {
    this.perSecond = perSecond;
    this.burst = burst;
    tokens = burst;
  }

  boolean take(long nowMillis) {
    tokens = Math.min(burst, tokens + Math.max(0, nowMillis - filledMillis) / 1000.0 * perSecond);
    filledMillis = nowMillis;
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
