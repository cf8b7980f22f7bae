package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.status.Condition;
import repmesh.core.time.MeshClock;

/**
 * How current a node is. Each state is held with the mesh time at which it runs out, or NEVER, so
 * the first answer after a pause is right before any review.
 *
 * @param reviewed the condition at the last review
 */
public record FreshnessStatus(
    Condition reviewed,
    long freshUntilMillis,
    long currentUntilMillis,
    long inTouchUntilMillis,
    long wholeUntilMillis,
    long completeUntilMillis,
    long withMostUntilMillis,
    long honestWatermarkMillis) {
  static final FreshnessStatus STARTING =
      new FreshnessStatus(Condition.SYNCING, NEVER, NEVER, NEVER, NEVER, NEVER, NEVER, NEVER);

  public Condition condition(MeshClock clock) {
    return reviewed == Condition.FRESH && !holds(freshUntilMillis, clock)
        ? Condition.STALE
        : reviewed;
  }

  /** Whether it holds every certificate that was due 10 s ago. To be fresh takes more. */
  public boolean isCurrent(MeshClock clock) {
    return holds(currentUntilMillis, clock);
  }

  /**
   * Whether it lacks no block that was due 10 s ago, of those whose quorums are of that time or
   * later. That takes less than to be current: nothing is due before its quorum's time, and one
   * honest watermark covers all.
   */
  public boolean holdsBlocksSince(long quorumMillis, MeshClock clock) {
    return isCurrent(clock)
        || holds(Math.max(quorumMillis, honestWatermarkMillis) + Freshness.FRESH_MILLIS, clock);
  }

  public EvidenceState evidence(MeshClock clock) {
    if (holds(wholeUntilMillis, clock)) {
      return holds(completeUntilMillis, clock) ? EvidenceState.COMPLETE : EvidenceState.WHOLE;
    }
    return holds(inTouchUntilMillis, clock) ? EvidenceState.IN_TOUCH : EvidenceState.OUT_OF_TOUCH;
  }

  /** Whether it would be whole if a bare majority were enough. */
  public boolean hasWhatMostHave(MeshClock clock) {
    return holds(withMostUntilMillis, clock);
  }

  /** To a node whose time is behind, liars could replay the heartbeats of that hour. */
  private static boolean holds(long untilMillis, MeshClock clock) {
    return clock.isCertain() && clock.nowMillis() < untilMillis;
  }
}
