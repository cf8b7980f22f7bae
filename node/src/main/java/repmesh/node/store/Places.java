package repmesh.node.store;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the pages of one log lie: a sorted map from number to int, at five bytes a page. */
final class Places {
  private static final int SHIFT = 6;

  /** Sixty-four numbers in a row. Shifts of a long take the number modulo 64 by themselves. */
  private static final class Row {
    long present;
    final int[] places = new int[Long.SIZE];
  }

  private final TreeMap<Long, Row> rows = new TreeMap<>();

  /** Pages mostly come in order, and a walk down the tree is a wait for memory at each step. */
  private @Nullable Row lastPut;

  private long lastPutKey;

  void put(long number, int place) {
    // An empty row has left the tree.
    if (lastPut == null || lastPutKey != number >> SHIFT || lastPut.present == 0) {
      lastPutKey = number >> SHIFT;
      lastPut = rows.computeIfAbsent(lastPutKey, _ -> new Row());
    }
    Row row = lastPut;
    row.present |= 1L << number;
    row.places[(int) (number % Long.SIZE)] = place;
  }

  /** The place as an unsigned number, or -1. */
  long get(long number) {
    Row row = rows.get(number >> SHIFT);
    return row == null || (row.present & 1L << number) == 0
        ? -1
        : Integer.toUnsignedLong(row.places[(int) (number % Long.SIZE)]);
  }

  void remove(long number) {
    rows.computeIfPresent(
        number >> SHIFT,
        (_, row) -> {
          row.present &= ~(1L << number);
          return row.present == 0 ? null : row;
        });
  }

  int size() {
    return rows.values().stream().mapToInt(row -> Long.bitCount(row.present)).sum();
  }

  /** The highest number, or 0. */
  long highest() {
    var last = rows.lastEntry();
    return last == null
        ? 0
        : ((last.getKey() + 1) << SHIFT) - 1 - Long.numberOfLeadingZeros(last.getValue().present);
  }

  /** The lowest number that is at least {@code from}, or 0. */
  long ceiling(long from) {
    for (var row : rows.tailMap(from >> SHIFT, true).entrySet()) {
      long first = row.getKey() << SHIFT;
      long present = row.getValue().present & (first < from ? -1L << from : -1L);
      if (present != 0) {
        return first + Long.numberOfTrailingZeros(present);
      }
    }
    return 0;
  }

  /** The highest number that is at most {@code to}, or 0. */
  long floor(long to) {
    for (var row : rows.headMap(to >> SHIFT, true).reversed().entrySet()) {
      long last = (row.getKey() << SHIFT) + Long.SIZE - 1;
      long present = row.getValue().present & (last > to ? -1L >>> (last - to) : -1L);
      if (present != 0) {
        return last - Long.numberOfLeadingZeros(present);
      }
    }
    return 0;
  }

  long firstMissing(long from) {
    long number = from;
    for (Row row; (row = rows.get(number >> SHIFT)) != null; ) {
      long first = number >> SHIFT << SHIFT;
      long missing = ~row.present & -1L << number;
      number = first + Long.numberOfTrailingZeros(missing);
      if (missing != 0) {
        break;
      }
    }
    return number;
  }
}
