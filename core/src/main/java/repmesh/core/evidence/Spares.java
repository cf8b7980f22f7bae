package repmesh.core.evidence;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Arrays of marks that are kept for use again. A cached dossier lives just long enough to grow old,
 * and old garbage costs a long pause to collect.
 */
final class Spares {
  private static final int SHORTEST = 64;

  /** Lengths have this many bits after the first, so each is at most a quarter over the last. */
  private static final int STEP_BITS = 2;

  private final List<ArrayDeque<long[]>> byLength =
      Stream.generate(() -> new ArrayDeque<long[]>(0)).limit(Integer.SIZE << STEP_BITS).toList();
  private long roomBytes;

  Spares(long mostBytes) {
    roomBytes = mostBytes;
  }

  /** An array of at least this length, which may hold anything. */
  long[] take(int length) {
    if (length < SHORTEST) {
      return new long[length + length / 4];
    }
    int step = Integer.highestOneBit(length) >> STEP_BITS;
    int rounded = Math.ceilDiv(length, step) * step;
    long[] spare = byLength.get(indexOf(rounded)).pollLast();
    roomBytes += spare == null ? 0 : (long) Long.BYTES * spare.length;
    return spare == null ? new long[rounded] : spare;
  }

  void give(long[] array) {
    long bytes = (long) Long.BYTES * array.length;
    if (array.length >= SHORTEST && bytes <= roomBytes) {
      roomBytes -= bytes;
      byLength.get(indexOf(array.length)).addLast(array);
    }
  }

  private static int indexOf(int length) {
    int shift = Integer.numberOfTrailingZeros(Integer.highestOneBit(length)) - STEP_BITS;
    return (shift << STEP_BITS) + (length >> shift);
  }
}
