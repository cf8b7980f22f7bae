package repmesh.core.credibility;

/**
 * A token bucket of work, which is counted in claims looked at so that a seed replays. What one job
 * overspends, later ones wait for.
 */
final class WorkBudget {
  /** About 2 ms. */
  static final int PER_STEP = 20_000;

  /** So many elements of an array are passed over at the cost of one claim. */
  static final int GLANCES_PER_WORK = 8;

  private static final long BURST_MILLIS = 1_000;

  private final long perMilli;
  private long tokens;
  private long filledMillis;

  WorkBudget(long perMilli) {
    this.perMilli = perMilli;
  }

  /** How much the step that begins now may do. */
  long forStep(long nowMillis) {
    long gained = Math.clamp(nowMillis - filledMillis, 0, BURST_MILLIS) * perMilli;
    tokens = Math.min(tokens + gained, BURST_MILLIS * perMilli);
    filledMillis = nowMillis;
    return Math.min(tokens, PER_STEP);
  }

  void spend(long work) {
    tokens -= work;
  }
}
