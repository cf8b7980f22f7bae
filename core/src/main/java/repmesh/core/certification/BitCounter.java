package repmesh.core.certification;

import java.util.BitSet;

/** Counts in how many masks each bit is set, 64 bits at a time. */
final class BitCounter {
  /** For each word, so many planes in a row. Plane {@code i} has bit {@code i} of each count. */
  private final int width;

  private final long[] planes;

  /** No count is higher. */
  private int masks;

  /** No count may pass {@code most}. */
  BitCounter(int bits, int most) {
    width = Integer.SIZE - Integer.numberOfLeadingZeros(most);
    planes = new long[Math.ceilDiv(bits, Long.SIZE) * width];
  }

  BitCounter(BitCounter other) {
    width = other.width;
    planes = other.planes.clone();
    masks = other.masks;
  }

  /**
   * Counts the bits that a mask has gained, and tells whether one of them has come to that count.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean add(long[] before, long[] after, int count) {
    masks += before.length == 0 && after.length > 0 ? 1 : 0;
    long reached = 0;
    for (int word = 0; word < after.length && before != after; word++) {
      long gained = word < before.length ? after[word] & ~before[word] : after[word];
      long carry = gained;
      for (int at = word * width; carry != 0; at++) {
        planes[at] ^= carry;
        carry &= ~planes[at];
      }
      for (int plane = 0; masks >= count && plane < width && gained != 0; plane++) {
        gained &= planes[word * width + plane] ^ ((count >> plane & 1) - 1L);
      }
      reached |= gained;
    }
    return masks >= count && reached != 0;
  }

  BitSet atLeast(int count) {
    var enough = new long[planes.length / width];
    for (int word = 0; word < enough.length; word++) {
      long bits = -1;
      for (int plane = 0; plane < width; plane++) {
        long next = planes[word * width + plane];
        bits = (count >> plane & 1) == 0 ? bits | next : bits & next;
      }
      enough[word] = bits;
    }
    return BitSet.valueOf(enough);
  }
}
