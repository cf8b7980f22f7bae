package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import repmesh.core.log.Prefix;

/** For each prefix, the seats whose error on it some confirmer has already found. */
final class Finds {
  private static final char[] NONE = {};

  private record Found(char[] seats, int minute) {}

  private final Long2ObjectLinkedOpenHashMap<Found> byAge = new Long2ObjectLinkedOpenHashMap<>();

  /** Sorted. */
  char[] on(Prefix prefix) {
    Found found = byAge.get(Docket.key(prefix));
    return found == null ? NONE : found.seats();
  }

  void add(Prefix prefix, IntArrayList seats, int minute) {
    if (seats.isEmpty()) {
      return;
    }
    char[] before = on(prefix);
    char[] after = Arrays.copyOf(before, before.length + seats.size());
    for (int i = 0; i < seats.size(); i++) {
      after[before.length + i] = (char) seats.getInt(i);
    }
    Arrays.sort(after);
    byAge.putAndMoveToLast(Docket.key(prefix), new Found(after, minute));
  }

  /** Forgets finds whose verdicts are gone. */
  void sweep(int minute) {
    while (!byAge.isEmpty()
        && Math.abs(minute - byAge.get(byAge.firstLongKey()).minute()) > Minutes.OPEN) {
      byAge.removeFirst();
    }
  }
}
