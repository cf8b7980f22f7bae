package repmesh.core.replication;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.PageHeader;

/**
 * Slows this node's clients while it, or the mesh, cannot keep up. The allowance admits far more
 * than a node can follow if every seat uses it, so only the seats can relieve an overloaded mesh.
 *
 * <p>A sensor's usual rate is admitted if the evidence has room. Beyond that, once answers have
 * been slow, only as many entries may wait as are stored in the target time. By Little's law that
 * is then their wait.
 */
final class Backpressure {
  /** Besides the wait for the next page. */
  private static final long TARGET_MILLIS = Post.TIMEOUT_MILLIS / 5;

  private final BooleanSupplier isLagging;
  private final IntPredicate evidenceAdmits;
  private final AdmissionRate rate = new AdmissionRate();
  private long paidUntilMillis;
  private long limitedUntilMillis;

  /** Entries stored, of which each fades over the target time. */
  private double stored;

  private long storedAtMillis;
  private long storedInAll;

  /**
   * @param isLagging whether reading or deciding is late, which acknowledgements do not show
   * @param evidenceAdmits takes room for so many entries in the mesh's memory, if there is any
   */
  Backpressure(BooleanSupplier isLagging, IntPredicate evidenceAdmits) {
    this.evidenceAdmits = evidenceAdmits;
    this.isLagging = isLagging;
  }

  void stored(long entriesInAll, long uptimeMillis) {
    if (entriesInAll > storedInAll) {
      stored = storedLately(uptimeMillis) + (double) (entriesInAll - storedInAll);
      storedInAll = entriesInAll;
      storedAtMillis = uptimeMillis;
    }
  }

  /**
   * @param waiting the entries that are admitted and not answered
   * @param waitedMillis for how long the oldest of those has been
   */
  boolean admits(int entries, int waiting, long waitedMillis, long gapMillis, long uptimeMillis) {
    boolean lags = isLagging.getAsBoolean();
    if (lags) {
      rate.lagged(uptimeMillis);
    }
    if (lags || waitedMillis > gapMillis + TARGET_MILLIS / 2) {
      limitedUntilMillis = uptimeMillis + Timing.PROMISE_MILLIS;
    }
    double window = storedLately(uptimeMillis) * (gapMillis + TARGET_MILLIS) / TARGET_MILLIS;
    boolean hasRoom = uptimeMillis >= limitedUntilMillis || (!lags && waiting <= window);
    return (isUsual(entries, uptimeMillis) || (hasRoom && rate.admits(entries, uptimeMillis)))
        && evidenceAdmits.test(entries);
  }

  /**
   * A token bucket of one page. A request leaves as much as it takes, so smaller ones get in. One
   * of over half a page cannot, and takes the bucket only once that is full.
   */
  private boolean isUsual(int entries, long uptimeMillis) {
    long untilMillis = Math.max(paidUntilMillis, uptimeMillis) + millisFor(entries);
    boolean fits =
        untilMillis <= uptimeMillis + millisFor(PageHeader.MAX_ENTRIES - entries)
            || paidUntilMillis <= uptimeMillis;
    if (fits) {
      paidUntilMillis = untilMillis;
    }
    return fits;
  }

  private double storedLately(long uptimeMillis) {
    return stored * StrictMath.exp((double) (storedAtMillis - uptimeMillis) / TARGET_MILLIS);
  }

  private static long millisFor(int entries) {
    return (long) (entries * 1_000 / Allowance.LEAST_QUOTA_PER_SECOND);
  }
}
