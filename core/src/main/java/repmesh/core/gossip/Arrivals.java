package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Relayed;

/**
 * Relayed pages that wait for their turn. A node that keeps up takes each at once. One that falls
 * behind finds several of a log together and checks one seal for them all, so the further behind it
 * is, the less a page costs. Its work as author and witness does not wait behind them either.
 */
final class Arrivals {
  private static final int MOST_BYTES = 16 << 20;

  /** So that one peer's turn is short. */
  private static final int MOST_BYTES_OF_A_LOG = 64 << 10;

  /** What one peer has sent of one log, in the order in which it came. */
  static final class Batch {
    final int peer;
    final List<Relayed> pages = new ArrayList<>(2);
    final long sinceMillis;
    private int bytes;

    private Batch(int peer, long sinceMillis) {
      this.peer = peer;
      this.sinceMillis = sinceMillis;
    }
  }

  private final Int2ObjectLinkedOpenHashMap<Int2ObjectLinkedOpenHashMap<Batch>> byPeer =
      new Int2ObjectLinkedOpenHashMap<>();
  private long bytes;

  /** Returns false if there is no more room, and the page's batch must be taken now. */
  boolean add(int peer, Relayed page, long uptimeMillis) {
    Batch batch =
        byPeer
            .computeIfAbsent(peer, _ -> new Int2ObjectLinkedOpenHashMap<>(4))
            .computeIfAbsent(page.reporter(), _ -> new Batch(peer, uptimeMillis));
    batch.pages.add(page);
    batch.bytes += page.weight();
    bytes += page.weight();
    return batch.bytes < MOST_BYTES_OF_A_LOG && bytes < MOST_BYTES;
  }

  boolean isEmpty() {
    return byPeer.isEmpty();
  }

  /** Peers take turns, and each has its logs taken in the order in which they began to wait. */
  Batch takeNext() {
    int peer = byPeer.firstIntKey();
    return take(peer, byPeer.getAndMoveToLast(peer).firstIntKey());
  }

  Batch take(int peer, int log) {
    var byLog = byPeer.get(peer);
    Batch batch = byLog.remove(log);
    if (byLog.isEmpty()) {
      byPeer.remove(peer);
    }
    bytes -= batch.bytes;
    return batch;
  }
}
