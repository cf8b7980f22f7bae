package repmesh.core.credibility;

/** Debts are certified, and their claims closed, a minute at a time. */
final class Minutes {
  static final long MILLIS = CertifiedDebts.MINUTE_MILLIS;

  /** A confirmation judges verdicts of so many minutes, within which a repeat is the same claim. */
  static final int JUDGED = 11;

  static final long JUDGED_MILLIS = JUDGED * MILLIS;

  private Minutes() {}

  static int of(long millis) {
    return (int) (millis / MILLIS);
  }

  /** A minute is open for as long as a starting node would refill all of it. */
  static int firstOpen(long horizonMillis) {
    return (int) Math.ceilDiv(horizonMillis, MILLIS);
  }
}
