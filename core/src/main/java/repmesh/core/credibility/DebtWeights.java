package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import repmesh.core.evidence.Weights;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/** The weights that follow from the certified debts. Every node that holds them gets the same. */
public final class DebtWeights {
  private DebtWeights() {}

  /**
   * A key that has forked or is retired weighs nothing, though the roster in force counts it. The
   * {@link Places} are given out last, so whatever is certified, debts and forks together keep at
   * most f seats under full weight, unless more have forked.
   */
  public static Weights of(
      CertifiedDebts debts,
      Roster inForce,
      Rules rules,
      IntPredicate hasForked,
      IntPredicate isRetired) {
    IntUnaryOperator bySeat = bySeat(debts, inForce, hasForked);
    int[] byKey = new int[inForce.rows().size()];
    for (Reporter key : inForce.seats()) {
      if (!hasForked.test(key.number()) && !isRetired.test(key.number())) {
        byKey[key.number()] = bySeat.applyAsInt(key.seat());
      }
    }
    return new Weights(inForce, rules.threshold(), byKey);
  }

  /** What each seat's record is worth, to whichever key holds it. */
  static IntUnaryOperator bySeat(CertifiedDebts debts, Roster inForce, IntPredicate hasForked) {
    Int2IntMap levels = debts.levels();
    Int2IntMap bySeat = Account.debtsBySeat(levels, seat -> Account.ofVerdicts(seat, levels));
    return new Places(new SharedDebt(inForce, hasForked, levels), bySeat)::credibility;
  }
}
