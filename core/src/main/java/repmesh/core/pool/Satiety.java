package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.pool.Case.NOT_DUE;

import java.util.function.Consumer;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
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
  private final Tally tally;
  private Consumer<Prefix> onWanted = _ -> {};

  Satiety(Rules rules, Scales scales, Tally tally) {
    this.rules = rules;
    this.scales = scales;
    this.tally = tally;
  }

  void onWanted(Consumer<Prefix> listener) {
    onWanted = listener;
  }

  void wanted(Prefix prefix) {
    onWanted.accept(prefix);
  }

  /** Whether a bound that has just risen from {@code before} is worth a review. */
  boolean isWorthReview(Dossier dossier, int before) {
    long bound = (long) dossier.bound(ATTACK) * Weights.FULL;
    long step = STEP_POINTS * scales.seats().onePoint();
    return bound >= bar() && bound / step != (long) before * Weights.FULL / step;
  }

  /** Sates the case or stops doing so, and returns when that must be looked at again. */
  long review(Case open, Dossier dossier, long nowMillis) {
    long lastsMillis = rules.lifeMillis() - AHEAD_MILLIS;
    long afterMillis = nowMillis - lastsMillis + (open.sated ? 0 : SHORTEST_MILLIS);
    boolean isCandidate =
        dossier.settled
            && (long) dossier.bound(CLEAR) * Weights.FULL < scales.seats().floor()
            && (long) dossier.bound(ATTACK) * Weights.FULL >= bar();
    long quorumMillis =
        isCandidate
            ? tally.quorumMillis(dossier, ATTACK, scales.current(), bar(), afterMillis, nowMillis)
            : Stance.NEVER;
    if (dossier.spilled) {
      // Reading it back is dear, and repeats make about half of what comes count for nothing.
      long missing = bar() - tally.since(dossier, ATTACK, scales.current(), afterMillis, nowMillis);
      open.satingBound = dossier.bound(ATTACK) + (int) (2 * missing / Weights.FULL);
    }
    boolean was = open.sated;
    open.sated = quorumMillis != Stance.NEVER;
    if (was && !open.sated) {
      onWanted.accept(open.prefix);
    }
    return open.sated ? quorumMillis + lastsMillis : NOT_DUE;
  }

  private long bar() {
    return scales.seats().threshold() + LIARS_POINTS * scales.seats().onePoint();
  }
}
