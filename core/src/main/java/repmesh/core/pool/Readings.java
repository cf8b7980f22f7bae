package repmesh.core.pool;

import java.util.Arrays;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;

/** How often a seat's mere word may have a dossier read. The seats share a thousand a second. */
final class Readings {
  /** How far ahead of its share a seat may get. */
  private static final long BURST_MILLIS = 60_000;

  private final Scales scales;
  private long[] paidUntilMillis = {};

  Readings(Scales scales) {
    this.scales = scales;
  }

  /** Takes one from the reporter's share, if it has any left. A guest uses its sponsor's. */
  boolean grant(int reporter, long nowMillis) {
    int payer =
        Reporter.isGuest(reporter)
            ? (reporter - Reporter.FIRST_GUEST) / Reporter.GUESTS_PER_SEAT
            : reporter;
    if (payer >= paidUntilMillis.length) {
      paidUntilMillis = Arrays.copyOf(paidUntilMillis, Math.max(payer + 1, scales.seats().limit()));
    }
    long paidMillis = Math.max(paidUntilMillis[payer], nowMillis);
    if (paidMillis > nowMillis + BURST_MILLIS) {
      return false;
    }
    paidUntilMillis[payer] = paidMillis + scales.seats().count();
    return true;
  }
}
