package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.membership.Membership;
import repmesh.core.wire.MessageType;

/** A witness's half of the relay: passes on to its cell what came straight from an author. */
final class Relayer {
  private static final int BUNDLE_BYTES = 256 << 10;

  /** Fewer pages would else take as many packets. */
  private static final int BUNDLES_PER_CONGESTED_GAP = 8;

  private final Peers peers;
  private final Membership membership;
  private final Routes routes;
  private final Holdings holdings;
  private final ItemIntake intake;
  private final CompactItems compactItems;
  private final Gossip.Listener listener;
  private final RelayLinks links;
  private final Int2LongMap relayedPage = new Int2LongOpenHashMap();
  private final Int2LongMap relayedMillis = new Int2LongOpenHashMap();
  private final List<Item> bundle = new ArrayList<>();
  private final List<CompactItem> compactBundle = new ArrayList<>();
  private int bundleBytes;
  private long dueMillis;

  Relayer(
      Peers peers,
      Membership membership,
      Routes routes,
      Holdings holdings,
      ItemIntake intake,
      CompactItems compactItems,
      Gossip.Listener listener) {
    this.listener = listener;
    this.peers = peers;
    this.membership = membership;
    this.routes = routes;
    this.holdings = holdings;
    this.intake = intake;
    this.compactItems = compactItems;
    links = new RelayLinks(peers);
    peers.on(MessageType.RELAY, GossipMessage.Relay::read, this::onRelay);
  }

  RelayLinks links() {
    return links;
  }

  private void onRelay(int peer, GossipMessage.Relay relay) {
    for (Item item : relay.items()) {
      if (!skips(peer, item.reporter(), item.signed().stampMillis(), item.wireBytes())) {
        hear(peer, item, ItemIntake.Source.RELAYED, item.wireBytes());
      }
    }
    relay.compact().forEach(compact -> hear(peer, compact));
    compactItems.askForWanted(peer);
  }

  private void hear(int peer, CompactItem compact) {
    int bytes = compact.wireBytes();
    if (skips(peer, compact.reporter(), compact.stampMillis(), bytes)) {
      return;
    }
    if (isCopy(compact)) {
      noteRelayed(peer, compact.reporter(), compact.stampMillis(), compact.number(), bytes);
      return;
    }
    Item item = compactItems.openOrWant(compact);
    if (item != null && hear(peer, item, ItemIntake.Source.OPENED, bytes)) {
      peers.refund(peer, bytes);
    }
  }

  /** A node that is behind has pulled much of what is relayed, and must not check it twice. */
  private boolean isCopy(CompactItem item) {
    if (!holdings.logs().followsHeartbeats(item.reporter())
        || item.stampMillis() > holdings.logs().newestMillis(item.reporter())) {
      return false;
    }
    SignedHead held = holdings.signedAt(item.reporter(), item.number());
    return item.number() == 0
        || (held != null && Arrays.equals(held.signature(), item.signature()));
  }

  /** What comes from its author is owed to the cell. */
  private boolean skips(int peer, int author, long stampMillis, int bytes) {
    boolean skips = author != peer && holdings.logs().skips(author, stampMillis);
    if (skips) {
      links.broughtNews(peer, bytes);
    }
    return skips;
  }

  /** Hears an item of this node's own, and sends it on its first hop. */
  void publish(Item item) {
    if (intake.take(peers.self(), item, ItemIntake.Source.CHECKED)) {
      peers.send(
          routes.nextHops(peers.self(), peers.self()), new GossipMessage.Relay(List.of(item)));
    }
  }

  void hearFromAuthor(Item item) {
    hear(item.reporter(), item, ItemIntake.Source.CHECKED, item.wireBytes());
  }

  /** Tells whether it was new. */
  private boolean hear(int peer, Item item, ItemIntake.Source source, int bytes) {
    boolean isNew = intake.take(peer, item, source);
    Page page = item.page();
    noteRelayed(
        peer,
        item.reporter(),
        item.signed().stampMillis(),
        page == null ? 0 : page.number(),
        bytes);
    boolean isOwed = peer == item.reporter() && (peer != peers.self() || routes.isOwnWitness());
    if (isOwed && (isFirstRelay(item) || isNew)) {
      enqueue(peer, item);
    }
    return isNew;
  }

  private void noteRelayed(int peer, int author, long stampMillis, long page, int bytes) {
    // Or any peer could pose as a slow relay, for which a node that is behind would wait.
    if ((peer == author || routes.isSeatOfOwnCell(peer))
        && holdings.logs().relayed(author, stampMillis)) {
      links.broughtNews(peer, bytes);
    }
    if (page > 0 && peer != author && routes.isSeatOfOwnCell(peer)) {
      // A copy that was not needed has not been checked.
      Page heard = holdings.cache().get(author, page);
      if (heard != null) {
        listener.relayed(heard);
      }
    }
  }

  boolean hasBundle() {
    return bundleBytes > 0;
  }

  void hurry() {
    dueMillis = 0;
  }

  /** The first item after a lull goes at once. Returns when to call again. */
  long poll(long uptimeMillis) {
    if (bundleBytes > 0 && uptimeMillis >= dueMillis) {
      flush();
      long usualMillis = Timing.bundleMillis(membership.directory().roster().seatCount());
      long congestedMillis = holdings.logs().congestion().gapMillis() / BUNDLES_PER_CONGESTED_GAP;
      dueMillis = uptimeMillis + Math.clamp(congestedMillis, usualMillis, Timing.TICK_MILLIS);
    }
    return bundleBytes == 0 ? Long.MAX_VALUE : dueMillis;
  }

  /**
   * Or a liar could silence an honest witness by handing it each item just before the author does.
   */
  private boolean isFirstRelay(Item item) {
    SignedHead signed = item.signed();
    boolean isPage = item.page() != null;
    Heartbeat newest = holdings.logs().of(item.reporter()).newest();
    SignedHead beat = newest == null ? null : newest.signed();
    SignedHead held = isPage ? holdings.signedAt(item.reporter(), signed.head().number()) : beat;
    Int2LongMap relayed = isPage ? relayedPage : relayedMillis;
    long position = isPage ? signed.head().number() : signed.stampMillis();
    if (held == null
        || position <= relayed.get(item.reporter())
        || signed.stampMillis() < holdings.logs().sinceMillis(item.reporter())
        || !Arrays.equals(ByteWriter.encode(held::write), ByteWriter.encode(signed::write))) {
      return false;
    }
    relayed.put(item.reporter(), position);
    return true;
  }

  /** Anyone may use this node as a stand-in, but then pays for every copy. */
  private void enqueue(int author, Item item) {
    if (routes.cell().isEmpty()) {
      return;
    }
    if (!routes.actsFor(author)) {
      if (!peers.mayServe(author)) {
        return;
      }
      peers.charge(author, (long) item.wireBytes() * routes.cell().size());
    }
    Page page = item.page();
    boolean isOutdated =
        item.signed().stampMillis() != holdings.logs().of(item.reporter()).newestMillis();
    Item sent = page != null && item.sections() != null && isOutdated ? Item.of(page, null) : item;
    CompactItem compact = compactItems.compact(sent);
    if (compact == null) {
      bundle.add(sent);
    } else {
      compactBundle.add(compact);
    }
    bundleBytes += sent.wireBytes();
    if (bundle.size() + compactBundle.size() == GossipMessage.MAX_ITEMS
        || bundleBytes >= BUNDLE_BYTES) {
      flush();
    }
  }

  private void flush() {
    peers.send(routes.cell(), new GossipMessage.Relay(bundle, compactBundle));
    bundle.clear();
    compactBundle.clear();
    bundleBytes = 0;
  }
}
