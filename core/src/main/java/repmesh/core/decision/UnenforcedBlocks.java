package repmesh.core.decision;

import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.FoundAttacks;
import repmesh.core.decision.OlderBlocks.Span;
import repmesh.core.host.Disk;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.status.Condition;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/**
 * The blocks that the policy has lifted or paused. It follows from the times of quorums and
 * verdicts, and from the {@link OlderBlocks}, so a node that starts finds the same. It is stored so
 * that each change is announced.
 */
final class UnenforcedBlocks {
  enum Reason {
    QUORUM_LIFTED,
    QUORUM_PAUSED,
    SENSOR_PAUSED,
    EARLY_PAUSED;

    private int bit(boolean holds) {
      return holds ? 1 << ordinal() : 0;
    }
  }

  private final Certification certification;
  private final EarlyBlocks early;
  private final MeshClock clock;
  private final CompactMap<Prefix, Integer> reasons;
  private final OlderBlocks olderCertified;
  private final OlderBlocks olderFound;
  private final OlderBlocks olderSensed;
  private final OlderBlocks olderEarly;
  private final List<OlderBlocks> older;
  private Interventions policy = Interventions.NONE;

  UnenforcedBlocks(
      Certification certification, EarlyBlocks early, MeshClock clock, Disk keyDisk, Salt salt) {
    this.certification = certification;
    this.early = early;
    this.clock = clock;
    reasons = new CompactMap<>(salt);
    olderCertified = new OlderBlocks(keyDisk, "older-certified", salt);
    olderFound = new OlderBlocks(keyDisk, "older-found", salt);
    olderSensed = new OlderBlocks(keyDisk, "older-sensed", salt);
    olderEarly = new OlderBlocks(keyDisk, "older-early", salt);
    older = List.of(olderCertified, olderFound, olderSensed, olderEarly);
  }

  Interventions policy() {
    return policy;
  }

  /** Every block must then be {@link #review reviewed}. */
  void follow(Interventions next) {
    policy = next;
  }

  /** Whether no review can change anything. */
  boolean isIdle() {
    return policy.entries().isEmpty() && reasons.isEmpty();
  }

  boolean has(Prefix prefix, Reason reason) {
    return (reasons.getOrDefault(prefix, 0) & reason.bit(true)) != 0;
  }

  boolean hasPaused(Prefix prefix) {
    return (reasons.getOrDefault(prefix, 0) & ~Reason.QUORUM_LIFTED.bit(true)) != 0;
  }

  /** Of the newest quorum, even if that is a renewal which awaits its certificate. */
  long quorumMillis(PooledBlocks.Shown shown) {
    FoundAttacks.Found found = certification.attacks().of(shown.prefix());
    return found == null
        ? shown.quorumMillis()
        : Math.max(shown.quorumMillis(), found.quorumMillis());
  }

  /**
   * Whether a quorum from before a lift awaits its certificate. Newer verdicts raise no alert
   * meanwhile, so only a new tally tells if the lift applies.
   */
  boolean needsTally(Prefix prefix) {
    FoundAttacks.Found found = isIdle() ? null : certification.attacks().of(prefix);
    return found != null && policy.hasLiftFrom(prefix, found.quorumMillis());
  }

  /** {@code sensed}: the block by the node's own sensor. It is needed only in a pause. */
  void review(Prefix prefix, PooledBlocks.@Nullable Shown shown, @Nullable Span sensed) {
    boolean isLifted = shown != null && policy.lifts(prefix, quorumMillis(shown));
    int found = Reason.QUORUM_LIFTED.bit(isLifted);
    if (policy.isPaused()) {
      LongPredicate heldFrom = millis -> early.hasHeldFrom(prefix, millis, clock.nowMillis());
      found |=
          Reason.QUORUM_PAUSED.bit(isQuorumPaused(prefix, isLifted ? null : shown))
              | Reason.SENSOR_PAUSED.bit(isPaused(olderSensed, prefix, sensed, _ -> false))
              | Reason.EARLY_PAUSED.bit(
                  isPaused(olderEarly, prefix, early.spanOf(prefix), heldFrom));
    }
    if (found == 0) {
      reasons.remove(prefix);
    } else {
      reasons.put(prefix, found);
    }
  }

  void tick() {
    boolean isPauseOver =
        !policy.isPaused() && certification.freshness().condition(clock) == Condition.FRESH;
    older.forEach(it -> it.tick(isPauseOver, clock.uptimeMillis()));
  }

  /** A certified block goes by its claim, on which nodes agree, whenever this node found it. */
  private boolean isQuorumPaused(Prefix prefix, PooledBlocks.@Nullable Shown shown) {
    if (shown == null) {
      olderCertified.absent(prefix, clock.nowMillis());
      olderFound.absent(prefix, clock.nowMillis());
      return false;
    }
    long sinceMillis =
        shown.isLocal()
            ? beganMillis(olderCertified, prefix, shown.sinceMillis(), _ -> false)
            : certification.certified(prefix).sinceMillis();
    // One that was lifted begins again with its new quorum.
    if (policy.lifts(prefix, sinceMillis)) {
      sinceMillis = Math.max(sinceMillis, quorumMillis(shown));
    }
    var span = new Span(sinceMillis, quorumMillis(shown), shown.endMillis());
    return isPaused(shown.isLocal() ? olderFound : olderCertified, prefix, span, _ -> false);
  }

  private boolean isPaused(
      OlderBlocks table, Prefix prefix, @Nullable Span block, LongPredicate heldFrom) {
    if (block == null) {
      table.absent(prefix, clock.nowMillis());
      return false;
    }
    long beforeMillis = policy.pausedSinceMillis() - 1;
    long sinceMillis = beganMillis(table, prefix, block.sinceMillis(), heldFrom);
    if (sinceMillis > beforeMillis && !heldFrom.test(beforeMillis)) {
      return true;
    }
    table.put(
        prefix,
        new Span(Math.min(sinceMillis, beforeMillis), block.newestMillis(), block.untilMillis()));
    return false;
  }

  /** A block continues the one that was seen before, unless that had ended first. */
  private long beganMillis(
      OlderBlocks table, Prefix prefix, long sinceMillis, LongPredicate heldFrom) {
    Span seen = table.get(prefix);
    return seen != null
            && seen.sinceMillis() < sinceMillis
            && seen.newestMillis() >= certification.certified(prefix).clearMillis()
            && !policy.lifts(prefix, seen.newestMillis())
            && (sinceMillis < seen.untilMillis() || heldFrom.test(seen.untilMillis() - 1))
        ? seen.sinceMillis()
        : sinceMillis;
  }
}
