package repmesh.node.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Tells a thread how long to gather work, by how long it has lately waited for a CPU. Where cores
 * are short, fewer and larger batches shorten everyone's wait. Where they are not, that is next to
 * nothing. For one thread only.
 */
public final class CpuWait {
  /** With the longest beat, this is well under a tick of the core. */
  static final long MOST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(55);

  private static final int WAITS_PER_REST = 32;
  private static final long READ_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Path statistics;
  private long readNanos;
  private long waitedNanos;
  private long waits;
  private long restNanos;

  public CpuWait() {
    this(Path.of("/proc/thread-self/schedstat"), System.nanoTime());
  }

  CpuWait(Path statistics, long nowNanos) {
    this.statistics = statistics;
    readNanos = nowNanos;
  }

  /** Whether the calling thread has usually had to wait for a CPU. */
  public static boolean hasBeenShort() {
    return WAITS_PER_REST * new CpuWait().meanWaitNanos() > MOST_REST_NANOS / 4;
  }

  /** It rises at once and falls slowly, since resting hides the shortage that calls for it. */
  public long restNanos(long nowNanos) {
    if (nowNanos - readNanos >= READ_EVERY_NANOS) {
      long fadedNanos = restNanos * 4 / (4 + (nowNanos - readNanos) / READ_EVERY_NANOS);
      restNanos = Math.clamp(WAITS_PER_REST * meanWaitNanos(), fadedNanos, MOST_REST_NANOS);
      readNanos = nowNanos;
    }
    return restNanos;
  }

  /** Since the last call. A kernel that keeps no such figures shows no wait. */
  private long meanWaitNanos() {
    long waitedBefore = waitedNanos;
    long waitsBefore = waits;
    try {
      String[] figures = Files.readString(statistics).strip().split(" ", -1);
      waitedNanos = Long.parseLong(figures[1]);
      waits = Long.parseLong(figures[2]);
    } catch (IOException _) {
      return 0;
    }
    return (waitedNanos - waitedBefore) / Math.max(1, waits - waitsBefore);
  }
}
