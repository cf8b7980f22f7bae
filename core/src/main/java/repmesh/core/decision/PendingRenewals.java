package repmesh.core.decision;

import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import repmesh.core.evidence.EvidenceStore;
import repmesh.core.host.Every;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/**
 * The blocks that may have a newer quorum than their last review found. That review is put off for
 * minutes, and must come to what it would have at once. So they are counted before the scale falls.
 *
 * <p>A crash gives no such chance. So a few that have clears to outdo are counted every second.
 */
final class PendingRenewals {
  /**
   * Falls of up to this part of a point in all are overlooked, since a busy mesh always has some.
   */
  private static final int OVERLOOKED_DIVISOR = 20;

  /** Each costs a tally, and a row for every peer that asks. Liars can clear any block. */
  private static final int PROMPT_PER_SECOND = 20;

  private final Scales scales;
  private final EvidenceStore evidence;
  private final DecisionTable table;
  private final OwnTally ownTally;
  private final SaltedMap<Prefix, WarmPrefix> pending;
  private final SaltedMap<Prefix, WarmPrefix> withClears;
  private final Every countSome = new Every(1_000);
  private long fallen;

  PendingRenewals(
      Scales scales, EvidenceStore evidence, DecisionTable table, OwnTally ownTally, Salt salt) {
    this.scales = scales;
    this.evidence = evidence;
    this.table = table;
    this.ownTally = ownTally;
    this.pending = new SaltedMap<>(salt);
    this.withClears = new SaltedMap<>(salt);
  }

  /** The block has gained an accusation, or its accusers have gained weight. */
  void add(WarmPrefix warm, long nowMillis) {
    if (warm.gainedMillis == NEVER) {
      pending.put(warm.prefix, warm);
    }
    warm.gainedMillis = nowMillis;
    if (evidence.bound(warm.prefix, CLEAR) > 0) {
      withClears.putIfAbsent(warm.prefix, warm);
    }
  }

  void remove(WarmPrefix warm) {
    if (warm.gainedMillis != NEVER) {
      pending.remove(warm.prefix);
    }
    warm.gainedMillis = NEVER;
  }

  void tick(long nowMillis) {
    if (withClears.isEmpty() || !countSome.isDue(nowMillis)) {
      return;
    }
    for (int left = PROMPT_PER_SECOND; left > 0 && !withClears.isEmpty(); left--) {
      WarmPrefix warm = withClears.removeFirst();
      if (warm.gainedMillis != NEVER && scales.isCurrent()) {
        renew(warm, nowMillis);
        remove(warm);
      }
      table.publishSmallRenewal(warm.prefix);
    }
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
      renew(warm, nowMillis);
      warm.gainedMillis = NEVER;
    }
    withClears.clear();
    table.publishSmallRenewals();
  }

  private void renew(WarmPrefix warm, long nowMillis) {
    if (warm.held.blocks()) {
      long millis =
          ownTally.newestAttackMillis(warm.held, evidence.read(warm.prefix, nowMillis), nowMillis);
      table.renew(new Quorums(warm.prefix, millis, NEVER, NEVER), warm.gainedMillis, nowMillis);
    }
  }
}
