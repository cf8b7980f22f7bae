package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import repmesh.core.roster.Reporter;

/**
 * A count for each slot and reporter. A prefix brings thousands of claims of one or two slots, in
 * the order of their seats, so those lie together.
 */
final class SlotCounts {
  private static final class Counts {
    int[] ofSeats = {};
    final Int2IntOpenHashMap ofOthers = new Int2IntOpenHashMap(0);

    int of(int reporter) {
      if (Reporter.isGuest(reporter)) {
        return ofOthers.get(reporter);
      }
      return reporter < ofSeats.length ? ofSeats[reporter] : 0;
    }
  }

  private final Int2ObjectOpenHashMap<Counts> bySlot = new Int2ObjectOpenHashMap<>();

  /** The reporters that have had any. Most debtors have not. */
  private final BitSet counted = new BitSet();

  /** Returns the new count. */
  int add(int slot, int reporter, int count) {
    Counts counts = bySlot.get(slot);
    if (counts == null) {
      counts = new Counts();
      bySlot.put(slot, counts);
    }
    counted.set(reporter);
    if (Reporter.isGuest(reporter)) {
      return counts.ofOthers.addTo(reporter, count) + count;
    }
    counts.ofSeats = IntArrays.grow(counts.ofSeats, reporter + 1);
    counts.ofSeats[reporter] += count;
    return counts.ofSeats[reporter];
  }

  int get(int slot, int reporter) {
    Counts counts = counted.get(reporter) ? bySlot.get(slot) : null;
    return counts == null ? 0 : counts.of(reporter);
  }

  /** Takes each reporter's count of that slot off its sum. */
  void takeFrom(Int2IntOpenHashMap sums, int slot) {
    Counts counts = bySlot.get(slot);
    if (counts != null) {
      counts.ofOthers.forEach((int reporter, int count) -> sums.addTo(reporter, -count));
      for (int seat = 0; seat < counts.ofSeats.length; seat++) {
        if (counts.ofSeats[seat] != 0) {
          sums.addTo(seat, -counts.ofSeats[seat]);
        }
      }
    }
  }

  /** One reporter's counts from that slot on, by slot. */
  Int2IntOpenHashMap of(int reporter, int fromSlot) {
    var counts = new Int2IntOpenHashMap(bySlot.size());
    for (Int2ObjectMap.Entry<Counts> each : Int2ObjectMaps.fastIterable(bySlot)) {
      if (each.getIntKey() >= fromSlot) {
        counts.put(each.getIntKey(), each.getValue().of(reporter));
      }
    }
    return counts;
  }

  void dropBefore(int slot) {
    bySlot.keySet().removeIf((int each) -> each < slot);
  }
}
