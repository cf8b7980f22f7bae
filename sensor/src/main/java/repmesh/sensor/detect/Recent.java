package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salted;

/**
 * A table that forgets nothing until it is full, and then the keys used longest ago. Expired keys
 * go first, and then those used once, so a flood from random addresses does not erase a source that
 * has come back.
 *
 * <p>A key is known by its salted hash alone, and a forgotten key's value serves the next. So a
 * full table makes no garbage.
 */
final class Recent<K extends Salted, V extends Recent.Reusable> {
  /** Room for a burst of 400,000 prefixes, on top of ordinary traffic. */
  static final int PREFIXES = 500_000;

  /** Newcomers keep one place in so many, or none would stay until its second use. */
  private static final int PLACES_PER_NEWCOMER = 2;

  abstract static class Reusable {
    /** Kept by the table. */
    long usedMillis;

    long firstUsedMillis;

    /** Makes it as new. */
    abstract void reset();
  }

  private final Long2ObjectLinkedOpenHashMap<V> newcomers = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<V> regulars = new Long2ObjectLinkedOpenHashMap<>();
  private final int capacity;
  private final Supplier<V> newValue;
  private final Runnable overflowed;

  /** {@code overflowed} runs whenever a key is forgotten while its evidence could still count. */
  Recent(int capacity, Supplier<V> newValue, Runnable overflowed) {
    this.capacity = capacity;
    this.newValue = newValue;
    this.overflowed = overflowed;
  }

  /** The key's value, which is as new if it had none. */
  V use(K key, long atMillis) {
    return use(key, atMillis, Long.MIN_VALUE);
  }

  /** It is as new too if it holds anything from before {@code sinceMillis}. */
  V use(K key, long atMillis, long sinceMillis) {
    long hash = key.hash(SALT);
    V value = regulars.getAndMoveToLast(hash);
    if (value == null) {
      value = newcomers.remove(hash);
      if (value != null) {
        regulars.put(hash, value);
      } else {
        value = newcomers.size() + regulars.size() < capacity ? newValue.get() : evict(atMillis);
        value.firstUsedMillis = atMillis;
        newcomers.put(hash, value);
      }
    }
    if (value.firstUsedMillis < sinceMillis) {
      value.reset();
      value.firstUsedMillis = atMillis;
    }
    value.firstUsedMillis = Math.min(value.firstUsedMillis, atMillis);
    value.usedMillis = atMillis;
    return value;
  }

  /** The key's value, if it has one. That is no use of it. */
  @Nullable V find(K key) {
    long hash = key.hash(SALT);
    V value = regulars.get(hash);
    return value != null ? value : newcomers.get(hash);
  }

  private V evict(long atMillis) {
    boolean takesRegular =
        hasExpired(regulars, atMillis)
            || (newcomers.size() < capacity / PLACES_PER_NEWCOMER
                && !hasExpired(newcomers, atMillis));
    V value = (takesRegular ? regulars : newcomers).removeFirst();
    if (isLive(value, atMillis)) {
      overflowed.run();
    }
    value.reset();
    return value;
  }

  private boolean hasExpired(Long2ObjectLinkedOpenHashMap<V> queue, long atMillis) {
    return !queue.isEmpty() && !isLive(queue.get(queue.firstLongKey()), atMillis);
  }

  private static boolean isLive(Reusable value, long atMillis) {
    return Math.abs(atMillis - value.usedMillis) <= Tries.WINDOW_MILLIS;
  }
}
