package repmesh.lab.check.drive;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;

/** Virtual threads that end together. A task that fails makes {@link #close} fail. */
final class TaskGroup implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
  private volatile boolean ending;

  static void sleep(long millis) {
    try {
      Thread.sleep(Duration.ofMillis(Math.max(0, millis)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the check was interrupted");
    }
  }

  /** Does nothing once the group is ending. */
  void start(Runnable task) {
    try {
      threads.execute(() -> {
        try {
          task.run();
        } catch (RuntimeException e) {
          failure.compareAndSet(null, e);
        }
      });
    } catch (RejectedExecutionException _) {
      // Work that was not begun is in no history, so nothing is owed.
    }
  }

  /** Runs the task until the group ends. A late round is not made up for. */
  void every(long periodMillis, long firstAfterMillis, Runnable task) {
    start(() -> {
      sleep(firstAfterMillis);
      long dueNanos = System.nanoTime();
      while (!ending) {
        task.run();
        dueNanos = Math.max(dueNanos + periodMillis * 1_000_000, System.nanoTime());
        sleep((dueNanos - System.nanoTime()) / 1_000_000);
      }
    });
  }

  boolean isEnding() {
    return ending;
  }

  /** Waits for the tasks that have begun. */
  @Override
  public void close() {
    ending = true;
    threads.close();
    RuntimeException first = failure.getAndSet(null);
    if (first != null) {
      throw first;
    }
  }
}
