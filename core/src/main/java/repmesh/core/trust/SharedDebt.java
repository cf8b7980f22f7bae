package repmesh.core.trust;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Finds the part of their debts that more seats share than can be liars. That part is the mark of a
 * fooled or faulty fleet, and counting it would stop real blocks too.
 */
final class SharedDebt {
  private final int[] seats;
  private final int mostDebtors;

  /** A key that has forked weighs nothing, so it takes one of the debtors' places. */
  SharedDebt(Roster roster, IntPredicate hasForked) {
    seats =
        roster.seats().stream()
            .filter(reporter -> !hasForked.test(reporter.number()))
            .mapToInt(Reporter::seat)
            .toArray();
    int forked = roster.seatCount() - seats.length;
    mostDebtors = Math.max(0, mostDebtors(roster.liarsAtMost()) - forked);
  }

  /** How many seats may be under full credibility. */
  static int mostDebtors(int liarsAtMost) {
    return Math.max(1, liarsAtMost);
  }

  /** The seats whose debts are compared. Not to be changed. */
  int[] seats() {
    return seats;
  }

  /**
   * The least that must come off every debt to leave only as many seats under full credibility as
   * can be liars, or one. It never moves by more than some debt does, so nodes that differ a little
   * on the debts differ as little on this. In {@link Debt#ERROR}s.
   */
  int in(IntUnaryOperator errorsBySeat) {
    int[] excess = new int[seats.length];
    int debtors = 0;
    for (int seat : seats) {
      excess[debtors] = errorsBySeat.applyAsInt(seat) - Debt.FORGIVEN;
      debtors += excess[debtors] > 0 ? 1 : 0;
    }
    if (debtors <= mostDebtors) {
      return 0;
    }
    Arrays.sort(excess, 0, debtors);
    return excess[debtors - 1 - mostDebtors];
  }
}
