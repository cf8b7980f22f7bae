package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.BitSet;
import java.util.Optional;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.log.Entry;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/**
 * Finds blocks for a node that does not tally yet, since it lacks the ends of a few logs. It takes
 * those logs to accuse nothing and to clear everything, so it finds no block that they could undo.
 * It finds no lift, since they may hold the accusations that outdo it.
 */
final class EarlyBlocks {
  /** Leave lapses by itself, so that none is left over after a pause. */
  private static final long LEAVE_MILLIS = 500;

  private final Rules rules;
  private final Scales scales;
  private BitSet missing = new BitSet();
  private boolean wasAway;
  private long allowedMillis = Long.MIN_VALUE / 2;
  private long lookedMillis = Long.MIN_VALUE / 2;

  EarlyBlocks(Rules rules, Scales scales) {
    this.rules = rules;
    this.scales = scales;
  }

  /** Tells whether it is time to look at the prefixes again. */
  boolean allow(BitSet missingLogs, boolean wasAway, long nowMillis) {
    this.missing = missingLogs;
    this.wasAway = wasAway;
    allowedMillis = nowMillis;
    boolean isDue = Math.abs(nowMillis - lookedMillis) >= LEAVE_MILLIS;
    lookedMillis = isDue ? nowMillis : lookedMillis;
    return isDue;
  }

  long leastBound() {
    return bar() / Weights.FULL;
  }

  Optional<Quorums> find(Quorums held, PrefixEvidence evidence, long nowMillis) {
    if (held.blocks() || Math.abs(nowMillis - allowedMillis) > LEAVE_MILLIS) {
      return Optional.empty();
    }
    long afterMillis = Math.max(held.attackMillis(), nowMillis - rules.lifeMillis());
    long attackMillis =
        evidence.quorumMillis(ATTACK, withMissing(scales.current(), 0), bar(), afterMillis);
    return attackMillis != NEVER
            && evidence.since(CLEAR, withMissing(scales.heads(), Entry.CERTAIN), attackMillis)
                < scales.leastBoundWithForkers()
        ? Optional.of(new Quorums(held.prefix(), attackMillis, NEVER, NEVER))
        : Optional.empty();
  }

  /** Old weights can be too high, but only for as many seats as can be under full credibility. */
  private long bar() {
    long mayHaveSunk = wasAway ? Math.max(1, scales.seats().liarsAtMost()) : 0;
    return scales.seats().beyondDoubt() + mayHaveSunk * Weights.FULL * Entry.CERTAIN;
  }

  /** With a verdict of that confidence from each missing log, in place of what it has told. */
  private Scale withMissing(Scale scale, int confidence) {
    int[] weights = scale.bySeat().clone();
    long granted = scale.granted();
    for (int log : missing.get(0, weights.length).stream().toArray()) {
      granted += (long) weights[log] * confidence;
      weights[log] = 0;
    }
    return new Scale(weights, granted);
  }
}
