package repmesh.core.decision;

import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.FoundAttacks;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * The blocks that the policy has lifted or paused. It follows from the times of quorums and
 * verdicts, so a node that starts finds the same. It is stored so that each change is announced.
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
  private final CompactMap<Prefix, Integer> reasons;
  private Interventions policy = Interventions.NONE;

  UnenforcedBlocks(Certification certification, Salt salt) {
    this.certification = certification;
    reasons = new CompactMap<>(salt);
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

  /** {@code accusedMillis}: since when the node's own sensor blocks it, or NEVER. */
  void review(
      Prefix prefix,
      PooledBlocks.@Nullable Shown shown,
      long accusedMillis,
      @Nullable Block early) {
    long pausedMillis = policy.pausedSinceMillis();
    boolean isLifted = shown != null && policy.lifts(prefix, quorumMillis(shown));
    int found =
        Reason.QUORUM_LIFTED.bit(isLifted)
            | Reason.QUORUM_PAUSED.bit(
                shown != null && !isLifted && beganMillis(shown) >= pausedMillis)
            | Reason.SENSOR_PAUSED.bit(accusedMillis >= pausedMillis)
            | Reason.EARLY_PAUSED.bit(early != null && early.sinceMillis() >= pausedMillis);
    if (found == 0) {
      reasons.remove(prefix);
    } else {
      reasons.put(prefix, found);
    }
  }

  /** By its claim, on which nodes agree. One that was lifted begins again with its new quorum. */
  private long beganMillis(PooledBlocks.Shown shown) {
    long sinceMillis =
        shown.isLocal()
            ? shown.sinceMillis()
            : certification.certified(shown.prefix()).sinceMillis();
    return policy.lifts(shown.prefix(), sinceMillis)
        ? Math.max(sinceMillis, quorumMillis(shown))
        : sinceMillis;
  }
}
