package repmesh.core.table;

import java.util.Collections;
import java.util.Iterator;
import java.util.function.ToIntFunction;

/** Visits a large map's keys over many steps, between which the map may change. */
public final class KeyWalk<K extends Salted> {
  private final CompactMap<K, ?> map;
  private Iterator<K> rest = Collections.emptyIterator();
  private boolean isAskedFor;

  public KeyWalk(CompactMap<K, ?> map) {
    this.map = map;
  }

  /** Each key that stays in the map is visited after this call. A walk under way ends first. */
  public void ask() {
    isAskedFor = true;
  }

  public boolean hasMore() {
    return isAskedFor || rest.hasNext();
  }

  /**
   * Goes on until so much work is done.
   *
   * @param visitor returns the work that a key took. It may be given keys that have left the map
   */
  public void step(int work, ToIntFunction<K> visitor) {
    for (int left = work; left > 0 && hasMore(); ) {
      if (rest.hasNext()) {
        left -= visitor.applyAsInt(rest.next());
      } else {
        isAskedFor = false;
        rest = map.isEmpty() ? rest : map.keySnapshot().iterator();
      }
    }
    // Lets go of the snapshot.
    rest = rest.hasNext() ? rest : Collections.emptyIterator();
  }
}
