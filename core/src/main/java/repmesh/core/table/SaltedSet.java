package repmesh.core.table;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.Collection;

/** A salted hash set, in the order of insertion. It has no reversed view. */
@SuppressWarnings("serial")
public final class SaltedSet<K extends Salted> extends ObjectLinkedOpenCustomHashSet<K> {
  public SaltedSet(Salt salt) {
    super(DEFAULT_INITIAL_SIZE, SaltedMap.LOAD_FACTOR, salt);
  }

  public SaltedSet(Collection<? extends K> keys, Salt salt) {
    super(keys, SaltedMap.LOAD_FACTOR, salt);
  }

  @Override
  public void addLast(K key) {
    addAndMoveToLast(key);
  }
}
