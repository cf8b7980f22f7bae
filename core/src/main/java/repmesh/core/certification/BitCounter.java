package repmesh.core.certification;

import java.util.Arrays;
import java.util.BitSet;

/** Finds the bits that are set in enough masks, 64 at a time. */
final class BitCounter {
  /** Plane {@code i} has bit {@code i} of each count. A count overflows as it becomes enough. */
  private final long[][] planes;

  private final long[] enough;
  private final int size;
  private boolean isFull;

  /** Until so many more masks have come no bit is enough, so equal ones wait, and count at once. */
  private int lacking;

  private BitSet waiting = new BitSet();
  private int waitingTimes;

  BitCounter(int bits, int needed) {
    size = bits;
    lacking = needed;
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(needed);
    int start = (1 << width) - needed;
    enough = new long[Math.ceilDiv(bits, Long.SIZE)];
    planes = new long[width][enough.length];
    for (int plane = 0; plane < width; plane++) {
      Arrays.fill(planes[plane], (start >> plane & 1) == 0 ? 0 : -1L);
    }
  }

  /** Tells whether some bit has become enough. No mask may be changed afterwards. */
  boolean add(BitSet mask) {
    if (!mask.equals(waiting)) {
      countWaiting();
      waiting = mask;
    }
    waitingTimes++;
    return --lacking <= 0 && countWaiting();
  }

  private boolean countWaiting() {
    long gained = 0;
    long[] words = waitingTimes == 0 || isFull ? new long[0] : waiting.toLongArray();
    for (int word = 0; word < Math.min(words.length, enough.length); word++) {
      long bits = words[word] & ~enough[word];
      long carry = 0;
      for (int plane = 0; plane < planes.length; plane++) {
        long before = planes[plane][word];
        long added = (waitingTimes >> plane & 1) == 0 ? 0 : bits;
        planes[plane][word] = before ^ added ^ carry;
        carry = (before & added) | (carry & (before ^ added));
      }
      gained |= carry;
      enough[word] |= carry;
    }
    waitingTimes = 0;
    isFull |= gained != 0 && enough().nextClearBit(0) >= size;
    return gained != 0;
  }

  BitSet enough() {
    return BitSet.valueOf(enough);
  }
}
