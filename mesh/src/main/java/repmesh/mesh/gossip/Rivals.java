package repmesh.mesh.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import repmesh.mesh.log.Page;

/** The forkers' pages that seats have vouched for. They are kept while their keys have weight. */
final class Rivals {
  /** What all seats together may spread at once, and then again in each {@link #REFILL_MILLIS}. */
  private static final double MESH_BYTES = 256 << 20;

  private static final double REFILL_MILLIS = 60_000;

  /** By reporter and by {@link ItemRef#rivalNumber}. */
  private final Map<Integer, Map<Long, List<Item>>> items = new TreeMap<>();

  private final Map<Integer, TokenBucket> spreaders = new TreeMap<>();

  List<Item> find(int reporter, long rivalNumber) {
    return items.getOrDefault(reporter, Map.of()).getOrDefault(rivalNumber, List.of());
  }

  boolean has(Page page) {
    return find(page.reporter(), ItemRef.rivalNumber(page.head().hash())).stream()
        .anyMatch(item -> item.signed().head().equals(page.head()));
  }

  /** False if its spreader has used up its share. */
  boolean add(Item item, int seats, long uptimeMillis) {
    TokenBucket share = spreaders.computeIfAbsent(item.origin(), _ -> new TokenBucket());
    if (!share.hasAny(uptimeMillis, MESH_BYTES / seats / REFILL_MILLIS, MESH_BYTES / seats)) {
      return false;
    }
    share.spend(item.wireBytes());
    items
        .computeIfAbsent(item.reporter(), _ -> new TreeMap<>())
        .computeIfAbsent(ItemRef.rivalNumber(item.signed().head().hash()), _ -> new ArrayList<>(1))
        .add(item);
    return true;
  }

  void retain(IntPredicate reporters) {
    items.keySet().removeIf(reporter -> !reporters.test(reporter));
  }
}
