package repmesh.core.quorum;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Times that seats have named, each with the weight of that seat's word. */
public final class WeighedTimes {
  private final LongArrayList times = new LongArrayList();
  private final IntArrayList weights = new IntArrayList();
  private long total;

  public void add(long millis, int weight) {
    times.add(millis);
    weights.add(weight);
    total += weight;
  }

  /** The latest time such that those who name it, or a later one, weigh as much as the bar. */
  public long latestWith(long bar, long ifNone) {
    if (total < bar) {
      return ifNone;
    }
    int[] order = new int[times.size()];
    Arrays.setAll(order, index -> index);
    IntArrays.unstableSort(
        order, (one, other) -> Long.compare(times.getLong(other), times.getLong(one)));
    long sum = 0;
    for (int index : order) {
      sum += weights.getInt(index);
      if (sum >= bar) {
        return times.getLong(index);
      }
    }
    return ifNone;
  }
}
