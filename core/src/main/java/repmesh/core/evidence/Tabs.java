package repmesh.core.evidence;

import repmesh.core.log.Prefix;

/**
 * A table of packed {@link Tab}s that never grows. A prefix has a place in one set of eight slots.
 * A slot is two words: the top half of the address, and the tab beneath the prefix's length.
 */
final class Tabs {
  static final int NO_SLOT = -1;

  private static final int WAYS = 8;
  static final int SET_BYTES = WAYS * 2 * Long.BYTES;
  private static final long TAB_MASK = (1L << Tab.BITS) - 1;

  private final int sets;
  private final long[] words;

  /** The bottom halves of the addresses, once there is one that is not zero. */
  private long[] lows = {};

  Tabs(int sets) {
    this.sets = sets;
    this.words = new long[sets * WAYS * 2];
  }

  int slots() {
    return sets * WAYS;
  }

  int find(Prefix prefix, long key) {
    int first = firstSlot(key);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (words[2 * slot] == prefix.high()
          && words[2 * slot + 1] >>> Tab.BITS == shapeOf(prefix)
          && low(slot) == prefix.low()) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Loads each of the three cache lines that the key's set may lie on. */
  long touch(long key) {
    int first = 2 * firstSlot(key);
    return words[first] + words[first + WAYS] + words[first + 2 * WAYS - 1];
  }

  long touchAll() {
    return Prefetch.touchAll(words);
  }

  /** A free slot of the key's set, or else the one with the lowest bound. */
  int weakest(long key) {
    int first = firstSlot(key);
    int weakest = first;
    for (int slot = first; slot < first + WAYS; slot++) {
      if (isFree(slot)) {
        return slot;
      }
      weakest = Tab.boundOf(get(slot)) < Tab.boundOf(get(weakest)) ? slot : weakest;
    }
    return weakest;
  }

  /** Gives the slot to the prefix, with a blank tab. */
  void take(int slot, Prefix prefix) {
    words[2 * slot] = prefix.high();
    words[2 * slot + 1] = shapeOf(prefix) << Tab.BITS;
    if (prefix.low() != low(slot)) {
      lows = lows.length == 0 ? new long[slots()] : lows;
      lows[slot] = prefix.low();
    }
  }

  void free(int slot) {
    words[2 * slot + 1] = 0;
  }

  boolean isFree(int slot) {
    return words[2 * slot + 1] == 0;
  }

  long get(int slot) {
    return words[2 * slot + 1] & TAB_MASK;
  }

  void set(int slot, long packed) {
    words[2 * slot + 1] = (words[2 * slot + 1] & ~TAB_MASK) | packed;
  }

  Prefix prefix(int slot) {
    int shape = (int) (words[2 * slot + 1] >>> Tab.BITS);
    return new Prefix((shape & 1) != 0, words[2 * slot], low(slot), shape >>> 2);
  }

  private long low(int slot) {
    return lows.length == 0 ? 0 : lows[slot];
  }

  private int firstSlot(long key) {
    return Layout.place(key, 2, sets) * WAYS;
  }

  /** Never zero. */
  private static long shapeOf(Prefix prefix) {
    return (long) prefix.length() << 2 | 2 | (prefix.v6() ? 1 : 0);
  }
}
