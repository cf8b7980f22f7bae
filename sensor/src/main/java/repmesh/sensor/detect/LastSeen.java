package repmesh.sensor.detect;

/**
 * Counts how often a key has come with no pause of an hour, in fixed room. A key pushes out any
 * other in its slot, so the keys that come often are those that are kept.
 */
final class LastSeen {
  private static final int MEMORY_SECONDS = 3_600;
  private static final int MAX_COUNT = 0xff;
  private static final int HASH_SHIFT = 40;

  /** Each has 24 bits of a key's hash, 8 of its count, and the second when it last came. */
  private final long[] slots = new long[1 << 19];

  void add(long hash, long atMillis) {
    long count = Math.min(count(hash, atMillis) + 1, MAX_COUNT);
    slots[slot(hash)] =
        (hash >>> HASH_SHIFT << HASH_SHIFT)
            | (count << 32)
            | Integer.toUnsignedLong((int) (atMillis / 1000));
  }

  boolean has(long hash, long atMillis) {
    return count(hash, atMillis) > 0;
  }

  int count(long hash, long atMillis) {
    long entry = slots[slot(hash)];
    int ageSeconds = (int) (atMillis / 1000) - (int) entry;
    boolean isIt =
        (entry ^ hash) >>> HASH_SHIFT == 0 && Math.abs((long) ageSeconds) <= MEMORY_SECONDS;
    return isIt ? (int) (entry >>> 32) & MAX_COUNT : 0;
  }

  private int slot(long hash) {
    return (int) hash & (slots.length - 1);
  }
}
