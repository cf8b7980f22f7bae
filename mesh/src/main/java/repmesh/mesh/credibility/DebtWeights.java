package repmesh.mesh.credibility;

import java.util.function.IntPredicate;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.mesh.evidence.Weights;

/** The weights that follow from the certified debts. Every node that holds them gets the same. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class DebtWeights {
  private DebtWeights() {}

  /** A key that has forked or is retired weighs nothing, though the roster in force counts it. */
  public static Weights of(
      CertifiedDebts debts,
      Roster inForce,
      Rules rules,
      IntPredicate hasForked,
      IntPredicate isRetired) {
    int[] byKey = new int[inForce.rows().size()];
    for (Reporter seat : inForce.seats()) {
      byKey[seat.number()] = hasForked.or(isRetired).test(seat.number()) ? 0 : Weights.FULL;
    }
    return new Weights(inForce, rules.threshold(), byKey);
  }
}
