package repmesh.core.replication;

import java.util.function.LongSupplier;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;

/**
 * How often this node signs. Every node pays for each page and heartbeat, whatever is in it, so a
 * node that cannot keep up with the others' signs less often itself.
 */
public final class PagePace {
  /** Two heartbeats still come within the time for which a silent seat is awaited. */
  public static final long MOST_SET_MILLIS = 2 * Timing.HEARTBEAT_MILLIS;

  private static final long MOST_LATE_MILLIS = Timing.SPREAD_MILLIS / 2;

  private final LongSupplier lagMillis;
  private long setMillis;

  /** {@code lagMillis} is how late this node reads the others' news, or 0 if it keeps up. */
  public PagePace(LongSupplier lagMillis) {
    this.lagMillis = lagMillis;
  }

  /** The operator's gap between pages, or 0 for the usual one. */
  public void set(long gapMillis) {
    setMillis = gapMillis;
  }

  /** A heartbeat waits for longer than a page, or each long gap would cost two signatures. */
  public long heartbeatMillis() {
    return Math.max(Timing.HEARTBEAT_MILLIS, stretched(0) + Timing.TICK_MILLIS)
        - Timing.TICK_MILLIS / 2;
  }

  /** The usual gap, or else the one that is set, unless this node is later than that. */
  public long stretched(long usualMillis) {
    return Math.max(
        setMillis > 0 ? setMillis : usualMillis, Math.min(lagMillis.getAsLong(), MOST_LATE_MILLIS));
  }

  long pageMillis(Allowance allowance) {
    return Math.max(allowance.leastGapMillis(), stretched(allowance.pageGapMillis()));
  }
}
