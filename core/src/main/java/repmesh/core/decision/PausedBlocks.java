package repmesh.core.decision;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.decision.OlderBlocks.Span;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.status.Condition;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/**
 * The blocks that began in the pause. A quorum's beginning is in its certificate. The other kinds
 * have none, and go by the {@link OlderBlocks}. It is stored so that each change is announced.
 */
final class PausedBlocks {
  enum Kind {
    QUORUM,
    SENSOR,
    EARLY;

    private int bit(boolean holds) {
      return holds ? 1 << ordinal() : 0;
    }
  }

  private final Certification certification;
  private final EarlyBlocks early;
  private final MeshClock clock;
  private final CompactMap<Prefix, Integer> kinds;
  private final OlderBlocks olderSensed;
  private final OlderBlocks olderEarly;
  private final long lifeMillis;
  private long wholeMillis = Timing.NEVER;

  /** When the node came back from a start, or from an absence that outlasted the evidence. */
  private long backMillis = Timing.NEVER;

  PausedBlocks(
      long lifeMillis,
      Certification certification,
      EarlyBlocks early,
      MeshClock clock,
      Disk keyDisk,
      Salt salt) {
    this.lifeMillis = lifeMillis;
    this.certification = certification;
    this.early = early;
    this.clock = clock;
    kinds = new CompactMap<>(salt);
    olderSensed = new OlderBlocks(keyDisk, "older-sensed", salt);
    olderEarly = new OlderBlocks(keyDisk, "older-early", salt);
  }

  boolean has(Prefix prefix, Kind kind) {
    return (kinds.getOrDefault(prefix, 0) & kind.bit(true)) != 0;
  }

  boolean hasAny(Prefix prefix) {
    return kinds.containsKey(prefix);
  }

  /** Whether its early block was there when the node came back, and may have been all along. */
  boolean mayBeOlder(Prefix prefix, Interventions policy) {
    Span block =
        policy.pausedSinceMillis() < backMillis && has(prefix, Kind.EARLY)
            ? early.spanOf(prefix)
            : null;
    return block != null && block.sinceMillis() < backMillis + Timing.PROMISE_MILLIS;
  }

  /** There is no pause. */
  void release(Prefix prefix) {
    kinds.remove(prefix);
  }

  /** Only in a pause. {@code sensed} is the block by the node's own sensor. */
  void review(
      Prefix prefix,
      Interventions policy,
      PooledBlocks.@Nullable Shown pooled,
      @Nullable Span sensed) {
    LongPredicate heldFrom = millis -> early.hasHeldFrom(prefix, millis, clock.nowMillis());
    Span seen = olderSensed.get(prefix);
    if (seen != null && policy.lifts(prefix, seen.sinceMillis())) {
      olderSensed.remove(prefix);
    }
    int paused =
        Kind.QUORUM.bit(pooled != null && pooled.beganMillis() >= policy.pausedSinceMillis())
            | Kind.SENSOR.bit(isPaused(olderSensed, prefix, policy, sensed, _ -> false))
            | Kind.EARLY.bit(isPaused(olderEarly, prefix, policy, early.spanOf(prefix), heldFrom));
    if (paused == 0) {
      release(prefix);
    } else {
      kinds.put(prefix, paused);
    }
  }

  void tick(Interventions policy) {
    long nowMillis = clock.nowMillis();
    backMillis = nowMillis - wholeMillis > lifeMillis ? nowMillis : backMillis;
    wholeMillis = certification.freshness().evidence(clock).isWhole() ? nowMillis : wholeMillis;
    boolean isPauseOver =
        !policy.isPaused() && certification.freshness().condition(clock) == Condition.FRESH;
    olderSensed.tick(isPauseOver, clock.uptimeMillis());
    olderEarly.tick(isPauseOver, clock.uptimeMillis());
  }

  private boolean isPaused(
      OlderBlocks older,
      Prefix prefix,
      Interventions policy,
      @Nullable Span block,
      LongPredicate heldFrom) {
    if (block == null) {
      older.absent(prefix, clock.nowMillis());
      return false;
    }
    long clearMillis = certification.certified(prefix).clearMillis();
    long firstMillis = Math.max(policy.dateOfLift(prefix) + 1, clearMillis);
    // A node that hears late of the clears has not seen the block end and begin again.
    long sinceMillis =
        Math.max(
            block.sinceMillis() < clearMillis ? block.newestMillis() : block.sinceMillis(),
            firstMillis);
    Span seen = older.get(prefix);
    // A block continues the one that was seen before, unless that had ended first.
    if (seen != null
        && seen.sinceMillis() >= firstMillis
        && !policy.lifts(prefix, seen.newestMillis())
        && (sinceMillis < seen.untilMillis() || heldFrom.test(seen.untilMillis() - 1))) {
      sinceMillis = Math.min(sinceMillis, seen.sinceMillis());
    }
    long beforeMillis = policy.pausedSinceMillis() - 1;
    if (sinceMillis > beforeMillis && !heldFrom.test(beforeMillis)) {
      return true;
    }
    older.put(
        prefix,
        new Span(Math.min(sinceMillis, beforeMillis), block.newestMillis(), block.untilMillis()));
    return false;
  }
}
