package repmesh.sensor.detect;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * A bounded table that forgets the keys used longest ago. Keys used once can push out only each
 * other, so a flood from random addresses does not erase a source that has come back.
 */
final class Recent<K, V> {
  private final LinkedHashMap<K, V> newcomers = new LinkedHashMap<>();
  private final LinkedHashMap<K, V> regulars = new LinkedHashMap<>(16, 0.75f, true);
  private final int capacityOfEach;

  Recent(int capacity) {
    capacityOfEach = capacity / 2;
  }

  /** The key's value, which is {@code first}'s if it has none. */
  V use(K key, Supplier<V> first) {
    V value = regulars.get(key);
    if (value != null) {
      return value;
    }
    value = newcomers.remove(key);
    return value == null ? put(newcomers, key, first.get()) : put(regulars, key, value);
  }

  private V put(SequencedMap<K, V> table, K key, V value) {
    table.put(key, value);
    if (table.size() > capacityOfEach) {
      table.pollFirstEntry();
    }
    return value;
  }
}
