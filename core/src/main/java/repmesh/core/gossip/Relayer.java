package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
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

  private static final int BUNDLES_TOGETHER = 96;
  private static final int SMALL_BUNDLE_ITEMS = 24;

  private record Received(int peer, List<Item> items) {}

  private final Peers peers;
  private final Membership membership;
  private final Routes routes;
  private final Holdings holdings;
  private final ItemIntake intake;
  private final Gossip.Listener listener;
  private final RelayLinks links;
  private final Int2LongMap relayedPage = new Int2LongOpenHashMap();
  private final Int2LongMap relayedMillis = new Int2LongOpenHashMap();
  private final List<Item> bundle = new ArrayList<>();
  private final List<Received> received = new ArrayList<>();
  private int bundleBytes;
  private long dueMillis;

  Relayer(
      Peers peers,
      Membership membership,
      Routes routes,
      Holdings holdings,
      ItemIntake intake,
      Gossip.Listener listener) {
    this.listener = listener;
    this.peers = peers;
    this.membership = membership;
    this.routes = routes;
    this.holdings = holdings;
    this.intake = intake;
    links = new RelayLinks(peers);
    peers.on(MessageType.RELAY, GossipMessage.Relay::read, this::onRelay);
  }

  RelayLinks links() {
    return links;
  }

  /**
   * Bundles that come together are heard together, so that more signatures are checked ahead. A
   * link pays for the time that its frame takes with its place in line, so no frame does another
   * link's work.
   */
  private void onRelay(int peer, GossipMessage.Relay relay) {
    received.add(
        new Received(peer, holdings.logs().skipsAhead() ? unskipped(peer, relay) : relay.items()));
    if (peers.backlogMillis() == 0
        || received.size() == BUNDLES_TOGETHER
        || relay.items().size() > SMALL_BUNDLE_ITEMS) {
      hearReceived(each -> each.peer == peer);
    }
  }

  /** What comes from its author is owed to the cell. */
  private List<Item> unskipped(int peer, GossipMessage.Relay relay) {
    var wanted = new ArrayList<Item>();
    for (Item item : relay.items()) {
      if (item.reporter() != peer
          && holdings.logs().skips(item.reporter(), item.signed().stampMillis())) {
        links.broughtNews(peer, item.wireBytes());
      } else {
        wanted.add(item);
      }
    }
    return wanted;
  }

  /** Comes before the core concludes anything from the frames that it has been given. */
  void hearReceived() {
    if (!received.isEmpty()) {
      hearReceived(_ -> true);
    }
  }

  private void hearReceived(Predicate<Received> such) {
    List<Received> all = received.stream().filter(such).toList();
    received.removeIf(such);
    intake.checkingAhead(
        () -> all.stream().flatMap(each -> each.items.stream()), () -> all.forEach(this::hearAll));
  }

  private void hearAll(Received bundle) {
    try {
      bundle.items.forEach(item -> hear(bundle.peer, item, ItemIntake.Source.RELAYED));
    } catch (MalformedException _) {
      peers.penalize(bundle.peer);
    }
  }

  /** Hears an item of this node's own, and sends it on its first hop. */
  void publish(Item item) {
    if (intake.take(peers.self(), item, ItemIntake.Source.CHECKED)) {
      peers.send(
          routes.nextHops(peers.self(), peers.self()), new GossipMessage.Relay(List.of(item)));
    }
  }

  void hear(int peer, Item item, ItemIntake.Source source) {
    boolean isNew = intake.take(peer, item, source);
    // Or any peer could pose as a slow relay, for which a node that is behind would wait.
    if ((peer == item.reporter() || routes.isSeatOfOwnCell(peer))
        && holdings.logs().relayed(item.reporter(), item.signed().stampMillis())) {
      links.broughtNews(peer, item.wireBytes());
    }
    Page page = item.page();
    if (page != null && peer != item.reporter() && routes.isSeatOfOwnCell(peer)) {
      // A copy that was not needed has not been checked.
      Page heard = holdings.cache().get(page.reporter(), page.number());
      if (heard != null) {
        listener.relayed(heard);
      }
    }
    if (peer != item.reporter() || (peer == peers.self() && !routes.isOwnWitness())) {
      return;
    }
    if (isFirstRelay(item) || isNew) {
      enqueue(peer, item);
    }
  }

  void hurry() {
    dueMillis = 0;
  }

  /** The first item after a lull goes at once. Returns when to call again. */
  long poll(long uptimeMillis) {
    if (!bundle.isEmpty() && uptimeMillis >= dueMillis) {
      flush();
      dueMillis = uptimeMillis + Timing.bundleMillis(membership.directory().roster().seatCount());
    }
    return bundle.isEmpty() ? Long.MAX_VALUE : dueMillis;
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
    bundle.add(sent);
    bundleBytes += sent.wireBytes();
    if (bundle.size() == GossipMessage.MAX_ITEMS || bundleBytes >= BUNDLE_BYTES) {
      flush();
    }
  }

  private void flush() {
    peers.send(routes.cell(), new GossipMessage.Relay(bundle));
    bundle.clear();
    bundleBytes = 0;
  }
}
