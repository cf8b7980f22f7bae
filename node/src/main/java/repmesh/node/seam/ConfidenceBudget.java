package repmesh.node.seam;

/**
 * Holds clients to what a real machine can decide. Verdicts are cheap, and blocks are not: seats
 * that each post so much confidence a second make up to five times as many blocks, at any size of
 * mesh. A node always has its share, and may take what it hears the others leave.
 */
final class ConfidenceBudget {
  /** In hundredths, as in an entry: 2,000 certain verdicts a second. */
  private static final long SHARE_PER_MILLI = 200;

  private static final long BURST_MILLIS = 5_000;

  private long ownLeft = SHARE_PER_MILLI * BURST_MILLIS;
  private long meshUsed;
  private long countedHeard;
  private long countedMillis;

  /**
   * @param heard the confidence of all the new pages that this node has heard, its own too
   */
  boolean admits(long confidence, long heard, int seats, long uptimeMillis) {
    long gained = SHARE_PER_MILLI * (uptimeMillis - countedMillis);
    long burst = SHARE_PER_MILLI * BURST_MILLIS;
    ownLeft = Math.min(ownLeft + gained, burst);
    meshUsed = Math.clamp(meshUsed + heard - countedHeard - seats * gained, 0, 2 * burst * seats);
    countedHeard = heard;
    countedMillis = uptimeMillis;
    return fitsOwnShare(confidence) || meshUsed + seats * confidence <= seats * burst;
  }

  /** For what it has just admitted, unless that was a retry, or was refused after all. */
  void charge(long confidence) {
    ownLeft -= fitsOwnShare(confidence) ? confidence : 0;
  }

  /** A request leaves as much as it takes, so smaller ones get in. */
  private boolean fitsOwnShare(long confidence) {
    return 2 * confidence <= ownLeft;
  }
}
