package repmesh.core.membership;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Who speaks first in a turn: a public shuffle, which every node works out alike. */
public final class TurnOrder {
  private TurnOrder() {}

  /**
   * The first {@code count} seats of the turn that begins at that time, or all if they are fewer.
   */
  public static IntList first(int count, Roster roster, long turnMillis) {
    List<Reporter> seats = roster.seats();
    var order = new IntArrayList();
    var swapped = new Int2IntOpenHashMap();
    long state = HashCommon.murmurHash3(roster.meshId().a() ^ turnMillis);
    for (int i = 0; i < Math.min(count, seats.size()); i++) {
      state = HashCommon.murmurHash3(state + 1);
      int drawn = i + Math.floorMod(state, seats.size() - i);
      order.add(seats.get(swapped.getOrDefault(drawn, drawn)).number());
      swapped.put(drawn, swapped.getOrDefault(i, i));
    }
    return order;
  }
}
