package repmesh.lab.rig;

import java.util.concurrent.TimeUnit;
import repmesh.core.host.Clock;

/** The one clock of all simulated seats. */
final class WallClock implements Clock {
  private final long startNanos = System.nanoTime();
  private final long startMillis = System.currentTimeMillis();

  @Override
  public long uptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public long wallMillis() {
    return startMillis + uptimeMillis();
  }
}
