package repmesh.core.pool;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/**
 * The cases of one range of ranks, in the {@link Docket#ORDER}. Ranks are the same on every node
 * and cannot be salted, so a liar can aim any number of prefixes at one row. A row is a sorted list
 * while it is short, and a tree once it has grown long.
 */
final class CaseRow {
  private static final int LONGEST_LIST = 1_024;

  private final LongArrayList ranks = new LongArrayList(1);
  private final List<Case> list = new ArrayList<>(1);
  private final TreeMap<Prefix, Case> tree = new TreeMap<>(Docket.ORDER);

  @Nullable Case find(Prefix prefix, long rank) {
    if (!tree.isEmpty()) {
      return tree.get(prefix);
    }
    int index = indexOf(prefix, rank);
    return holds(index, prefix, rank) ? list.get(index) : null;
  }

  Case open(Prefix prefix, long rank) {
    if (list.size() == LONGEST_LIST) {
      list.forEach(held -> tree.put(held.prefix, held));
      list.clear();
      ranks.clear();
    }
    if (!tree.isEmpty()) {
      return tree.computeIfAbsent(prefix, Case::new);
    }
    int index = indexOf(prefix, rank);
    if (!holds(index, prefix, rank)) {
      ranks.add(index, rank);
      list.add(index, new Case(prefix));
    }
    return list.get(index);
  }

  /** Only for a prefix that has a case here. */
  void remove(Prefix prefix, long rank) {
    if (tree.remove(prefix) == null) {
      int index = indexOf(prefix, rank);
      ranks.removeLong(index);
      list.remove(index);
    }
  }

  Collection<Case> cases() {
    return tree.isEmpty() ? list : tree.values();
  }

  /** Where the prefix is or belongs in the list. */
  private int indexOf(Prefix prefix, long rank) {
    int low = 0;
    for (int high = ranks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      long found = ranks.getLong(middle);
      if (found < rank || (found == rank && list.get(middle).prefix.compareTo(prefix) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean holds(int index, Prefix prefix, long rank) {
    return index < ranks.size()
        && ranks.getLong(index) == rank
        && list.get(index).prefix.equals(prefix);
  }
}
