package repmesh.core.replication.read;

/** When to try again: twice as late after each failure. */
final class Backoff {
  private static final long FIRST_MILLIS = 500;

  private final long longestMillis;
  private long waitMillis;
  private long dueMillis;

  Backoff(long longestMillis) {
    this.longestMillis = longestMillis;
  }

  boolean isDue(long uptimeMillis) {
    return uptimeMillis >= dueMillis;
  }

  void failed(long uptimeMillis) {
    waitMillis = Math.clamp(2 * waitMillis, FIRST_MILLIS, longestMillis);
    dueMillis = uptimeMillis + waitMillis;
  }

  void succeeded(long nextMillis) {
    waitMillis = 0;
    dueMillis = nextMillis;
  }
}
