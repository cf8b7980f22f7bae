package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import repmesh.core.evidence.Weights;

/**
 * Counts one seat's claims without those that liars could have confirmed. Each claim is shared
 * among its confirmers, and the f with the largest sums are left out. What remains is no more than
 * honest seats have confirmed.
 *
 * <p>A seat's share is the smaller the more it confirms. Otherwise liars could confirm everything,
 * and take most of each claim out with them. All sums are of integers, so no order matters.
 */
final class TrimmedCount {
  private static final long WHOLE = 1 << 24;
  private static final int SEAT_BITS = 16;

  /** Up to so many liars, one confirmer can charge a whole error. */
  private static final double FEW_LIARS = 2;

  /**
   * A claim, and the seats that confirmed it or its opposite.
   *
   * @param count how many are like it. Only right claims come in bulk
   */
  record Claim(int slot, int[] confirmers, int count) {
    /** The same at every node, in whatever order it heard of them. */
    static final Comparator<Claim> ORDER =
        Comparator.comparingInt(Claim::slot).thenComparing(Claim::confirmers, Arrays::compare);

    Claim(int slot, int[] confirmers) {
      this(slot, confirmers, 1);
    }
  }

  private final IntArrayList touched = new IntArrayList();

  // By confirmer, and 0 between calls.
  private int[] confirmed = {};
  private long[] sums = {};
  private double[] pulls = {};

  /** By slot, how many errors are left. A confirmer counts by its say. */
  Int2IntMap ofErrors(List<Claim> claims, Seats seats) {
    return count(claims, seats, seats::roughSay, WHOLE);
  }

  /**
   * The most that they can cost. The more seats there are, the more of them it takes to charge a
   * whole error, or rare complaints would add up against everyone.
   */
  int mostChargedFor(List<Claim> claims, Seats seats) {
    double most = Math.min(1, StrictMath.pow(FEW_LIARS / Math.max(1, seats.liarsAtMost()), 0.25));
    return count(claims, seats, seats::roughSay, (long) (most * WHOLE)).values().intStream().sum();
  }

  Int2IntMap ofRights(List<Claim> claims, Seats seats) {
    return count(claims, seats, _ -> Weights.FULL, WHOLE);
  }

  /** The claims are in the order of their slots, and no confirmer's say is 0. */
  private Int2IntMap count(List<Claim> claims, Seats seats, IntUnaryOperator say, long mostShare) {
    if (confirmed.length < seats.rows()) {
      confirmed = new int[seats.rows()];
      sums = new long[seats.rows()];
      pulls = new double[seats.rows()];
    }
    for (Claim claim : claims) {
      for (int seat : claim.confirmers) {
        if (confirmed[seat] == 0) {
          touched.add(seat);
        }
        confirmed[seat] += claim.count;
      }
    }
    var bySlot = new Int2IntOpenHashMap();
    if (touched.size() > seats.liarsAtMost()) {
      touched.forEach((int seat) -> pulls[seat] = (double) say.applyAsInt(seat) / confirmed[seat]);
      claims.forEach(claim -> share(claim, say, mostShare, true));
      leaveOutTheLargest(seats.liarsAtMost());
      long carried = 0;
      for (Claim claim : claims) {
        carried += share(claim, say, mostShare, false);
        bySlot.addTo(claim.slot, (int) (carried / WHOLE));
        carried %= WHOLE;
      }
    }
    touched.forEach((int seat) -> {
      confirmed[seat] = 0;
      sums[seat] = 0;
    });
    touched.clear();
    return bySlot;
  }

  /** Adds the shares to the sums, or else returns those of the seats that still have a sum. */
  private long share(Claim claim, IntUnaryOperator say, long mostShare, boolean isSumming) {
    double pull = 0;
    for (int seat : claim.confirmers) {
      pull += pulls[seat];
    }
    double scale = WHOLE / pull / Weights.FULL;
    long kept = 0;
    for (int seat : claim.confirmers) {
      long share = Math.min(mostShare, Math.round(pulls[seat] * scale * say.applyAsInt(seat)));
      share *= claim.count;
      sums[seat] += isSumming ? share : 0;
      kept += sums[seat] > 0 ? share : 0;
    }
    return kept;
  }

  private void leaveOutTheLargest(int most) {
    long[] bySum = new long[touched.size()];
    Arrays.setAll(bySum, i -> sums[touched.getInt(i)] << SEAT_BITS | touched.getInt(i));
    Arrays.sort(bySum);
    for (int i = bySum.length - most; i < bySum.length; i++) {
      sums[(char) bySum[i]] = 0;
    }
  }
}
