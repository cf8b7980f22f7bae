package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;
import java.util.function.IntConsumer;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;

/**
 * Who confirmed one prefix, which way and when last. There may be a million of these, so a
 * confirmation is a {@code long}, and they are sorted by outcome and seat.
 */
final class Confirmers {
  private static final int SEAT_BITS = 16;
  private static final int SEAT_MASK = (1 << SEAT_BITS) - 1;
  private static final int STAMP_BITS = 46;
  private static final long STAMP_MASK = (1L << STAMP_BITS) - 1;
  private static final long ATTACK = 1L << (STAMP_BITS + SEAT_BITS);

  /** Receives confirmations. */
  interface Visitor {
    void confirmation(int seat, Stance stance, long stampMillis);
  }

  private long[] packed = new long[1];
  private int count;
  private int payer;

  int count() {
    return count;
  }

  /** The seat that is charged for the prefix. */
  int payer() {
    return payer;
  }

  void chargeTo(int seat) {
    payer = seat;
  }

  boolean has(int seat, Stance stance) {
    long claim = claimOf(seat, stance);
    int at = firstFrom(claim);
    return at < count && (packed[at] & ~STAMP_MASK) == claim;
  }

  /** Tells whether it is new. A repeat only moves the stamp on. */
  boolean add(int seat, Stance stance, long stampMillis) {
    long claim = claimOf(seat, stance);
    long confirmation = claim | (stampMillis & STAMP_MASK);
    int at = firstFrom(claim);
    if (at < count && (packed[at] & ~STAMP_MASK) == claim) {
      packed[at] = Math.max(packed[at], confirmation);
      return false;
    }
    if (count == packed.length) {
      packed = Arrays.copyOf(packed, count + 1 + count / 2);
    }
    System.arraycopy(packed, at, packed, at + 1, count++ - at);
    packed[at] = confirmation;
    return true;
  }

  /** Those of both, from that time on. */
  Confirmers with(Confirmers other, long fromMillis) {
    long[] all = new long[count + other.count];
    int size = 0;
    for (int own = 0, theirs = 0; own < count || theirs < other.count; ) {
      boolean isOwn = theirs == other.count || (own < count && packed[own] <= other.packed[theirs]);
      long next = isOwn ? packed[own++] : other.packed[theirs++];
      if ((next & STAMP_MASK) >= fromMillis) {
        size -= size > 0 && (all[size - 1] ^ next) <= STAMP_MASK ? 1 : 0;
        all[size++] = next;
      }
    }
    var both = new Confirmers();
    both.packed = Arrays.copyOf(all, size);
    both.count = size;
    return both;
  }

  boolean isLike(Confirmers other) {
    return Arrays.equals(packed, 0, count, other.packed, 0, other.count);
  }

  /** Whether more seats than that have confirmed one outcome. */
  boolean areOver(int seats) {
    return count > seats && Math.max(firstFrom(ATTACK), count - firstFrom(ATTACK)) > seats;
  }

  void forEach(Visitor visitor) {
    for (int i = 0; i < count; i++) {
      Stance stance = packed[i] >= ATTACK ? Stance.ATTACK : Stance.CLEAR;
      visitor.confirmation(seatAt(i), stance, packed[i] & STAMP_MASK);
    }
  }

  /** The seats that confirmed the outcome in that span, and have a rough say. */
  int[] withASay(Stance stance, long fromMillis, long untilMillis, Seats seats) {
    int first = stance == Stance.ATTACK ? firstFrom(ATTACK) : 0;
    int end = stance == Stance.ATTACK ? count : firstFrom(ATTACK);
    int[] found = new int[end - first];
    int size = 0;
    for (int i = first; i < end; i++) {
      long stampMillis = packed[i] & STAMP_MASK;
      found[size] = seatAt(i);
      size +=
          stampMillis >= fromMillis && stampMillis < untilMillis && seats.roughSay(seatAt(i)) > 0
              ? 1
              : 0;
    }
    return size == found.length ? found : Arrays.copyOf(found, size);
  }

  void dropBefore(long millis, IntConsumer droppedSeat) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if ((packed[i] & STAMP_MASK) >= millis) {
        packed[kept++] = packed[i];
      } else {
        droppedSeat.accept(seatAt(i));
      }
    }
    count = kept;
    if (count < packed.length / 2) {
      packed = Arrays.copyOf(packed, count);
    }
  }

  long newestMillis() {
    long newestMillis = NEVER;
    for (int i = 0; i < count; i++) {
      newestMillis = Math.max(newestMillis, packed[i] & STAMP_MASK);
    }
    return newestMillis;
  }

  /** The latest time from which confirmations of the outcome make a quorum, or NEVER. */
  long quorumMillis(Stance stance, Seats seats) {
    int firstAttack = firstFrom(ATTACK);
    int from = stance == Stance.ATTACK ? firstAttack : 0;
    int size = stance == Stance.ATTACK ? count - firstAttack : firstAttack;
    if (size <= seats.liarsAtMost()) {
      return NEVER;
    }
    long[] byStamp = new long[size];
    Arrays.setAll(byStamp, i -> (packed[from + i] & STAMP_MASK) << SEAT_BITS | seatAt(from + i));
    Arrays.sort(byStamp);
    long say = 0;
    for (int i = size - 1; i >= 0; i--) {
      say += seats.say((int) byStamp[i] & SEAT_MASK);
      if (seats.isQuorum(say)) {
        return byStamp[i] >>> SEAT_BITS;
      }
    }
    return NEVER;
  }

  /** Whether those that confirmed the outcome make no quorum if f of them are liars. */
  boolean areNarrow(Stance stance, Seats seats) {
    long say = -(long) seats.liarsAtMost() * Weights.FULL;
    for (int i = 0; i < count; i++) {
      say += (packed[i] >= ATTACK) == (stance == Stance.ATTACK) ? seats.say(seatAt(i)) : 0;
    }
    return !seats.isQuorum(say);
  }

  private static long claimOf(int seat, Stance stance) {
    return (stance == Stance.ATTACK ? ATTACK : 0) | (long) seat << STAMP_BITS;
  }

  int seatAt(int index) {
    return (int) (packed[index] >>> STAMP_BITS) & SEAT_MASK;
  }

  private int firstFrom(long least) {
    int found = Arrays.binarySearch(packed, 0, count, least);
    return found >= 0 ? found : -found - 1;
  }
}
