package repmesh.node.net;

import java.util.concurrent.TimeUnit;

/** Spaces out a kind of log line, so that a peer cannot fill the log. */
final class Seldom {
  private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long lastNanos = System.nanoTime() - GAP_NANOS;

  boolean isDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastNanos < GAP_NANOS) {
      return false;
    }
    lastNanos = nowNanos;
    return true;
  }
}
