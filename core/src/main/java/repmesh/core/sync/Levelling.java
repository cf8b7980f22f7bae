package repmesh.core.sync;

/**
 * Keeps a node from saying fresh while the pages that piled up during a long catch-up, and while it
 * opened its pool, still wait. It would show each new block seconds after the others. Its enforcers
 * need not wait: what it decides meanwhile is right.
 */
final class Levelling {
  /** A catch-up that was quicker had time to spare, and has left no pile. */
  private static final long QUICK_MILLIS = 10_000;

  /** Pages take less than this to reach a node that keeps up. */
  private static final long PROMPT_MILLIS = 400;

  private static final long STEADY_MILLIS = 1_000;

  /** If the whole mesh is slow, pages will not get any prompter. */
  private static final long PATIENCE_MILLIS = 15_000;

  private static final long NOT_YET = Long.MAX_VALUE;

  private long beganMillis;
  private long caughtUpMillis = NOT_YET;
  private long lateMillis;

  /** The node is fresh or out of reach, so any catch-up has yet to begin. */
  void rest(long uptimeMillis) {
    beganMillis = uptimeMillis;
    caughtUpMillis = NOT_YET;
  }

  /** Asked again and again once the node has caught up, with how late its pages are. */
  boolean isOver(long delayMillis, long uptimeMillis) {
    caughtUpMillis = Math.min(caughtUpMillis, uptimeMillis);
    if (delayMillis > PROMPT_MILLIS || caughtUpMillis == uptimeMillis) {
      lateMillis = uptimeMillis;
    }
    return caughtUpMillis - beganMillis < QUICK_MILLIS
        || uptimeMillis - lateMillis >= STEADY_MILLIS
        || uptimeMillis - caughtUpMillis >= PATIENCE_MILLIS;
  }
}
