package repmesh.core.untold;

/**
 * The excerpts that a holder may pass on as soon as it would in a mesh at ease. A slow mesh
 * stretches its waits, since more work could sink it. These are too few for that.
 */
final class EarlyTurns {
  /** With these the witnesses of 3,000 seats cover the last seconds of 40% of the logs. */
  private static final int LEAST_BURST = 8;

  /**
   * The same for the whole mesh, since every node pays for each. A smaller mesh needs its share:
   * its seats seal pages more often, and fewer holders pass them on.
   */
  private static final int MESH_BURST = 3_000 * LEAST_BURST;

  /** For the whole mesh. A late one has sunk under some hundreds. */
  private static final int PER_SECOND = 20;

  private long burst;
  private long gapMillis;
  private long paidUntilMillis;
  private boolean hasTime;

  /**
   * @param hasTime false while this node is starved
   * @param hasSpareTime false while it is short of CPU at all
   */
  void set(int seats, boolean hasTime, boolean hasSpareTime) {
    this.burst = hasSpareTime ? Math.max(LEAST_BURST, MESH_BURST / seats) : LEAST_BURST;
    this.gapMillis = 1_000L * seats / PER_SECOND;
    this.hasTime = hasTime;
  }

  boolean hasTime() {
    return hasTime;
  }

  boolean take(long nowMillis) {
    long nextMillis = Math.max(paidUntilMillis, nowMillis) + gapMillis;
    boolean hasOne = nextMillis - nowMillis <= burst * gapMillis;
    paidUntilMillis = hasOne ? nextMillis : paidUntilMillis;
    return hasOne;
  }
}
