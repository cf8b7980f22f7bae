package repmesh.core.trust;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import repmesh.core.log.Prefix;

/**
 * For each prefix, the seats whose error on it some confirmer has already found. A confirmer makes
 * only a few finds against each seat, which bounds this.
 */
final class Finds {
  private record Found(char[] seats, int minute) {}

  private final Long2ObjectLinkedOpenHashMap<Found> byAge = new Long2ObjectLinkedOpenHashMap<>();

  /** A copy. */
  BitSet on(Prefix prefix) {
    var seats = new BitSet();
    Found found = byAge.get(Docket.key(prefix));
    if (found != null) {
      for (char seat : found.seats()) {
        seats.set(seat);
      }
    }
    return seats;
  }

  void put(Prefix prefix, BitSet seats, int minute) {
    char[] packed = new char[seats.cardinality()];
    for (int i = 0, seat = -1; i < packed.length; i++) {
      seat = seats.nextSetBit(seat + 1);
      packed[i] = (char) seat;
    }
    byAge.putAndMoveToLast(Docket.key(prefix), new Found(packed, minute));
  }

  /** Forgets finds whose verdicts are gone. */
  void sweep(int minute) {
    while (!byAge.isEmpty()
        && Math.abs(minute - byAge.get(byAge.firstLongKey()).minute()) > Minutes.OPEN) {
      byAge.removeFirst();
    }
  }
}
