package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;

/**
 * Which debts count, since at most f seats may be under full weight. A discredited seat holds its
 * place, whatever others do later. The rest are excused their {@link SharedDebt}, and the largest
 * fill the places that are left.
 */
final class Places {
  private final SharedDebt debtors;
  private final IntUnaryOperator debtOfSeat;
  private final int shared;
  private final IntSet unplaced = new IntOpenHashSet();

  Places(SharedDebt debtors, IntUnaryOperator debtOfSeat) {
    this.debtors = debtors;
    this.debtOfSeat = debtOfSeat;
    shared = debtors.in(seat -> debtors.holdsPlace(seat) ? 0 : debtOfSeat.applyAsInt(seat));
    debtors
        .seats()
        .filter(seat -> owed(seat) > Debt.FREE)
        .boxed()
        .sorted(
            Comparator.comparing((Integer seat) -> !debtors.holdsPlace(seat))
                .thenComparingInt(seat -> -owed(seat))
                .thenComparingInt(seat -> seat))
        .skip(debtors.places())
        .forEach(seat -> unplaced.add((int) seat));
  }

  /** Less what is shared. */
  int owed(int seat) {
    return debtOfSeat.applyAsInt(seat) - sharedBy(seat);
  }

  int sharedBy(int seat) {
    return debtors.holdsPlace(seat) ? 0 : shared;
  }

  int credibility(int seat) {
    return Debt.credibility(unplaced.contains(seat) ? 0 : owed(seat));
  }

  /** The most that any seat owes and does not pay for. */
  int mostExcused() {
    return shared + unplaced.intStream().map(seat -> owed(seat) - Debt.FREE).max().orElse(0);
  }
}
