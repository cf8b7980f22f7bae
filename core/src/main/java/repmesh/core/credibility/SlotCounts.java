package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * A count for each slot and reporter. A prefix brings thousands of claims of one or two slots, so
 * those lie together.
 */
final class SlotCounts {
  private final Int2ObjectOpenHashMap<Int2IntOpenHashMap> bySlot = new Int2ObjectOpenHashMap<>();

  /** The reporters that have had any. Most debtors have not. */
  private final BitSet counted = new BitSet();

  /** Returns the new count. */
  int add(int slot, int reporter, int count) {
    Int2IntOpenHashMap counts = bySlot.get(slot);
    if (counts == null) {
      counts = new Int2IntOpenHashMap();
      bySlot.put(slot, counts);
    }
    counted.set(reporter);
    return counts.addTo(reporter, count) + count;
  }

  int get(int slot, int reporter) {
    Int2IntOpenHashMap counts = counted.get(reporter) ? bySlot.get(slot) : null;
    return counts == null ? 0 : counts.get(reporter);
  }

  /** Takes each reporter's count of that slot off its sum. */
  void takeFrom(Int2IntOpenHashMap sums, int slot) {
    if (bySlot.containsKey(slot)) {
      bySlot.get(slot).forEach((int reporter, int count) -> sums.addTo(reporter, -count));
    }
  }

  /** One reporter's counts from that slot on, by slot. */
  Int2IntOpenHashMap of(int reporter, int fromSlot) {
    var counts = new Int2IntOpenHashMap(bySlot.size());
    for (Int2ObjectMap.Entry<Int2IntOpenHashMap> each : Int2ObjectMaps.fastIterable(bySlot)) {
      if (each.getIntKey() >= fromSlot) {
        counts.put(each.getIntKey(), each.getValue().get(reporter));
      }
    }
    return counts;
  }

  void dropBefore(int slot) {
    bySlot.keySet().removeIf((int each) -> each < slot);
  }
}
