package repmesh.core.evidence;

import java.util.Arrays;

/** One reporter's verdicts by minute, in one array, since each page adds to it. */
final class MinuteCounts {
  /** Older minutes are counted, and dropped, together. */
  private static final int MOST_MINUTES = 128;

  /** A minute's time and its count, in turn. The newest come first. */
  private long[] pairs = {};

  private int used;

  boolean isEmpty() {
    return used == 0;
  }

  /** Of the oldest. */
  long firstMillis() {
    return pairs[used - 2];
  }

  /** Returns the oldest's count. */
  long removeFirst() {
    used -= 2;
    return pairs[used + 1];
  }

  long countAfter(long millis) {
    long count = 0;
    for (int at = 0; at < used && pairs[at] > millis; at += 2) {
      count += pairs[at + 1];
    }
    return count;
  }

  /** The highest count of minutes that lie within so long a time together. */
  long mostWithin(long millis) {
    long most = 0;
    long count = 0;
    for (int oldest = 0, newest = 0; oldest < used; oldest += 2) {
      count += pairs[oldest + 1];
      for (; pairs[newest] - pairs[oldest] >= millis; newest += 2) {
        count -= pairs[newest + 1];
      }
      most = Math.max(most, count);
    }
    return most;
  }

  void add(long minuteMillis, long count) {
    int at = 0;
    while (at < used && pairs[at] > minuteMillis) {
      at += 2;
    }
    if (at == used || pairs[at] != minuteMillis) {
      pairs = used < pairs.length ? pairs : Arrays.copyOf(pairs, used + 8);
      System.arraycopy(pairs, at, pairs, at + 2, used - at);
      pairs[at] = minuteMillis;
      pairs[at + 1] = 0;
      used += 2;
    }
    pairs[at + 1] += count;
    if (used > 2 * MOST_MINUTES) {
      long oldest = removeFirst();
      pairs[used - 1] += oldest;
    }
  }
}
