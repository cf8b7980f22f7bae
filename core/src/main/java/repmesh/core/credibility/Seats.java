package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.evidence.Weights;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Who is scored, and how much each seat's confirmations weigh: its say. Immutable. */
final class Seats {
  private final Roster newest;
  private final Roster inForce;
  private final SharedDebt shared;
  private final int[] seatByKey;
  private final int[] says;
  private final BitSet counting = new BitSet();

  Seats(Roster newest, Weights weights, Int2IntMap levels, IntPredicate hasForked) {
    this.newest = newest;
    inForce = weights.roster();
    shared = new SharedDebt(inForce, hasForked, levels);
    seatByKey = newest.rows().stream().mapToInt(Reporter::seat).toArray();
    says = new int[seatByKey.length];
    Int2IntMap debts =
        Account.debtsBySeat(levels, seat -> levels.get(Account.CONFIRMATIONS.of(seat)));
    int excused = shared.among(debts.keySet(), debts);
    for (Reporter key : inForce.seats()) {
      long weight = weights.of(key.number());
      int credibility = Debt.credibility(debts.get(key.seat()) - excused);
      says[key.seat()] = (int) (weight * credibility / Weights.FULL);
      counting.set(key.seat(), weight > 0);
    }
  }

  /** Every seat's number is below this, and no guest's. */
  int rows() {
    return seatByKey.length;
  }

  /** Those that count, and those that wait to. */
  List<Reporter> listed() {
    return newest.listed();
  }

  /** A seat answers for all its keys, and a guest for itself. */
  int seatOf(int reporter) {
    return reporter < seatByKey.length ? seatByKey[reporter] : reporter;
  }

  boolean counts(int seat) {
    return counting.get(seat);
  }

  int say(int seat) {
    return says[seat];
  }

  /** Rounded down to a sixteenth, so that it seldom changes, and discredited seats have none. */
  int roughSay(int seat) {
    return says[seat] & -(Weights.FULL / 16);
  }

  boolean hasTheRoughSaysOf(Seats other) {
    return liarsAtMost() == other.liarsAtMost()
        && Arrays.equals(seatByKey, other.seatByKey)
        && counting.equals(other.counting)
        && IntStream.range(0, rows()).allMatch(seat -> roughSay(seat) == other.roughSay(seat));
  }

  /** The bar is set by the number of seats, so sinking others brings liars no closer to it. */
  boolean isQuorum(long say) {
    return 5 * say >= (long) inForce.seatCount() * Weights.FULL;
  }

  boolean areQuorum(int[] seats) {
    long say = 0;
    for (int seat : seats) {
      say += says[seat];
    }
    return isQuorum(say);
  }

  int liarsAtMost() {
    return inForce.liarsAtMost();
  }

  boolean areTooManyToBeLiars(BitSet seats) {
    var counted = (BitSet) seats.clone();
    counted.and(counting);
    return counted.cardinality() > SharedDebt.mostDebtors(inForce);
  }

  SharedDebt shared() {
    return shared;
  }
}
