package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.BitSet;
import java.util.Objects;

/**
 * The confirmers of which the table has had no room for a confirmation. Liars can choose when it is
 * full, so such a confirmer stands by no error that the confirmation could have made good.
 */
final class UnscoredConfirmers {
  /** By the minute of the error. */
  private final Int2ObjectSortedMap<BitSet> byMinute = new Int2ObjectRBTreeMap<>();

  private long version;

  /** Nobody knows which claims it would have judged. */
  void addConfirmation(int confirmer, long stampMillis) {
    int lastMinute = Minutes.of(stampMillis);
    for (int minute = lastMinute - Minutes.JUDGED - 1; minute <= lastMinute + 1; minute++) {
      BitSet seats = byMinute.computeIfAbsent(minute, _ -> new BitSet());
      version += seats.get(confirmer) ? 0 : 1;
      seats.set(confirmer);
    }
  }

  /** Not to be changed. */
  BitSet at(int errorSlot) {
    return Objects.requireNonNullElseGet(byMinute.get(errorSlot / Slots.PER_MINUTE), BitSet::new);
  }

  boolean isEmpty() {
    return byMinute.isEmpty();
  }

  /** Rises with each one that is new. */
  long version() {
    return version;
  }

  /** Opinions look back for a window and a few minutes beyond the horizon. */
  void expire(long horizonMillis) {
    byMinute.headMap(Minutes.of(horizonMillis) - 2 * Minutes.JUDGED).clear();
  }
}
