package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.function.Consumer;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/** Tells which blocked prefixes need no more accusations for now. */
final class Satiety {
  /** Up to this much of the support that a node sees may be liars', which others never get. */
  private static final int LIARS_POINTS = 20;

  /** A tally is too dear to make for every verdict, so one is made for each step of the bound. */
  private static final int STEP_POINTS = 3;

  /** Time for reporters to tell what they held back, before the support falls. */
  private static final long AHEAD_MILLIS = 10_000;

  /** A shorter rest would not pay for the tallies at its ends. */
  private static final long SHORTEST_MILLIS = 30_000;

  private final Rules rules;
  private final Scales scales;
  private Consumer<Prefix> onWanted = _ -> {};

  Satiety(Rules rules, Scales scales) {
    this.rules = rules;
    this.scales = scales;
  }

  void onWanted(Consumer<Prefix> listener) {
    onWanted = listener;
  }

  void wanted(Prefix prefix) {
    onWanted.accept(prefix);
  }

  /** Whether an accusation of this confidence, which led to this bound, is worth a review. */
  boolean isWorthReview(WarmPrefix warm, int confidence, int bound) {
    long most = (long) bound * Weights.FULL;
    long step = STEP_POINTS * scales.seats().onePoint();
    return !warm.sated
        && most >= bar()
        && most / step != (most - (long) confidence * Weights.FULL) / step;
  }

  /** Sates the prefix or stops doing so, and returns when that must be looked at again. */
  long review(WarmPrefix warm, PrefixEvidence evidence, int clearBound, long nowMillis) {
    long lastsMillis = rules.lifeMillis() - AHEAD_MILLIS;
    long afterMillis = nowMillis - lastsMillis + (warm.sated ? 0 : SHORTEST_MILLIS);
    long quorumMillis =
        warm.held.blocks() && clearBound < scales.leastBound()
            ? evidence.quorumMillis(ATTACK, scales.current(), bar(), afterMillis)
            : NEVER;
    boolean was = warm.sated;
    warm.sated = quorumMillis != NEVER;
    if (was && !warm.sated) {
      onWanted.accept(warm.prefix);
    }
    return warm.sated ? quorumMillis + lastsMillis : NOT_DUE;
  }

  private long bar() {
    return scales.seats().threshold() + LIARS_POINTS * scales.seats().onePoint();
  }
}
