package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import repmesh.core.log.Prefix;

/**
 * For each prefix, how many confirmers have found each seat's error on it. A confirmer makes only a
 * few finds against each seat, which bounds this.
 */
final class Finds {
  private static final int[] NO_COUNTS = {};

  /** Each count has its seat in the upper half. */
  private record Found(int[] counts, int minute) {}

  private final Docket docket;
  private final Long2ObjectLinkedOpenHashMap<Found> byAge = new Long2ObjectLinkedOpenHashMap<>();

  /** The counts of the prefix that is open. Otherwise all zeros. */
  private char[] bySeat = {};

  private int[] opened = NO_COUNTS;
  private final IntArrayList newSeats = new IntArrayList();
  private long openKey;
  private boolean hasNew;

  Finds(Docket docket) {
    this.docket = docket;
  }

  void resize(int rows) {
    bySeat = new char[rows];
  }

  /** Until {@link #close}, counts are those of this prefix. */
  void open(Prefix prefix) {
    openKey = docket.key(prefix);
    Found found = byAge.get(openKey);
    opened = found == null ? NO_COUNTS : found.counts();
    for (int count : opened) {
      bySeat[count >>> Character.SIZE] = (char) count;
    }
  }

  int count(int seat) {
    return bySeat[seat];
  }

  void add(int seat) {
    if (bySeat[seat]++ == 0) {
      newSeats.add(seat);
    }
    hasNew = true;
  }

  void close(int minute) {
    if (hasNew) {
      int[] counts = new int[opened.length + newSeats.size()];
      for (int i = 0; i < counts.length; i++) {
        int seat =
            i < opened.length ? opened[i] >>> Character.SIZE : newSeats.getInt(i - opened.length);
        counts[i] = seat << Character.SIZE | bySeat[seat];
      }
      byAge.putAndMoveToLast(openKey, new Found(counts, minute));
    }
    Arrays.fill(bySeat, (char) 0);
    newSeats.clear();
    hasNew = false;
  }

  void forget(int seat) {
    byAge.replaceAll((_, found) ->
        new Found(
            Arrays.stream(found.counts())
                .filter(count -> count >>> Character.SIZE != seat)
                .toArray(),
            found.minute()));
  }

  void clear() {
    byAge.clear();
  }

  /** Forgets finds whose verdicts are gone. */
  void sweep(int minute) {
    while (!byAge.isEmpty()
        && Math.abs(minute - byAge.get(byAge.firstLongKey()).minute()) > Minutes.OPEN) {
      byAge.removeFirst();
    }
  }
}
