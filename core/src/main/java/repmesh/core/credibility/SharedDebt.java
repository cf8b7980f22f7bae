package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import repmesh.core.roster.Roster;

/**
 * Finds the part of their debts that more seats share than can be liars. That part is the mark of a
 * fooled or faulty fleet, and counting it would stop real blocks too.
 */
final class SharedDebt {
  private final IntSet seats = new IntOpenHashSet();
  private final IntSet holders = new IntOpenHashSet();
  private final int mostDebtors;

  /** A key that weighs nothing, whatever it owes, takes one of the debtors' places. */
  SharedDebt(Roster roster, IntPredicate weighsNothing, Int2IntMap levels) {
    roster.seats().stream()
        .filter(reporter -> !weighsNothing.test(reporter.number()))
        .forEach(reporter -> seats.add(reporter.seat()));
    seats()
        .filter(seat -> levels.get(Account.PLACE.of(seat)) > 0)
        .filter(seat -> Debt.under(Account.ofVerdicts(seat, levels)) >= Debt.DISCREDITED)
        .forEach(holders::add);
    mostDebtors = Math.max(0, mostDebtors(roster) - (roster.seatCount() - seats.size()));
  }

  /** How many seats may be under full credibility. */
  static int mostDebtors(Roster roster) {
    return Math.max(1, roster.liarsAtMost());
  }

  IntStream seats() {
    return seats.intStream();
  }

  int places() {
    return mostDebtors;
  }

  boolean holdsPlace(int seat) {
    return holders.contains(seat);
  }

  /**
   * The least that must come off every debt to leave only so many debtors. It never moves by more
   * than some debt does, so nodes that differ a little on the debts differ as little on this.
   */
  int in(IntUnaryOperator debtOfSeat) {
    return among(seats, debtOfSeat);
  }

  /** The same, if only those reporters owe anything. */
  int among(IntSet debtors, IntUnaryOperator debtOfSeat) {
    var excess = new IntArrayList();
    for (int seat : debtors.toIntArray()) {
      int debt = debtOfSeat.applyAsInt(seat);
      if (debt > Debt.FREE && seats.contains(seat)) {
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
