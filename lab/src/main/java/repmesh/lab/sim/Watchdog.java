package repmesh.lab.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static repmesh.lab.sim.check.Invariant.EVERY_RUN_ENDS;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Gives up on a run that does not end. It counts CPU time, so a busy machine fails no seed. */
public record Watchdog(Duration cpuLimit) {
  public static final int USUAL_SECONDS = 3_600;
  public static final Watchdog USUAL = new Watchdog(Duration.ofSeconds(USUAL_SECONDS));

  private static final int LOOK_MILLIS = 100;
  private static final int FRAMES_SHOWN = 8;

  /** Throws what the run throws. One that is stuck inside a node is left to spin until exit. */
  void watch(Runnable run) {
    var task = new FutureTask<>(run, true);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (!awaitBriefly(task)) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      if (cpuNanos > cpuLimit.toNanos()) {
        var where = Arrays.stream(thread.getStackTrace()).limit(FRAMES_SHOWN).toList();
        task.cancel(true);
        throw EVERY_RUN_ENDS.broken(
            "after %d s of CPU it is at %s".formatted(cpuLimit.toSeconds(), where));
      }
    }
  }

  private static boolean awaitBriefly(FutureTask<Boolean> task) {
    try {
      return task.get(LOOK_MILLIS, MILLISECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
    } catch (InterruptedException e) {
      task.cancel(true);
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
