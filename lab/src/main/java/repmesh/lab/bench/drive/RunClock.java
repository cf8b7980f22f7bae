package repmesh.lab.bench.drive;

import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Monotonic time from the start of the trace, which is unknown until the driver is ready. */
public final class RunClock {
  private static final long POLL_MILLIS = 100;

  private volatile long startNanos = System.nanoTime();

  public void startIn(long delayNanos) {
    startNanos = System.nanoTime() + delayNanos;
  }

  /** Rounded up, so that nothing is timed as faster than it was. */
  public long millis() {
    return Math.ceilDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  public void sleepUntil(long millis) {
    park(startNanos + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static void park(long wakeNanos) {
    while (wakeNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(wakeNanos - System.nanoTime());
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("the run was stopped");
      }
    }
  }

  public void sleep(long millis) {
    park(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Returns whether the condition came to hold in time. */
  public boolean await(BooleanSupplier condition, long limitMillis) {
    long untilMillis = millis() + limitMillis;
    while (!condition.getAsBoolean()) {
      if (millis() > untilMillis) {
        return false;
      }
      sleep(POLL_MILLIS);
    }
    return true;
  }
}
