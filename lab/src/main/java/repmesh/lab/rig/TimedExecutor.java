package repmesh.lab.rig;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/** One thread, on which each task says how late it ran. Tasks with the same delay keep order. */
record TimedExecutor(ScheduledExecutorService thread, Recorder lateMillis, RigHealth pulse) {
  void after(long millis, Runnable task) {
    long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    Runnable timed =
        () -> {
          lateMillis.recordValue(
              TimeUnit.NANOSECONDS.toMillis(Math.max(0, System.nanoTime() - dueNanos)));
          pulse.guard(task);
        };
    try {
      var _ = thread.schedule(timed, millis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException _) {
      // The run is over.
    }
  }

  /** The first run comes after {@code firstMillis}. */
  void every(long firstMillis, long periodMillis, Runnable task) {
    after(
        firstMillis,
        () -> {
          every(periodMillis, periodMillis, task);
          task.run();
        });
  }
}
