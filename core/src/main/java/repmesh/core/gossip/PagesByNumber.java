package repmesh.core.gossip;

import java.util.Arrays;

/**
 * Where one log's pages lie in a {@link ByteQueue}, in the order of their numbers. It is one array,
 * and learns only now and then what has left the queue, so a new page seldom misses the cache.
 */
final class PagesByNumber {
  private static final int LONGS = 3;

  /** Of each page: its number, its position, and its length with that of its head. */
  private long[] rows = {};

  private int size;
  private long lastNumber;
  private long leastPosition = Long.MAX_VALUE;

  /** Tells whether its number was free. If not, nothing changes. */
  boolean add(long number, long position, int headLength, int length, long firstKept) {
    if (number <= lastNumber || size * LONGS == rows.length) {
      dropBefore(firstKept);
      if (size * LONGS > rows.length * 3 / 4 - LONGS || size * LONGS < rows.length / 4 - LONGS) {
        rows = Arrays.copyOf(rows, (size + size / 2 + 2) * LONGS);
      }
    }
    int place = floor(number) + 1;
    boolean isFree = place == 0 || number > lastNumber || number(place - 1) != number;
    if (isFree) {
      System.arraycopy(rows, place * LONGS, rows, (place + 1) * LONGS, (size++ - place) * LONGS);
      rows[place * LONGS] = number;
      rows[place * LONGS + 1] = position;
      rows[place * LONGS + 2] = (long) headLength << Integer.SIZE | length;
      lastNumber = Math.max(lastNumber, number);
      leastPosition = Math.min(leastPosition, position);
    }
    return isFree;
  }

  long loadAhead() {
    return leastPosition + (size == 0 ? 0 : rows[size * LONGS - 1]);
  }

  void dropBefore(long firstKept) {
    if (leastPosition >= firstKept) {
      return;
    }
    int kept = 0;
    leastPosition = Long.MAX_VALUE;
    for (int place = 0; place < size; place++) {
      if (position(place) >= firstKept) {
        leastPosition = Math.min(leastPosition, position(place));
        System.arraycopy(rows, place * LONGS, rows, kept++ * LONGS, LONGS);
      }
    }
    size = kept;
  }

  /** The place of the highest number up to that one, or -1. */
  int floor(long number) {
    int low = number >= lastNumber ? size : 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) / 2;
      if (number(middle) <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  long number(int place) {
    return rows[place * LONGS];
  }

  long position(int place) {
    return rows[place * LONGS + 1];
  }

  int length(int place) {
    return (int) rows[place * LONGS + 2];
  }

  int headLength(int place) {
    return (int) (rows[place * LONGS + 2] >>> Integer.SIZE);
  }

  long bytes() {
    long bytes = 0;
    for (int place = 0; place < size; place++) {
      bytes += length(place);
    }
    return bytes;
  }
}
