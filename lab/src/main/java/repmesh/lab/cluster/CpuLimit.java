package repmesh.lab.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds a process to a share of one core until closed, as a cgroup's quota would but without root.
 * In each period the process runs until it has used its share, and is then stopped by a signal.
 * What it overran comes off the next periods.
 */
@SuppressWarnings("restricted")
public final class CpuLimit implements AutoCloseable {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  private static final MethodHandle KILL =
      function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle CPU_CLOCK =
      function("clock_getcpuclockid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
  private static final MethodHandle READ_CLOCK =
      function("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  private final int pid;
  private final long quotaNanos;
  private final MemorySegment result = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final int clock;
  private final Thread thread;
  private volatile boolean closed;

  public CpuLimit(long pid, double cores) {
    this.pid = Math.toIntExact(pid);
    quotaNanos = (long) (cores * PERIOD_NANOS);
    if (pid <= 0 || call(CPU_CLOCK, this.pid, result) != 0) {
      throw new ClusterException("cannot throttle process " + pid + ", which is not running");
    }
    clock = result.get(JAVA_INT, 0);
    // What the process uses while the thread starts is an overrun like any other.
    long usedBeforeNanos = usedNanos();
    thread = Thread.ofPlatform().daemon().name("cpu-limit").start(() -> enforce(usedBeforeNanos));
  }

  @Override
  public void close() {
    closed = true;
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Ends with the process too, so that no other that is given its pid gets a signal. */
  private void enforce(long usedBeforeNanos) {
    long allowedNanos = usedBeforeNanos;
    boolean stopped = false;
    long nextPeriodNanos = System.nanoTime();
    for (long usedNanos = allowedNanos; usedNanos >= 0; usedNanos = usedNanos()) {
      for (; System.nanoTime() - nextPeriodNanos >= 0; nextPeriodNanos += PERIOD_NANOS) {
        allowedNanos = Math.min(allowedNanos, usedNanos) + quotaNanos;
      }
      boolean ending = closed;
      if (stopped != (!ending && usedNanos >= allowedNanos)) {
        stopped = !stopped;
        call(KILL, pid, stopped ? SIGSTOP : SIGCONT);
      }
      if (ending) {
        return;
      }
      LockSupport.parkNanos(stopped ? nextPeriodNanos - System.nanoTime() : POLL_NANOS);
    }
  }

  /** By all its threads, or -1 once it has ended. */
  private long usedNanos() {
    return call(READ_CLOCK, clock, result) != 0
        ? -1
        : TimeUnit.SECONDS.toNanos(result.getAtIndex(JAVA_LONG, 0))
            + result.getAtIndex(JAVA_LONG, 1);
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
