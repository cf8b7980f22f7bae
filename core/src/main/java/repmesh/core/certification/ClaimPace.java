package repmesh.core.certification;

import static repmesh.core.certification.Turns.TURN_MILLIS;

import java.util.function.LongSupplier;
import repmesh.core.host.Timing;

/**
 * How long a claim takes to be certified, and so how often one is made. Each heartbeat refers to
 * every claim in flight, so a late mesh must keep those few, or its votes would make it later.
 *
 * <p>Late heartbeats show only that this node is late. That others are shows in the certificates.
 * Liars can hold back those of their own claims, but one counts only if no newer claim is certified
 * before it.
 */
final class ClaimPace {
  private static final int CLAIMS_IN_FLIGHT = 3;

  /** A wasted turn must leave a block time for another. */
  private static final long MOST_GAP_MILLIS = Timing.SPREAD_MILLIS / 2;

  private final LongSupplier heartbeatLagMillis;
  private final LongSupplier nowMillis;
  private long lastMillis;
  private long lesserMillis;
  private long measuredAtMillis = Timing.NEVER;

  ClaimPace(LongSupplier heartbeatLagMillis, LongSupplier nowMillis) {
    this.heartbeatLagMillis = heartbeatLagMillis;
    this.nowMillis = nowMillis;
  }

  /** A claim that this node heard in its turn is now the newest that is certified. */
  void certified(long turnMillis) {
    long tookMillis = nowMillis.getAsLong() - turnMillis;
    lesserMillis = isMeasured() ? Math.min(lastMillis, tookMillis) : 0;
    lastMillis = tookMillis;
    measuredAtMillis = nowMillis.getAsLong();
  }

  /** The time within which a finding is usually certified. It may need a second count. */
  long roundMillis() {
    return Math.max(2 * heartbeatLagMillis.getAsLong(), 2 * tookMillis());
  }

  /** Between the turns in which this node would claim. */
  long gapMillis() {
    long turnsByLag = 2 * heartbeatLagMillis.getAsLong() / Timing.HEARTBEAT_MILLIS;
    long turns = Math.min(tookMillis() / CLAIMS_IN_FLIGHT, MOST_GAP_MILLIS) / TURN_MILLIS;
    return TURN_MILLIS * Math.max(1, Math.max(turns, turnsByLag));
  }

  /** Slow certificates pile nothing up while no claim awaits one. */
  boolean affordsSpareTurn(boolean isClaimInFlight) {
    return Math.max(heartbeatLagMillis.getAsLong(), isClaimInFlight ? tookMillis() : 0)
        < Timing.HEARTBEAT_MILLIS;
  }

  /** The lesser of the last two, since one slow certificate shows nothing. */
  private long tookMillis() {
    return isMeasured() ? lesserMillis : 0;
  }

  private boolean isMeasured() {
    return nowMillis.getAsLong() - measuredAtMillis < Timing.PROMISE_MILLIS;
  }
}
