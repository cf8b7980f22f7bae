package repmesh.core.evidence;

import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;

/**
 * Refuses the posts that the mesh could not keep. Every node holds the same verdicts, so this
 * node's evidence shows how much of the stated memory is left at all of them.
 *
 * <p>In 10 s a seat takes at most its equal part of what is left, as if each verdict were of the
 * dearest kind. All hear of it sooner than that, so honest seats together never take the rest.
 */
final class PostingRoom {
  /** Between the most that liars and the usual load take, and where verdicts are dropped. */
  static final double USABLE = 0.95;

  private double partEntries = Double.POSITIVE_INFINITY;
  private double entriesPerMilli = Double.POSITIVE_INFINITY;

  /** A token bucket: the entries that time has yet to pay for. */
  private double owed;

  private long owedAtMillis;

  /**
   * @param freeEntries this seat's part of what is left
   * @param isBeyondUsual whether the memory is half taken, and not by liars alone. All then keep to
   *     the usual rate, or the rest would go in a minute, and nobody could post for a life
   */
  void review(double freeEntries, boolean isBeyondUsual) {
    partEntries = freeEntries;
    entriesPerMilli = partEntries / Timing.PROMISE_MILLIS;
    if (isBeyondUsual) {
      entriesPerMilli = Math.min(entriesPerMilli, EvidenceBudget.USUAL_PER_SECOND / 1_000.0);
    }
  }

  boolean admits(int entries, long uptimeMillis) {
    if (uptimeMillis > owedAtMillis) {
      owed = Math.max(0, owed - (uptimeMillis - owedAtMillis) * entriesPerMilli);
      owedAtMillis = uptimeMillis;
    }
    boolean fits = entries <= partEntries / 2 && owed <= entriesPerMilli * Timing.SPREAD_MILLIS;
    owed += fits ? entries : 0;
    return fits;
  }
}
