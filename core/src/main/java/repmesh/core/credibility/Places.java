package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;

/**
 * Which debts count, since at most f seats may be under full weight. A discredited seat holds its
 * place, whatever others do later. The rest are excused their {@link SharedDebt}, and the largest
 * fill the places that are left.
 */
final class Places {
  private final SharedDebt debtors;
  private final Int2IntMap debts;
  private final int shared;
  private final IntSet unplaced = new IntOpenHashSet();

  /** The debts are by seat. */
  Places(SharedDebt debtors, Int2IntMap debts) {
    this.debtors = debtors;
    this.debts = debts;
    shared = debtors.among(debts.keySet(), seat -> debtors.holdsPlace(seat) ? 0 : debts.get(seat));
    if (debts.size() <= debtors.places()) {
      return;
    }
    debts
        .keySet()
        .intStream()
        .filter(debtors::counts)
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
    return debts.get(seat) - sharedBy(seat);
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
