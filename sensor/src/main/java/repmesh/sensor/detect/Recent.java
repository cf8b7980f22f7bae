package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;

/**
 * A bounded table that forgets the keys used longest ago. Keys used once can push out only each
 * other, so a flood from random addresses does not erase a source that has come back.
 */
final class Recent<K extends Salted, V> {
  private final SaltedMap<K, V> newcomers = new SaltedMap<>(SALT);
  private final SaltedMap<K, V> regulars = new SaltedMap<>(SALT);
  private final int capacityOfEach;

  Recent(int capacity) {
    capacityOfEach = capacity / 2;
  }

  /** The key's value, which is {@code first}'s if it has none. */
  V use(K key, Supplier<V> first) {
    V value = regulars.getAndMoveToLast(key);
    if (value != null) {
      return value;
    }
    value = newcomers.remove(key);
    return value == null ? put(newcomers, key, first.get()) : put(regulars, key, value);
  }

  /** The key's value, if it has one. That is no use of it. */
  @Nullable V find(K key) {
    V value = regulars.get(key);
    return value != null ? value : newcomers.get(key);
  }

  private V put(SequencedMap<K, V> table, K key, V value) {
    table.put(key, value);
    if (table.size() > capacityOfEach) {
      table.pollFirstEntry();
    }
    return value;
  }
}
