package repmesh.core.log;

/**
 * The end of a log from which a start reads its request keys back, and which is therefore never
 * archived. It goes by the pages' stamps alone, since a retry waits for as long as a node is down.
 */
public final class KeyWindow {
  /** Of the time in which the node wrote. */
  public static final long MILLIS = 3_600_000;

  /** The most that the pause before one page counts for. */
  public static final long LONGEST_PAUSE_MILLIS = 10_000;

  private KeyWindow() {}

  /** How much of the window this page takes up. */
  public static long millisOf(Header page) {
    return Math.min(LONGEST_PAUSE_MILLIS, page.stampMillis() - page.previousStampMillis());
  }
}
