package repmesh.sensor.detect;

/**
 * Counts how often a key has come with no pause of an hour, in fixed room. A key pushes out any
 * other in its slot, so the keys that come often are those that are kept.
 */
final class LastSeen {
  private static final int MEMORY_SECONDS = 3_600;
  private static final int MAX_COUNT = 0xff;
  private static final int HASH_SHIFT = 40;
  private static final int BATCH = 32;

  /** Each has 24 bits of a key's hash, 8 of its count, and the second when it last came. */
  private final long[] slots = new long[1 << 19];

  /** Keys are filed in batches, so that the waits for their slots' memory overlap. */
  private final long[] waiting = new long[BATCH];

  private final long[] waitingMillis = new long[BATCH];
  private int waitingCount;

  void add(long hash, long atMillis) {
    waiting[waitingCount] = hash;
    waitingMillis[waitingCount++] = atMillis;
    if (waitingCount == BATCH) {
      fileAll();
    }
  }

  /** Keeps a known key for another hour without counting it, and tells whether it was known. */
  boolean renew(long hash, long atMillis) {
    fileAll();
    boolean isKnown = filed(hash, atMillis) > 0;
    if (isKnown) {
      file(hash, atMillis, 0);
    }
    return isKnown;
  }

  /** Takes that much off the key's count if it has as much, and tells whether it had. */
  boolean take(long hash, long atMillis, int count) {
    fileAll();
    boolean hasEnough = filed(hash, atMillis) >= count;
    if (hasEnough) {
      file(hash, atMillis, -count);
    }
    return hasEnough;
  }

  private void fileAll() {
    for (int i = 0; i < waitingCount; i++) {
      file(waiting[i], waitingMillis[i], 1);
    }
    waitingCount = 0;
  }

  boolean has(long hash, long atMillis) {
    return count(hash, atMillis) > 0;
  }

  int count(long hash, long atMillis) {
    int count = filed(hash, atMillis);
    for (int i = 0; i < waitingCount; i++) {
      if (waiting[i] == hash && Math.abs(atMillis - waitingMillis[i]) / 1000 <= MEMORY_SECONDS) {
        count++;
      }
    }
    return Math.min(count, MAX_COUNT);
  }

  private void file(long hash, long atMillis, int more) {
    int before = filed(hash, atMillis);
    long count = Math.min(before + more, MAX_COUNT);
    int second = (int) (atMillis / 1000);
    int last = (int) slots[slot(hash)];
    // Records come out of order.
    int newest = before > 0 && last - second > 0 ? last : second;
    slots[slot(hash)] =
        (hash >>> HASH_SHIFT << HASH_SHIFT) | (count << 32) | Integer.toUnsignedLong(newest);
  }

  private int filed(long hash, long atMillis) {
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
