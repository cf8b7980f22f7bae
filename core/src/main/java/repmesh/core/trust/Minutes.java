package repmesh.core.trust;

/**
 * Claims are scored by the minute of their own stamp. A minute is open for as long as a starting
 * node would replay all of it, so only what closed minutes taught has to come from disk or peers.
 */
final class Minutes {
  static final long MILLIS = 60_000;

  /** The minute under way and the ten before it. */
  static final int OPEN = 11;

  private Minutes() {}

  static int of(long millis) {
    return (int) (millis / MILLIS);
  }

  static int firstOpen(long nowMillis) {
    return Math.max(0, of(nowMillis) - OPEN + 1);
  }
}
