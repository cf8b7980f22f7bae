package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Sorts words by their top bits, as unsigned, and keeps the order of those that tie. */
final class RadixSort {
  private static final int MOST_DIGIT_BITS = 11;

  private final int[] starts = new int[(1 << MOST_DIGIT_BITS) + 1];
  private long[] spare = {};

  /** Sorts by all bits from {@code lowestBit} up, which is at least 20. */
  void sort(LongArrayList list, int lowestBit) {
    long[] words = list.elements();
    int size = list.size();
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = 0; i < size; i++) {
      least = Math.min(least, words[i] >>> lowestBit);
      most = Math.max(most, words[i] >>> lowestBit);
    }
    spare = spare.length < size ? new long[2 * size] : spare;
    // Digits with more values than there are words would cost more to count than they save.
    int digitBits =
        Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(size), 4, MOST_DIGIT_BITS);
    int mask = (1 << digitBits) - 1;
    for (int shift = 0; size > 1 && (most - least) >>> shift != 0; shift += digitBits) {
      Arrays.fill(starts, 0, mask + 2, 0);
      for (int i = 0; i < size; i++) {
        starts[((int) (((words[i] >>> lowestBit) - least) >>> shift) & mask) + 1]++;
      }
      for (int digit = 0; digit < mask; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (int i = 0; i < size; i++) {
        spare[starts[(int) (((words[i] >>> lowestBit) - least) >>> shift) & mask]++] = words[i];
      }
      System.arraycopy(spare, 0, words, 0, size);
    }
  }
}
