package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One log's pages on a shelf, in sorted arrays: nearly all come in order, and a tree is slower. */
final class SimulatedLog {
  private final LongArrayList numbers = new LongArrayList();
  private final List<byte[]> pages = new ArrayList<>();

  /** Every page up to this one has been moved off the disk. */
  private long archivedUpTo;

  byte @Nullable [] get(long number) {
    int index = indexOf(number);
    return isAt(index, number) ? pages.get(index) : null;
  }

  long highest() {
    return numbers.isEmpty() ? 0 : numbers.getLong(numbers.size() - 1);
  }

  long ceiling(long from) {
    int index = indexOf(from);
    return index < numbers.size() ? numbers.getLong(index) : 0;
  }

  long firstMissing(long from) {
    long missing = Math.max(from, archivedUpTo + 1);
    for (int index = indexOf(missing); isAt(index, missing); index++) {
      missing++;
    }
    return missing;
  }

  void set(long number, byte @Nullable [] page) {
    int index = indexOf(number);
    if (isAt(index, number)) {
      remove(index);
    }
    if (page != null) {
      numbers.add(index, number);
      pages.add(index, page);
    }
  }

  /** As on a real disk, the last page stays, and so does all from the first gap on. */
  void archive(long upTo) {
    archivedUpTo = Math.max(archivedUpTo, Math.min(upTo, Math.min(highest(), firstMissing(1)) - 1));
    while (!numbers.isEmpty() && numbers.getLong(0) <= archivedUpTo) {
      remove(0);
    }
  }

  long archivedUpTo() {
    return archivedUpTo;
  }

  void lose(BooleanSupplier isLost) {
    if (archivedUpTo > 0 && isLost.getAsBoolean()) {
      archivedUpTo = 0;
    }
    for (int index = 0; index < numbers.size(); ) {
      if (isLost.getAsBoolean()) {
        remove(index);
      } else {
        index++;
      }
    }
  }

  SimulatedLog copy() {
    var copy = new SimulatedLog();
    copy.archivedUpTo = archivedUpTo;
    copy.numbers.addAll(numbers);
    copy.pages.addAll(pages);
    return copy;
  }

  /** Where the page is or belongs. */
  private int indexOf(long number) {
    if (number > highest()) {
      return numbers.size();
    }
    int found = Arrays.binarySearch(numbers.elements(), 0, numbers.size(), number);
    return found >= 0 ? found : -found - 1;
  }

  private boolean isAt(int index, long number) {
    return index < numbers.size() && numbers.getLong(index) == number;
  }

  private void remove(int index) {
    numbers.removeLong(index);
    pages.remove(index);
  }
}
