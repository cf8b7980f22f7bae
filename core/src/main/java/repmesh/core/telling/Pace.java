package repmesh.core.telling;

/**
 * How often a reporter of a mesh of some size may seal a page. Every node checks every page, so the
 * pace is a share of what one node can check.
 *
 * @param idleMillis the gap between pages that hold nothing urgent
 * @param hurryMillis the gap that a reporter keeps on average when all its pages are urgent
 * @param leastMillis the gap that no hurry shortens
 * @param heartbeatMillis the gap between empty pages
 */
public record Pace(long idleMillis, long hurryMillis, long leastMillis, long heartbeatMillis) {
  private static final int IDLE_PAGES_PER_SECOND = 250;

  /**
   * The mesh may hurry so many pages a second for each seat, within the two limits below. In a
   * smaller mesh a node is a witness of more of the pages, so each costs it more.
   */
  private static final int HURRIED_PAGES_PER_SEAT = 6;

  private static final int FEWEST_HURRIED_PAGES = 600;

  /** And one more for each seat. */
  private static final int MOST_HURRIED_PAGES = 1_500;

  /** A reporter with credit may go this many times faster than its budget. */
  private static final int SPRINT = 8;

  /** Beyond this an acknowledgement takes too long, whatever it costs. */
  private static final long SLOWEST_MILLIS = 2_000;

  private static final int QUEUEING_FACTOR = 6;

  /**
   * Nodes gather their work into turns, so drafts wait this long in a mesh that has time to spare.
   */
  private static final long HARMLESS_QUEUEING_MILLIS = 20;

  public static Pace of(int seats) {
    long idle = Math.clamp(1_000L * seats / IDLE_PAGES_PER_SECOND, 25, SLOWEST_MILLIS);
    int pages =
        Math.clamp(
            (long) HURRIED_PAGES_PER_SEAT * seats,
            FEWEST_HURRIED_PAGES,
            MOST_HURRIED_PAGES + seats);
    long hurry = Math.clamp(1_000L * seats / pages, 10, SLOWEST_MILLIS);
    return new Pace(idle, hurry, hurry / SPRINT, Math.max(1_000, idle));
  }

  /** Fewer and fuller pages cost less, so this is how a busy mesh recovers. */
  Pace slowedBy(long queueingMillis) {
    long wanted = QUEUEING_FACTOR * (queueingMillis - HARMLESS_QUEUEING_MILLIS);
    // Beyond a second the wait is felt, so it takes more to go there.
    long gap = Math.min(Math.min(wanted, SLOWEST_MILLIS / 3 + wanted / 3), SLOWEST_MILLIS);
    return new Pace(
        Math.max(idleMillis, gap),
        Math.max(hurryMillis, gap),
        Math.max(leastMillis, gap),
        Math.max(heartbeatMillis, gap));
  }
}
