package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import repmesh.core.host.Peers;

/**
 * How much a relay passes on to each node. That node charges the relay for it all, so it is a part
 * of what the relay is sure of there. Those who send at one time share it evenly.
 */
final class ForwardBudget {
  private static final long BURST_MILLIS = 15_000;
  private static final long LEAST_BURST_BYTES = 960_000;

  private final int oneIn;

  /** By addressee and sender. */
  private final Int2ObjectMap<Int2LongMap> spentUntilMillis = new Int2ObjectOpenHashMap<>();

  ForwardBudget(int oneIn) {
    this.oneIn = oneIn;
  }

  boolean spend(int from, int to, long bytes, int seats, long uptimeMillis) {
    long bytesPerMilli = Peers.sureBytesPerMilli(seats) / oneIn;
    Int2LongMap senders = spentUntilMillis.computeIfAbsent(to, _ -> new Int2LongOpenHashMap());
    int sharing = senders.size() + (senders.containsKey(from) ? 0 : 1);
    long untilMillis =
        Math.max(senders.get(from), uptimeMillis) + Math.ceilDiv(bytes * sharing, bytesPerMilli);
    boolean fits =
        untilMillis <= uptimeMillis + Math.max(BURST_MILLIS, LEAST_BURST_BYTES / bytesPerMilli);
    if (fits) {
      senders.put(from, untilMillis);
    }
    return fits;
  }

  void tick(long uptimeMillis) {
    spentUntilMillis
        .values()
        .forEach(senders -> senders.values().removeIf((long it) -> it <= uptimeMillis));
  }
}
