package repmesh.lab.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls for what nobody announces. */
public final class Wait {
  private static final long LONGEST_NAP_MILLIS = 200;

  private Wait() {}

  /** Whether the condition came true in time. Polls quickly at first, then less often. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (waited.compareTo(limit) >= 0) {
        return false;
      }
      try {
        Thread.sleep(Math.clamp(waited.toMillis() / 10, 5, LONGEST_NAP_MILLIS));
      } catch (InterruptedException _) {
        throw ClusterException.interrupted();
      }
    }
    return true;
  }
}
