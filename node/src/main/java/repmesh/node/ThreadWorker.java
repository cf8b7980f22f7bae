package repmesh.node;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Worker;

/** Runs a busy core's tasks on a second thread. Those of a quiet one are left to its own. */
public final class ThreadWorker implements Worker {
  /** Waking a thread costs about as much as ten tasks. */
  private static final int TASKS_PER_WAKE = 64;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Executor thread = spareThread();
  private int submitted;
  private @Nullable Throwable failure;

  /** It keeps only the newest task, and ends when idle. */
  private static Executor spareThread() {
    var pool =
        new ThreadPoolExecutor(
            1,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Thread.ofPlatform().daemon().name("worker").factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public void submit(Runnable task) {
    tasks.add(task);
    if (++submitted % TASKS_PER_WAKE == 0) {
      begin();
    }
  }

  @Override
  public void begin() {
    thread.execute(this::runAll);
  }

  @Override
  public void finish() {
    if (submitted > 0) {
      submitted = 0;
      runAll();
      throwFailure();
    }
  }

  private synchronized void runAll() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        failure = e;
      }
    }
  }

  private synchronized void throwFailure() {
    Throwable cause = failure;
    failure = null;
    if (cause != null) {
      throw new InternalError("a task of the core's failed", cause);
    }
  }
}
