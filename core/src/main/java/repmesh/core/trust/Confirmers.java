package repmesh.core.trust;

import java.util.Arrays;

/**
 * Who confirmed one prefix, which way and when last. There may be a million of these, so each is a
 * bare array, sorted by outcome and seat, and this class only names its bits. A long one has spare
 * places at its end, so that a crowd does not copy it for each of its members.
 */
final class Confirmers {
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final int STAMP_BITS = 44;
  private static final long STAMP_MASK = (1L << STAMP_BITS) - 1;
  private static final int SEAT_MASK = (1 << 16) - 1;
  private static final long ATTACK = 1L << (STAMP_BITS + 16);

  private static final long SPARE = Long.MAX_VALUE;
  private static final int FULL_PER_SPARE = 16;

  private Confirmers() {}

  static int count(long[] confirmers) {
    int lastPlaces = Math.min(confirmers.length, confirmers.length / FULL_PER_SPARE + 1);
    int from = confirmers.length - lastPlaces;
    return -Arrays.binarySearch(confirmers, from, confirmers.length, SPARE - 1) - 1;
  }

  static long pack(int seat, boolean attack, long stampMillis) {
    return (attack ? ATTACK : 0) | (long) seat << STAMP_BITS | (stampMillis & STAMP_MASK);
  }

  static int seat(long confirmation) {
    return (int) (confirmation >>> STAMP_BITS) & SEAT_MASK;
  }

  static boolean isAttack(long confirmation) {
    return (confirmation & ATTACK) != 0;
  }

  static long stampMillis(long confirmation) {
    return confirmation & STAMP_MASK;
  }

  /** Adds a confirmation, to a copy if there is no room, or moves the stamp of a repeated one. */
  static long[] with(long[] confirmers, long confirmation) {
    int at = firstFrom(confirmers, confirmation & ~STAMP_MASK);
    if (at < confirmers.length && (confirmers[at] ^ confirmation) >>> STAMP_BITS == 0) {
      confirmers[at] = Math.max(confirmers[at], confirmation);
      return confirmers;
    }
    int count = count(confirmers);
    long[] more = confirmers;
    if (count == confirmers.length) {
      more = Arrays.copyOf(confirmers, count + 1 + count / FULL_PER_SPARE);
      Arrays.fill(more, count, more.length, SPARE);
    }
    System.arraycopy(confirmers, at, more, at + 1, count - at);
    more[at] = confirmation;
    return more;
  }

  /** The latest time from which confirmations of the outcome make a quorum, or {@link #NEVER}. */
  static long quorumMillis(long[] confirmers, boolean attack, Say say) {
    int firstAttack = firstFrom(confirmers, ATTACK);
    int from = attack ? firstAttack : 0;
    int count = attack ? count(confirmers) - firstAttack : firstAttack;
    if (count <= say.liarsAtMost()) {
      return NEVER;
    }
    long[] byStamp = new long[count];
    Arrays.setAll(
        byStamp, i -> stampMillis(confirmers[from + i]) << 16 | seat(confirmers[from + i]));
    Arrays.sort(byStamp);
    long total = 0;
    for (int i = count - 1; i >= 0; i--) {
      total += say.of((int) byStamp[i] & SEAT_MASK);
      if (say.isQuorum(total)) {
        return byStamp[i] >>> 16;
      }
    }
    return NEVER;
  }

  private static int firstFrom(long[] confirmers, long least) {
    int found = Arrays.binarySearch(confirmers, least);
    return found >= 0 ? found : -found - 1;
  }
}
