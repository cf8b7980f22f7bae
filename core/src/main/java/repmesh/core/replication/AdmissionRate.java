package repmesh.core.replication;

import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;

/**
 * How fast a node resumes after its own posts have helped to overload the mesh. The debt of
 * deciding shows only seconds after the posts that cause it, so the rate falls at once and rises
 * slowly, as in TCP. It lapses once it has refused nothing for 10 s.
 */
final class AdmissionRate {
  private static final double DECREASE = 0.7;
  private static final double INCREASE_PER_SECOND = 1.1;
  private static final double MEAN_MILLIS = 2 * Timing.SPREAD_MILLIS;
  private static final long BURST_MILLIS = 500;

  /** Entries admitted, of which each fades over the time of the mean. */
  private double admitted;

  private long admittedAtMillis;
  private double resumedPerSecond;
  private long laggedMillis = Long.MIN_VALUE / 2;
  private long lapsesMillis;
  private long paidUntilMillis;

  void lagged(long uptimeMillis) {
    double perSecond = admittedLately(uptimeMillis) * 1_000 / MEAN_MILLIS;
    boolean isNew = uptimeMillis - laggedMillis > Timing.SPREAD_MILLIS;
    if (isNew && perSecond > Allowance.LEAST_QUOTA_PER_SECOND) {
      resumedPerSecond = DECREASE * perSecond;
      lapsesMillis = Long.MAX_VALUE;
    }
    if (uptimeMillis < lapsesMillis) {
      lapsesMillis = uptimeMillis + Timing.PROMISE_MILLIS;
    }
    laggedMillis = uptimeMillis;
  }

  boolean admits(int entries, long uptimeMillis) {
    if (uptimeMillis < lapsesMillis) {
      if (uptimeMillis < paidUntilMillis) {
        lapsesMillis = uptimeMillis + Timing.PROMISE_MILLIS;
        return false;
      }
      double perSecond =
          resumedPerSecond
              * StrictMath.pow(INCREASE_PER_SECOND, (uptimeMillis - laggedMillis) / 1_000.0);
      paidUntilMillis =
          Math.max(paidUntilMillis, uptimeMillis - BURST_MILLIS)
              + Math.round(entries * 1_000 / perSecond);
    }
    admitted = admittedLately(uptimeMillis) + entries;
    admittedAtMillis = uptimeMillis;
    return true;
  }

  private double admittedLately(long uptimeMillis) {
    return admitted * StrictMath.exp((admittedAtMillis - uptimeMillis) / MEAN_MILLIS);
  }
}
