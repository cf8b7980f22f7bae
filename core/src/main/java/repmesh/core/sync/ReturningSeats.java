package repmesh.core.sync;

import repmesh.core.host.Every;

/**
 * Notices when more seats come back into touch than can be liars. They may have been on the far
 * side of a cut, and hold blocks that a catch-up without them could not attest, and whose news is
 * gone. Shares are of a sample.
 */
final class ReturningSeats {
  private static final double LIARS_SHARE = 0.2;

  /** An absence that outlasts the news covers one whole period. */
  private static final long PERIOD_MILLIS = 240_000;

  private final Every period = new Every(PERIOD_MILLIS);
  private double mostInPeriod = 1;
  private double accountedFor = 1;
  private boolean haveReturned;

  /** The node has compared its blocks with that share of the seats. */
  void compared(double share) {
    accountedFor = share;
    haveReturned = false;
  }

  void inTouch(double share, long uptimeMillis) {
    if (period.isDue(uptimeMillis)) {
      accountedFor = Math.min(accountedFor, mostInPeriod);
      mostInPeriod = 0;
    }
    mostInPeriod = Math.max(mostInPeriod, share);
    haveReturned |= share - accountedFor > LIARS_SHARE;
  }

  boolean haveReturned() {
    return haveReturned;
  }
}
