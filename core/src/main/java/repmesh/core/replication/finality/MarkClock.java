package repmesh.core.replication.finality;

import java.util.function.LongSupplier;

/**
 * The mesh's time, and how far it has stepped against the uptime. A time that was noted before a
 * step may have been wrong by that much, so a step only ever widens {@link MarkTimes}.
 */
final class MarkClock {
  /** The time is slewed to and fro by less. */
  private static final long LEAST_STEP_MILLIS = 500;

  private final LongSupplier meshMillis;
  private final LongSupplier uptimeMillis;
  private long offset;
  private long forwardMillis;
  private long backMillis;

  MarkClock(LongSupplier meshMillis, LongSupplier uptimeMillis) {
    this.meshMillis = meshMillis;
    this.uptimeMillis = uptimeMillis;
    offset = meshMillis.getAsLong() - uptimeMillis.getAsLong();
  }

  /** Also brings the steps up to date. */
  long nowMillis() {
    long before = uptimeMillis.getAsLong();
    long now = meshMillis.getAsLong();
    // A pause between the readings is no step.
    long step = Math.clamp(0, now - uptimeMillis.getAsLong() - offset, now - before - offset);
    if (Math.abs(step) >= LEAST_STEP_MILLIS) {
      offset += step;
      forwardMillis += Math.max(0, step);
      backMillis += Math.max(0, -step);
    }
    return now;
  }

  long forwardMillis() {
    return forwardMillis;
  }

  long backMillis() {
    return backMillis;
  }
}
