package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The errors that single seats hold against one debtor, and how many of them liars could have made
 * up. Each error is shared among those who allege it, and the f with the largest sums are left out.
 * What remains is no more than honest seats have alleged.
 *
 * <p>A seat's share is the smaller the more it alleges. Otherwise a liar's friends could allege all
 * its lies, and take most of each out with them.
 */
final class AllegedErrors {
  /** Of pairs of an error and a confirmer. To take fewer only leaves more errors standing. */
  private static final int MOST_PAIRS = 1 << 18;

  private record Allegation(int slot, int[] confirmers) {}

  private final List<Allegation> errors = new ArrayList<>();
  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
  private int pairs;

  void add(int slot, int[] confirmers) {
    if (pairs < MOST_PAIRS && confirmers.length > 0) {
      pairs += confirmers.length;
      errors.add(new Allegation(slot, confirmers));
      Arrays.stream(confirmers).forEach(seat -> counts.addTo(seat, 1));
    }
  }

  int pairs() {
    return pairs;
  }

  /** How many of each slot are left out. */
  Int2IntMap leftOut(int liarsAtMost) {
    var sums = new Int2DoubleOpenHashMap();
    for (Allegation error : errors) {
      double whole = sharesOf(error.confirmers);
      Arrays.stream(error.confirmers).forEach(seat -> sums.addTo(seat, shareOf(seat) / whole));
    }
    int[] seats = sums.keySet().intStream().sorted().toArray();
    IntArrays.stableSort(seats, (one, other) -> Double.compare(sums.get(other), sums.get(one)));
    var harshest = new IntOpenHashSet(seats, 0, Math.min(liarsAtMost, seats.length));

    errors.sort(Comparator.comparingInt(Allegation::slot));
    var bySlot = new Int2IntOpenHashMap();
    double carried = 0;
    for (Allegation error : errors) {
      int[] theirs = Arrays.stream(error.confirmers).filter(harshest::contains).toArray();
      carried += sharesOf(theirs) / sharesOf(error.confirmers);
      if (carried >= 1) {
        carried--;
        bySlot.addTo(error.slot, 1);
      }
    }
    return bySlot;
  }

  private double sharesOf(int[] confirmers) {
    return Arrays.stream(confirmers).mapToDouble(this::shareOf).sum();
  }

  private double shareOf(int seat) {
    return 1.0 / counts.get(seat);
  }
}
