package repmesh.core.certification;

import java.util.Arrays;
import java.util.BitSet;

/** Finds the bits that are set in enough masks, 64 at a time. */
final class BitCounter {
  /** Plane {@code i} has bit {@code i} of each count. A count overflows as it becomes enough. */
  private final long[][] planes;

  private final long[] enough;

  BitCounter(int bits, int needed) {
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(needed);
    int start = (1 << width) - needed;
    enough = new long[Math.ceilDiv(bits, Long.SIZE)];
    planes = new long[width][enough.length];
    for (int plane = 0; plane < width; plane++) {
      Arrays.fill(planes[plane], (start >> plane & 1) == 0 ? 0 : -1L);
    }
  }

  /** Tells whether some bit has become enough. */
  boolean add(long[] words) {
    long gained = 0;
    for (int word = 0; word < Math.min(words.length, enough.length); word++) {
      long carry = words[word] & ~enough[word];
      for (int plane = 0; plane < planes.length && carry != 0; plane++) {
        long before = planes[plane][word];
        planes[plane][word] = before ^ carry;
        carry &= before;
      }
      gained |= carry;
      enough[word] |= carry;
    }
    return gained != 0;
  }

  BitSet enough() {
    return BitSet.valueOf(enough);
  }
}
