package repmesh.core.table;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A salted hash map, in the order of insertion. It has no reversed view. */
@SuppressWarnings("serial")
public final class SaltedMap<K extends Salted, V>
    extends Object2ObjectLinkedOpenCustomHashMap<K, V> {
  /** Each slot that a search passes costs a wait for its key, and most searches find nothing. */
  static final float LOAD_FACTOR = 0.5f;

  public SaltedMap(Salt salt) {
    super(DEFAULT_INITIAL_SIZE, LOAD_FACTOR, salt);
  }

  @Override
  public V putLast(K key, V value) {
    return putAndMoveToLast(key, value);
  }

  /** The keys as they are now. It copies the table's arrays, and visits no key. */
  public Set<K> keySnapshot() {
    return clone().keySet();
  }

  /** The newest values, back to the last that fails the test, oldest first. */
  public List<V> lastValuesWhile(Predicate<V> test) {
    var last = new ArrayList<V>();
    if (!isEmpty()) {
      var entries = object2ObjectEntrySet().fastIterator(object2ObjectEntrySet().last());
      while (entries.hasPrevious()) {
        V value = entries.previous().getValue();
        if (!test.test(value)) {
          break;
        }
        last.add(value);
      }
    }
    return last.reversed();
  }
}
