package repmesh.node.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Does reads on other threads, since nothing can call a thread back from a disk that hangs. Once a
 * read is overdue, no other is tried until it has ended.
 *
 * <p>On cores that are full, each handover waits for the scheduler, and a node would do little
 * else. So would one that serves thousands of pages a second. There, for a while, the caller takes
 * by itself what the kernel has in memory.
 */
final class WatchedReads {
  /** Waiting is counted in steps, so that a pause of the whole process counts as one. */
  private static final long STEP_MILLIS = 50;

  /** Handovers may take a tenth of the time, and so much more. One counts for a step at most. */
  private static final long MOST_LOST_MILLIS = 500;

  private static final int TIMES_LOST = 10;
  private static final long BUSY_MILLIS = 30_000;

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
    volatile long readingMillis;
  }

  private final long overdueMillis;
  private final Executor coreThread;
  private final Executor readers;
  private final LongSupplier uptimeMillis;
  private final AtomicInteger overdue = new AtomicInteger();
  private long paidUntilMillis = Long.MIN_VALUE;
  private volatile long busyUntilMillis = Long.MIN_VALUE;

  /** A hang ends on the core's thread, so never between a missing page and the question why. */
  WatchedReads(long overdueMillis, Executor coreThread) {
    this(overdueMillis, coreThread, THREADS, () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  WatchedReads(
      long overdueMillis, Executor coreThread, Executor readers, LongSupplier uptimeMillis) {
    this.readers = readers;
    this.uptimeMillis = uptimeMillis;
    this.coreThread = coreThread;
    this.overdueMillis = overdueMillis;
  }

  boolean isHung() {
    return overdue.get() > 0;
  }

  /** {@code fromMemory} never waits for the disk, and is empty if it would have to. */
  <T> Optional<T> run(Supplier<Optional<T>> fromMemory, Read<Optional<T>> read) throws IOException {
    boolean isBusy = !isHung() && uptimeMillis.getAsLong() < busyUntilMillis;
    Optional<T> cached = isBusy ? fromMemory.get() : Optional.empty();
    return cached.isPresent() ? cached : run(read);
  }

  /** For what is so rare that its handover costs little, however full the cores are. */
  <T> T run(Read<T> read) throws IOException {
    if (isHung()) {
      throw new HungException();
    }
    long askedMillis = uptimeMillis.getAsLong();
    var watch = new Watch();
    var result = new CompletableFuture<T>();
    readers.execute(() -> {
      try {
        long beganMillis = uptimeMillis.getAsLong();
        T value = read.run(() -> watch.waitedMillis = 0);
        watch.readingMillis = uptimeMillis.getAsLong() - beganMillis;
        result.complete(value);
      } catch (IOException | RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    });
    for (long waited = 0; waited <= overdueMillis; waited = watch.waitedMillis + STEP_MILLIS) {
      watch.waitedMillis = waited;
      try {
        T value = result.get(STEP_MILLIS, MILLISECONDS);
        noteHandover(uptimeMillis.getAsLong() - askedMillis - watch.readingMillis);
        return value;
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

  /**
   * The disk's own time is left out, so a disk that grows slow does not pass for full cores. Quick
   * handovers add up too, since the clock ticks during their share of them.
   */
  private synchronized void noteHandover(long millis) {
    if (millis == 0) {
      return;
    }
    long now = uptimeMillis.getAsLong();
    paidUntilMillis = Math.max(paidUntilMillis, now) + TIMES_LOST * Math.min(millis, STEP_MILLIS);
    if (paidUntilMillis - now > TIMES_LOST * MOST_LOST_MILLIS) {
      busyUntilMillis = now + BUSY_MILLIS;
    }
  }
}
