package repmesh.node.enforce;

import java.util.concurrent.TimeUnit;

/** The enforcers' clock, which never steps and is never negative. */
final class Uptime {
  private static final long START_NANOS = System.nanoTime();

  private Uptime() {}

  static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
  }
}
