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
  /** Each count has its seat in the upper half. */
  private record Found(int[] counts, int minute) {}

  private final Docket docket;
  private final Long2ObjectLinkedOpenHashMap<Found> byAge = new Long2ObjectLinkedOpenHashMap<>();

  private final IntArrayList counts = new IntArrayList();

  Finds(Docket docket) {
    this.docket = docket;
  }

  void load(Prefix prefix, char[] bySeat) {
    Arrays.fill(bySeat, (char) 0);
    Found found = byAge.get(docket.key(prefix));
    if (found != null) {
      for (int count : found.counts()) {
        bySeat[count >>> Character.SIZE] = (char) count;
      }
    }
  }

  void store(Prefix prefix, char[] bySeat, int minute) {
    counts.clear();
    for (int seat = 0; seat < bySeat.length; seat++) {
      if (bySeat[seat] > 0) {
        counts.add(seat << Character.SIZE | bySeat[seat]);
      }
    }
    byAge.putAndMoveToLast(docket.key(prefix), new Found(counts.toIntArray(), minute));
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
