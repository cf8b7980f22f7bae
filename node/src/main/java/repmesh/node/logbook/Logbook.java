package repmesh.node.logbook;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A log that no peer, client or failing disk can flood. Lines of one pattern get a short burst and
 * then one a minute, which says how many were left out. Thread-safe.
 */
public final class Logbook {
  static final int BURST_LINES = 10;
  static final long LINE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Logger log;
  private final LongSupplier nanoTime;

  /** Bounded by the patterns in the code: what varies goes in the arguments. */
  private final Map<String, Kind> kinds = new HashMap<>();

  private static final class Kind {
    long paidUntilNanos;
    long leftOut;

    Kind(long nowNanos) {
      paidUntilNanos = nowNanos;
    }
  }

  Logbook(Logger log, LongSupplier nanoTime) {
    this.log = log;
    this.nanoTime = nanoTime;
  }

  public static Logbook of(Class<?> writer) {
    return new Logbook(LoggerFactory.getLogger(writer), System::nanoTime);
  }

  public void info(String pattern, @Nullable Object... arguments) {
    write(Level.INFO, pattern, arguments);
  }

  public void warn(String pattern, @Nullable Object... arguments) {
    write(Level.WARN, pattern, arguments);
  }

  /** A last argument that is an exception is written with its stack, as SLF4J does. */
  public void error(String pattern, @Nullable Object... arguments) {
    write(Level.ERROR, pattern, arguments);
  }

  private void write(Level level, String pattern, @Nullable Object[] arguments) {
    String admitted = admit(pattern);
    if (admitted != null) {
      log.atLevel(level).log(admitted, arguments);
    }
  }

  /** The pattern to write, or null if this line is one too many. */
  private synchronized @Nullable String admit(String pattern) {
    long nowNanos = nanoTime.getAsLong();
    Kind kind = kinds.computeIfAbsent(pattern, _ -> new Kind(nowNanos));
    long owedNanos = Math.max(0, kind.paidUntilNanos - nowNanos);
    if (owedNanos > (BURST_LINES - 1) * LINE_NANOS) {
      kind.leftOut++;
      return null;
    }
    kind.paidUntilNanos = nowNanos + owedNanos + LINE_NANOS;
    long leftOut = kind.leftOut;
    kind.leftOut = 0;
    return leftOut == 0 ? pattern : pattern + " [" + leftOut + " such lines were left out]";
  }
}
