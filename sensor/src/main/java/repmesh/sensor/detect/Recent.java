package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salted;

/**
 * A set-associative cache that forgets the keys used longest ago. Keys used once can push out only
 * each other, so a flood from random addresses does not erase a source that has come back.
 *
 * <p>A key is known by its salted hash alone, and a forgotten key's value serves the next. So a
 * search reads one run of longs, and a full table makes no garbage.
 */
final class Recent<K extends Salted, V extends Recent.Reusable> {
  interface Reusable {
    /** Makes it as new. */
    void reset();
  }

  /** A set has this many keys that came back, and then as many newcomers, each newest first. */
  static final int WAYS = 4;

  private static final long EMPTY = 0;

  private final long[] hashes;
  private final @Nullable V[] values;
  private final Supplier<V> newValue;

  @SuppressWarnings("unchecked") // The array never leaves this class.
  Recent(int capacity, Supplier<V> newValue) {
    hashes = new long[capacity];
    values = (@Nullable V[]) new Reusable[capacity];
    this.newValue = newValue;
  }

  /** The key's value, which is as new if it had none. */
  V use(K key) {
    long hash = hash(key);
    int regulars = setOf(hash);
    int newcomers = regulars + WAYS;
    int slot = slotOf(hash);
    if (slot < 0) {
      V value = moveToFront(newcomers + WAYS - 1, newcomers, hash);
      value.reset();
      return value;
    }
    if (slot >= newcomers) {
      // The oldest regular is forgotten, and its value waits for the next newcomer.
      V promoted = values[slot];
      int last = newcomers + WAYS - 1;
      System.arraycopy(hashes, slot + 1, hashes, slot, last - slot);
      System.arraycopy(values, slot + 1, values, slot, last - slot);
      slot = newcomers - 1;
      hashes[last] = EMPTY;
      values[last] = values[slot];
      values[slot] = promoted;
    }
    return moveToFront(slot, regulars, hash);
  }

  /** The key's value, if it has one. That is no use of it. */
  @Nullable V find(K key) {
    int slot = slotOf(hash(key));
    return slot < 0 ? null : values[slot];
  }

  private V moveToFront(int slot, int front, long hash) {
    V kept = values[slot];
    V value = kept != null ? kept : newValue.get();
    for (int i = slot; i > front; i--) {
      hashes[i] = hashes[i - 1];
      values[i] = values[i - 1];
    }
    hashes[front] = hash;
    values[front] = value;
    return value;
  }

  private int slotOf(long hash) {
    int set = setOf(hash);
    for (int slot = set; slot < set + 2 * WAYS; slot++) {
      if (hashes[slot] == hash) {
        return slot;
      }
    }
    return -1;
  }

  private int setOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, hashes.length / (2 * WAYS)) * 2 * WAYS;
  }

  private static long hash(Salted key) {
    long hash = key.hash(SALT);
    return hash == EMPTY ? 1 : hash;
  }
}
