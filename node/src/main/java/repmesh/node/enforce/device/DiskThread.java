package repmesh.node.enforce.device;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Does one enforcer's work on one file, a job at a time. A disk can hang as well as fail, and the
 * enforcer's own thread must go on. For one caller.
 */
public final class DiskThread {
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("enforce-disk").factory());
  private Future<?> last = CompletableFuture.completedFuture(true);

  /** The job has not ended in time, and goes on. Or an earlier one has not, and it never began. */
  public static final class Overdue extends IOException {
    private static final long serialVersionUID = 1;

    Overdue() {
      super("the disk does not answer");
    }
  }

  public boolean isBusy() {
    return !last.isDone();
  }

  /** Waits for an overdue job, and tells whether it has ended. */
  public boolean awaitIdle(long patienceMillis) {
    try {
      last.get(patienceMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException _) {
      // Told below.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return !isBusy();
  }

  public <T> T call(Callable<T> job, long patienceMillis) throws IOException {
    if (isBusy()) {
      throw new Overdue();
    }
    var task = new FutureTask<>(job);
    last = task;
    thread.execute(task);
    try {
      return task.get(patienceMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      throw new Overdue();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }
}
