package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Finds the part of their debts that more seats share than can be liars. That part is the mark of a
 * fooled or faulty fleet, and counting it would stop real blocks too.
 */
final class SharedDebt {
  private final BitSet seats = new BitSet();
  private final BitSet holders = new BitSet();
  private final int mostDebtors;

  /** A key that weighs nothing, whatever it owes, takes one of the debtors' places. */
  SharedDebt(Roster roster, IntPredicate weighsNothing, Int2IntMap levels) {
    for (Reporter key : roster.seats()) {
      if (!weighsNothing.test(key.number())) {
        seats.set(key.seat());
      }
    }
    levels
        .keySet()
        .intStream()
        .filter(Account.PLACE::has)
        .map(Account::seatOf)
        .filter(seat -> Debt.under(Account.ofVerdicts(seat, levels)) >= Debt.DISCREDITED)
        .forEach(holders::set);
    holders.and(seats);
    mostDebtors = Math.max(0, mostDebtors(roster) - (roster.seatCount() - seats.cardinality()));
  }

  /** How many seats may be under full credibility. */
  static int mostDebtors(Roster roster) {
    return Math.max(1, roster.liarsAtMost());
  }

  boolean counts(int seat) {
    return seats.get(seat);
  }

  int places() {
    return mostDebtors;
  }

  boolean holdsPlace(int seat) {
    return holders.get(seat);
  }

  /**
   * The least that must come off every debt to leave only so many debtors. It never moves by more
   * than some debt does, so nodes that differ a little on the debts differ as little on this.
   */
  int among(IntSet debtors, IntUnaryOperator debtOfSeat) {
    if (debtors.size() <= mostDebtors) {
      return 0;
    }
    var excess = new IntArrayList();
    for (int seat : debtors.toIntArray()) {
      int debt = debtOfSeat.applyAsInt(seat);
      if (debt > Debt.FREE && seats.get(seat)) {
        excess.add(debt - Debt.FREE);
      }
    }
    if (excess.size() <= mostDebtors) {
      return 0;
    }
    Arrays.sort(excess.elements(), 0, excess.size());
    return excess.getInt(excess.size() - 1 - mostDebtors);
  }
}
