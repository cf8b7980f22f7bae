package repmesh.core.log;

/**
 * The end of a log whose idempotency keys can be read back, and which is therefore never archived.
 * It goes by the pages' stamps alone, since a retry waits for as long as a node is down.
 */
public final class KeyRetention {
  /** Of the time in which the node wrote. */
  public static final long MILLIS = 3_600_000;

  /** The most that the pause before one page counts for. */
  public static final long LONGEST_PAUSE_MILLIS = 10_000;

  private KeyRetention() {}

  /** How much of that time this page takes up. */
  public static long millisOf(PageHeader page) {
    return Math.min(LONGEST_PAUSE_MILLIS, page.stampMillis() - page.previousStampMillis());
  }
}
