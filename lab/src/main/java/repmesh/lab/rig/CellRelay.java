package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import repmesh.core.gossip.CompactItem;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Timing;

/**
 * Brings the real node what others sign, through the witnesses of its cell. Any thread may call.
 */
final class CellRelay {
  private final RigSeats cast;
  private final SeatSockets exchange;
  private final TimedExecutor wire;
  private final Int2ObjectMap<Bundle> bundles = new Int2ObjectOpenHashMap<>();

  /** As at a real witness, the first item after a lull goes at once, and a run key only once. */
  private final class Bundle {
    private final int witness;
    private final List<Item> items = new ArrayList<>();
    private final List<CompactItem> compact = new ArrayList<>();
    private final BitSet relayedKeys = new BitSet();
    private boolean isWaiting;
    private long flushes;

    Bundle(int witness) {
      this.witness = witness;
    }

    void add(int author, Item item, CompactItem asCompact) {
      if (relayedKeys.get(author)) {
        compact.add(asCompact);
      } else {
        items.add(item);
      }
      relayedKeys.set(author);
      if (!isWaiting) {
        flush();
      }
    }

    private void flush() {
      isWaiting = !items.isEmpty() || !compact.isEmpty();
      if (isWaiting) {
        List<Item> whole = items.subList(0, Math.min(items.size(), GossipMessage.MAX_ITEMS));
        List<CompactItem> rest =
            compact.subList(0, Math.min(compact.size(), GossipMessage.MAX_ITEMS - whole.size()));
        exchange.send(witness, new GossipMessage.Relay(whole, rest).toFrame());
        whole.clear();
        rest.clear();
        long flushed = ++flushes;
        wire.after(
            Timing.bundleMillis(cast.seats(), cast.setGapMillis),
            () -> {
              if (flushed == flushes) {
                flush();
              }
            });
      }
    }
  }

  CellRelay(RigSeats cast, SeatSockets exchange) {
    this.cast = cast;
    this.exchange = exchange;
    this.wire = exchange.wire();
  }

  /** For an item of a log that the node does not witness. */
  void bundle(int author, Item item, CompactItem asCompact) {
    viaWitness(
        author,
        witness ->
            bundles
                .computeIfAbsent(witness, _ -> new Bundle(witness))
                .add(author, item, asCompact));
  }

  /** That witness sends a round of receipts, and with it what has gathered. */
  void hurry(int witness) {
    Bundle bundle = bundles.get(witness);
    if (bundle != null) {
      bundle.flush();
    }
  }

  /** For a claim or a checkpoint, which waits for no bundle. */
  void forward(int maker, byte[] frame) {
    if (cast.relayerOf(maker) == cast.node) {
      send(maker, frame);
    } else {
      viaWitness(maker, witness -> exchange.send(witness, frame));
    }
  }

  /** Straight from its author, who syncs first. */
  void send(int author, byte[] frame) {
    wire.after(RigSeats.SYNC_MILLIS, () -> exchange.send(author, frame));
  }

  private void viaWitness(int author, IntConsumer passOn) {
    int witness = cast.relayerOf(author);
    long delayMillis =
        RigSeats.SYNC_MILLIS + cast.oneWayMillis(author, witness) + cast.relayDelayMillis(witness);
    if (delayMillis < Collusion.WITHHOLD_MILLIS) {
      wire.after(delayMillis, () -> passOn.accept(witness));
    }
  }
}
