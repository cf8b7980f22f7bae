package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Membership;
import repmesh.core.roster.RunKey;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * Leaves run keys out of a witness's bundles, and puts them back. A witness relays each key once. A
 * node that has missed it blames nobody, and asks for the author's newest heartbeat.
 */
final class CompactItems {
  /**
   * A liar can make its items fail to open, by a second key or by what its signatures carry. Its
   * witness then pays for their bytes. Longer ones go whole, which adds little to them.
   */
  private static final int MOST_BYTES = 4 << 10;

  private static final int ANSWER_BYTES = 256 << 10;

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final HeardLogs logs;
  private final Diagnostics diagnostics;
  private final Int2ObjectMap<RunKey> relayedKeys = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap askFromMillis = new Int2LongOpenHashMap();
  private final List<Integer> wanted = new ArrayList<>();

  CompactItems(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      HeardLogs logs,
      Diagnostics diagnostics) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.logs = logs;
    this.diagnostics = diagnostics;
    peers.on(MessageType.ASK_RUN_KEYS, GossipMessage.AskRunKeys::read, this::onAsk);
  }

  /** Of an item that is about to be relayed. Null if it must go whole. */
  @Nullable CompactItem compact(Item item) {
    RunKey key = item.signed().runKey();
    Sections sections = item.sections();
    if (sections == null) {
      return null;
    }
    if (key == null || !key.equals(relayedKeys.get(item.reporter()))) {
      relayedKeys.put(item.reporter(), key);
      return null;
    }
    return item.wireBytes() > MOST_BYTES
        ? null
        : CompactItem.of(item.signed(), item.page(), sections);
  }

  /** Tries the key of the author's newest heartbeat, or before the first that of its last page. */
  @Nullable Item open(CompactItem item) {
    if (!logs.followsHeartbeats(item.reporter())) {
      return null;
    }
    HeardLog log = logs.of(item.reporter());
    RunKey key = log.runKey();
    return key == null
        ? null
        : item.open(key, log.openerOf(key, membership.directory(), signatures), signatures.mesh());
  }

  /** The same, and notes whose key to ask for if that fails. */
  @Nullable Item openOrWant(CompactItem compact) {
    Item item = clock.isKnown() ? open(compact) : null;
    int author = compact.reporter();
    if (item == null && clock.isKnown() && logs.followsHeartbeats(author)) {
      diagnostics.count("items_under_unknown_keys");
      if (compact.stampMillis() > logs.of(author).newestMillis()
          && clock.uptimeMillis() >= askFromMillis.get(author)) {
        askFromMillis.put(author, clock.uptimeMillis() + Timing.SPREAD_MILLIS);
        wanted.add(author);
      }
    }
    return item;
  }

  /** Comes after each bundle. Sweeps bring the pages, and any key that this does not. */
  void askForWanted(int witness) {
    if (!wanted.isEmpty()) {
      peers.send(witness, new GossipMessage.AskRunKeys(wanted));
      wanted.clear();
    }
  }

  private void onAsk(int peer, GossipMessage.AskRunKeys ask) {
    var items = new ArrayList<Item>();
    int bytes = 0;
    for (int reporter : peers.mayServe(peer) ? ask.reporters() : List.<Integer>of()) {
      Heartbeat newest = logs.followsHeartbeats(reporter) ? logs.of(reporter).newest() : null;
      if (newest != null && bytes < ANSWER_BYTES) {
        items.add(Item.of(newest));
        bytes += items.getLast().wireBytes();
      }
    }
    if (!items.isEmpty()) {
      peers.charge(peer, bytes);
      peers.send(peer, new GossipMessage.Relay(items));
    }
  }
}
