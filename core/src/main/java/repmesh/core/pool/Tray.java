package repmesh.core.pool;

import java.util.Arrays;
import repmesh.core.log.Prefix;

/**
 * The verdicts that wait for one drawer, and how many there are for each of some groups of keys.
 */
final class Tray {
  /** A count stops here. */
  static final int MOST_COUNTED = Byte.MAX_VALUE;

  /** Takes a verdict that has waited. It must not add to the tray. */
  interface Taker {
    void take(Prefix prefix, long mark);
  }

  private static final int WORDS = 3;
  private static final int LENGTH_BITS = 8;

  /** For each verdict its mark, the top of its address, and its group above the prefix's shape. */
  private final long[] words;

  private final byte[] counts;
  private int size;

  Tray(int capacity) {
    words = new long[WORDS * capacity];
    counts = new byte[2 * capacity];
  }

  static boolean fits(Prefix prefix) {
    return prefix.low() == 0;
  }

  /** No fewer than the verdicts on the key that came since the tray was last emptied. */
  int count(long key) {
    return counts[groupOf(key)];
  }

  void add(Prefix prefix, long key, long mark) {
    int group = groupOf(key);
    counts[group] = (byte) Math.min(MOST_COUNTED, counts[group] + 1);
    words[WORDS * size] = mark;
    words[WORDS * size + 1] = prefix.high();
    words[WORDS * size++ + 2] =
        ((long) group << LENGTH_BITS | prefix.length()) << 1 | (prefix.v6() ? 1 : 0);
  }

  boolean isFull() {
    return WORDS * size == words.length;
  }

  /** Hands over the key's group, which then counts as {@link #MOST_COUNTED}. */
  void takeGroup(long key, Taker taker) {
    int group = groupOf(key);
    int kept = 0;
    for (int at = 0; at < WORDS * size; at += WORDS) {
      if (words[at + 2] >>> (LENGTH_BITS + 1) == group) {
        taker.take(prefixAt(at), words[at]);
      } else {
        words[kept++] = words[at];
        words[kept++] = words[at + 1];
        words[kept++] = words[at + 2];
      }
    }
    size = kept / WORDS;
    counts[group] = MOST_COUNTED;
  }

  int size() {
    return size;
  }

  Prefix prefix(int index) {
    return prefixAt(WORDS * index);
  }

  long mark(int index) {
    return words[WORDS * index];
  }

  void clear() {
    size = 0;
    Arrays.fill(counts, (byte) 0);
  }

  private Prefix prefixAt(int at) {
    int shape = (int) words[at + 2];
    return new Prefix((shape & 1) != 0, words[at + 1], 0, shape >>> 1 & ((1 << LENGTH_BITS) - 1));
  }

  private int groupOf(long key) {
    return Layout.place(key, 2, counts.length);
  }
}
