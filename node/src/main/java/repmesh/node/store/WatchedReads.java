package repmesh.node.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Does reads on other threads, since nothing can call a thread back from a disk that hangs. Once a
 * read is overdue, no other is tried until it has ended.
 */
final class WatchedReads {
  /** Waiting is counted in steps, so that a pause of the whole process counts as one. */
  private static final long STEP_MILLIS = 50;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-read-", 0).daemon().factory());

  /** It may outlive its caller, so it must take no lock and change nothing that is shared. */
  interface Read<T> {
    /** A long read calls {@code progress} as it goes. */
    T run(Runnable progress) throws IOException;
  }

  /** Says nothing of what the disk holds, so no code that deals with damage may catch it. */
  static final class HungException extends RuntimeException {
    private static final long serialVersionUID = 1;

    HungException() {
      super("a read hangs", null, false, false);
    }
  }

  private static final class Watch {
    volatile long waitedMillis;
  }

  private final long overdueMillis;
  private final Executor coreThread;
  private final AtomicInteger overdue = new AtomicInteger();

  /** A hang ends on the core's thread, so never between a missing page and the question why. */
  WatchedReads(long overdueMillis, Executor coreThread) {
    this.coreThread = coreThread;
    this.overdueMillis = overdueMillis;
  }

  boolean isHung() {
    return overdue.get() > 0;
  }

  <T> T run(Read<T> read) throws IOException {
    if (isHung()) {
      throw new HungException();
    }
    var watch = new Watch();
    var result = new CompletableFuture<T>();
    THREADS.execute(() -> {
      try {
        result.complete(read.run(() -> watch.waitedMillis = 0));
      } catch (IOException | RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    });
    for (long waited = 0; waited <= overdueMillis; waited = watch.waitedMillis + STEP_MILLIS) {
      watch.waitedMillis = waited;
      try {
        return result.get(STEP_MILLIS, MILLISECONDS);
      } catch (TimeoutException _) {
        // One more step.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException failure -> throw failure;
          case Error error -> throw error;
          case null, default -> throw new IllegalStateException(e.getCause());
        }
      }
    }
    overdue.incrementAndGet();
    var _ = result.whenCompleteAsync((_, _) -> overdue.decrementAndGet(), coreThread);
    throw new HungException();
  }
}
