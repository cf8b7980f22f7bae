package repmesh.core.untold;

/**
 * The excerpts that a holder may pass on as soon as it would in a mesh at ease. A slow mesh
 * stretches its waits, since more work could sink it. These are too few for that.
 */
final class EarlyTurns {
  /** With these the witnesses cover the last seconds of 40% of the logs. */
  private static final int BURST = 8;

  /** For the whole mesh. A late one has sunk under some hundreds. */
  private static final int PER_SECOND = 20;

  private long gapMillis;
  private long paidUntilMillis;
  private boolean hasTime;

  /** {@code hasTime} is false while this node is short of CPU itself. */
  void set(int seats, boolean hasTime) {
    this.gapMillis = 1_000L * seats / PER_SECOND;
    this.hasTime = hasTime;
  }

  boolean hasTime() {
    return hasTime;
  }

  boolean take(long nowMillis) {
    long nextMillis = Math.max(paidUntilMillis, nowMillis) + gapMillis;
    boolean hasOne = nextMillis - nowMillis <= BURST * gapMillis;
    paidUntilMillis = hasOne ? nextMillis : paidUntilMillis;
    return hasOne;
  }
}
