package repmesh.core.credibility;

/** Claims are dated to 10 s, and no rule asks in which minute a slot lies. */
final class Slots {
  static final long MILLIS = CertifiedDebts.SLOT_MILLIS;
  static final int PER_MINUTE = (int) (Minutes.MILLIS / MILLIS);

  /** Slots that are so far apart are within a minute of each other. */
  static final int NEAR = PER_MINUTE - 1;

  static final int JUDGED = Minutes.JUDGED * PER_MINUTE;

  private Slots() {}

  static int of(long millis) {
    return (int) (millis / MILLIS);
  }

  static int firstOpen(long horizonMillis) {
    return Minutes.firstOpen(horizonMillis) * PER_MINUTE;
  }
}
