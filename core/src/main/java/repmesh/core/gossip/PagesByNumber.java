package repmesh.core.gossip;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few pages of one log, in order. Unlike a tree it is two arrays, so it seldom misses the cache.
 */
final class PagesByNumber<P> {
  private final LongArrayList numbers = new LongArrayList(0);
  private final List<P> pages = new ArrayList<>(0);

  /** Tells whether its number was free. If not, nothing changes. */
  boolean add(long number, P page) {
    int place = placeOf(number);
    if (place < 0) {
      numbers.add(~place, number);
      pages.add(~place, page);
    }
    return place < 0;
  }

  void remove(long number) {
    int place = placeOf(number);
    if (place >= 0) {
      numbers.removeLong(place);
      pages.remove(place);
    }
  }

  /** The highest number up to that one, or 0. */
  long floor(long number) {
    int place = placeOf(number);
    int floor = place < 0 ? ~place - 1 : place;
    return floor < 0 ? 0 : numbers.getLong(floor);
  }

  @Nullable P get(long number) {
    int place = placeOf(number);
    return place < 0 ? null : pages.get(place);
  }

  private int placeOf(long number) {
    return Arrays.binarySearch(numbers.elements(), 0, numbers.size(), number);
  }
}
