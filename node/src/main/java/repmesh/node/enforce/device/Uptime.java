package repmesh.node.enforce.device;

import java.util.concurrent.TimeUnit;

/** The enforcers' clock, which never steps and is never negative. */
public final class Uptime {
  private static final long START_NANOS = System.nanoTime();

  private Uptime() {}

  public static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
  }
}
