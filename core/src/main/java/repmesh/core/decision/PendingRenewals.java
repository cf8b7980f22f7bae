package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/**
 * The blocks that may have a newer quorum than their last review found. That review is put off for
 * minutes, and must come to what it would have at once. So they are counted before the scale falls.
 */
final class PendingRenewals {
  /**
   * Falls of up to this part of a point in all are overlooked, since a busy mesh always has some.
   */
  private static final int OVERLOOKED_DIVISOR = 20;

  private final Scales scales;
  private final EvidenceStore evidence;
  private final DecisionTable table;
  private final OwnTally ownTally;
  private final SaltedMap<Prefix, WarmPrefix> pending;
  private long fallen;

  PendingRenewals(
      Scales scales, EvidenceStore evidence, DecisionTable table, OwnTally ownTally, Salt salt) {
    this.scales = scales;
    this.evidence = evidence;
    this.table = table;
    this.ownTally = ownTally;
    this.pending = new SaltedMap<>(salt);
  }

  /** The block has gained an accusation, or its accusers have gained weight. */
  void add(WarmPrefix warm, long nowMillis) {
    if (warm.gainedMillis == NEVER) {
      pending.put(warm.prefix, warm);
    }
    warm.gainedMillis = nowMillis;
  }

  void remove(WarmPrefix warm) {
    if (warm.gainedMillis != NEVER) {
      pending.remove(warm.prefix);
    }
    warm.gainedMillis = NEVER;
  }

  /** These weights are about to replace the current ones. */
  void beforeReweighing(Weights next, long nowMillis) {
    fallen += scales.fallTo(next);
    if (fallen * OVERLOOKED_DIVISOR > scales.seats().onePoint()) {
      count(nowMillis);
    }
  }

  /** No later tally may find these quorums, so peers and the disk must hear of each. */
  void count(long nowMillis) {
    fallen = 0;
    while (!pending.isEmpty()) {
      WarmPrefix warm = pending.removeFirst();
      if (warm.held.blocks()) {
        table.renew(
            warm.prefix,
            ownTally.newestAttackMillis(
                warm.held, evidence.read(warm.prefix, nowMillis), nowMillis),
            warm.gainedMillis,
            nowMillis);
      }
      warm.gainedMillis = NEVER;
    }
    table.publishSmallRenewals();
  }
}
