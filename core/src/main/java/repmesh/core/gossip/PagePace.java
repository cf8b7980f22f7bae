package repmesh.core.gossip;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;

/** How often this node signs. */
public final class PagePace {
  /** Two heartbeats still come within the time for which a silent seat is awaited. */
  public static final long MOST_SET_MILLIS = 2 * Timing.HEARTBEAT_MILLIS;

  private final IntSupplier seats;
  private final LongSupplier congestedMillis;
  private long setMillis;
  private long startingMillis;

  /** {@code congestedMillis} is the gap that a late mesh keeps, or 0 if it keeps up. */
  public PagePace(IntSupplier seats, LongSupplier congestedMillis) {
    this.seats = seats;
    this.congestedMillis = congestedMillis;
  }

  /**
   * The operator's gap between pages, or 0 to go by the mesh's size. A longer one saves CPU and
   * makes blocks later, so set it only where nodes lack a whole core: journal/page-keys.md.
   */
  public void set(long gapMillis) {
    setMillis = gapMillis;
  }

  /** The least gap while the node starts, or 0 once it has. */
  public void setStarting(long gapMillis) {
    startingMillis = gapMillis;
  }

  /** The operator's gap, or else the least that a mesh of this size can afford. */
  public long setMillis() {
    return setMillis > 0 ? setMillis : Timing.affordableGapMillis(seats.getAsInt());
  }

  /** A heartbeat waits for longer than a page, or each long gap would cost two signatures. */
  public long heartbeatMillis() {
    return Timing.HEARTBEAT_MILLIS + stretchMillis() - Timing.TICK_MILLIS / 2;
  }

  /** How much further apart than usual heartbeats are. */
  long stretchMillis() {
    return Math.max(0, stretched(0) + Timing.TICK_MILLIS - Timing.HEARTBEAT_MILLIS);
  }

  /** The usual gap, or else the one that is set, unless the node starts or the mesh is late. */
  public long stretched(long usualMillis) {
    long calmMillis = setMillis > 0 ? setMillis : Math.max(usualMillis, setMillis());
    return Math.max(calmMillis, Math.max(startingMillis, congestedMillis.getAsLong()));
  }

  public long pageMillis(Allowance allowance) {
    return Math.max(allowance.leastGapMillis(), stretched(allowance.pageGapMillis()));
  }
}
