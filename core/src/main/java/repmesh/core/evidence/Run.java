package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Keys in order, each with its packed verdicts in the order of their arrival, while they are sorted
 * or merged. A key is a prefix and a stance, in two words: see {@link PrefixTable#orderOf}.
 */
final class Run {
  /** The two words of a key, and where its verdicts end. */
  static final int KEY_INTS = 5;

  private static final int END = 4;

  /** May shorten the verdicts of the last key, before that is ended. */
  interface Joined {
    void key(int newerKey, int start);
  }

  private int[] keys = {};
  private int[] verdicts = {};
  private int keyCount;
  private int size;

  int keyCount() {
    return keyCount;
  }

  /** In verdicts. */
  int size() {
    return size;
  }

  int[] keys() {
    return keys;
  }

  int[] verdicts() {
    return verdicts;
  }

  long order(int key) {
    return join(keys[key * KEY_INTS], keys[key * KEY_INTS + 1]);
  }

  long low(int key) {
    return join(keys[key * KEY_INTS + 2], keys[key * KEY_INTS + 3]);
  }

  int start(int key) {
    return key == 0 ? 0 : end(key - 1);
  }

  int end(int key) {
    return keys[key * KEY_INTS + END];
  }

  /** Empties it, and makes room for so much. */
  void clear(int mostKeys, int mostVerdicts) {
    keys = IntArrays.grow(keys, mostKeys * KEY_INTS, 0);
    verdicts = IntArrays.grow(verdicts, mostVerdicts, 0);
    keyCount = 0;
    size = 0;
  }

  /** The caller has filled the arrays so far, or is about to. */
  void resize(int nextKeyCount, int nextSize) {
    keyCount = nextKeyCount;
    size = nextSize;
  }

  /** Becomes both, less the dead pages. {@code joined} is told of each key of the newer. */
  void merge(Run older, Run newer, PageTable.Dead dead, Joined joined) {
    clear(older.keyCount + newer.keyCount, older.size + newer.size);
    int next = 0;
    for (int key = 0; key < newer.keyCount; key++) {
      long order = newer.order(key);
      long low = newer.low(key);
      int same = next;
      while (same < older.keyCount && compare(older.order(same), older.low(same), order, low) < 0) {
        same++;
      }
      carryOver(older, next, same, dead);
      next = same;
      int start = size;
      if (next < older.keyCount && older.order(next) == order && older.low(next) == low) {
        append(older, next++, dead);
      }
      append(newer, key, dead);
      joined.key(key, start);
      endKey(order, low);
    }
    carryOver(older, next, older.keyCount, dead);
  }

  private void carryOver(Run from, int firstKey, int untilKey, PageTable.Dead dead) {
    for (int key = firstKey; key < untilKey; key++) {
      append(from, key, dead);
      endKey(from.order(key), from.low(key));
    }
  }

  /** Appends the verdicts of another run's key, but for those of dead pages. */
  void append(Run from, int key, PageTable.Dead dead) {
    int at = from.start(key);
    int end = from.end(key);
    for (int place; at < end && (place = dead.placeOf(from.verdicts[at])) < dead.limit(); at++) {
      verdicts[size] = from.verdicts[at];
      size += dead.has(place) ? 0 : 1;
    }
    System.arraycopy(from.verdicts, at, verdicts, size, end - at);
    size += end - at;
  }

  /** The verdicts since the last key are this one's. It is left out if there are none. */
  void endKey(long order, long low) {
    if (size > start(keyCount)) {
      int at = keyCount++ * KEY_INTS;
      keys[at] = (int) (order >>> Integer.SIZE);
      keys[at + 1] = (int) order;
      keys[at + 2] = (int) (low >>> Integer.SIZE);
      keys[at + 3] = (int) low;
      keys[at + END] = size;
    }
  }

  static int compare(long order, long low, long otherOrder, long otherLow) {
    return order != otherOrder ? Long.compare(order, otherOrder) : Long.compare(low, otherLow);
  }

  static long join(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }
}
