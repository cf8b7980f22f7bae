package repmesh.mesh.gossip;

import static repmesh.mesh.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.host.Timing;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.PageHeader;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.log.Sections;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.time.MeshClock;
import repmesh.mesh.wire.MessageType;

/** Relay through the cells' witnesses, and anti-entropy for whatever that misses. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Gossip {
  /** Hears what has been checked, this node's own too. Nothing is stamped over 2 s ahead. */
  public interface Listener {
    /**
     * Once for each page since the horizon, within its allowance. The logs' new pages come in
     * order, but a refill brings older ones later, and a forker's rivals come too.
     */
    void page(Page page, List<Entry> entries);

    /**
     * A heartbeat that is newer than any before from its reporter, after the page that it came
     * with.
     */
    void heartbeat(Heartbeat heartbeat);
  }

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Listener listener;
  private final Routes routes;
  private final Map<Integer, Heartbeat> newest = new TreeMap<>();
  private final Map<Integer, PageHeader> last = new TreeMap<>();

  /**
   * @param horizonMillis pages stamped before this are not wanted. It is too low until the node has
   *     caught up
   * @param hasWeight whether a key still weighs anything. One that has forked or is retired is
   *     followed only so long
   */
  public Gossip(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      RandomGenerator random,
      Diagnostics diagnostics,
      Rules rules,
      LongSupplier horizonMillis,
      IntPredicate hasWeight,
      Listener listener) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.listener = listener;
    routes = new Routes(peers, membership::directory, this::isHeard, random);
    peers.on(MessageType.RELAY, Relay::read, this::receive);
  }

  private boolean isHeard(int seat) {
    return clock.nowMillis() - heardUntilMillis(seat) < Timing.SPREAD_MILLIS;
  }

  private void receive(int peer, Relay relay) {
    for (Item item : relay.items()) {
      peers.chargeSignatures(peer, 1);
      if (item.signed().isGenuine(membership.directory(), signatures)) {
        hear(item);
        peers.send(nextHops(item.reporter(), peer), new Relay(List.of(item)));
      }
    }
  }

  private void hear(Item item) {
    Page page = item.page();
    if (page != null && page.number() > last(page.reporter()).number()) {
      last.put(page.reporter(), page.header());
      listener.page(page, page.entries());
    }
    Heartbeat heartbeat = item.heartbeat();
    if (heartbeat != null && heartbeat.stampMillis() > heardUntilMillis(item.reporter())) {
      newest.put(item.reporter(), heartbeat);
      listener.heartbeat(heartbeat);
    }
  }

  /** Whom this node's own pages and heartbeats go to now: one live seat in each cell. */
  public IntList witnesses() {
    return routes.witnesses();
  }

  /**
   * To whom to pass on a new signed message of {@code author} that came from {@code peer}: the
   * witnesses if it is this node's own, the cell if it came from its author, and else nobody.
   */
  public IntList nextHops(int author, int peer) {
    return routes.nextHops(author, peer);
  }

  /** Hears and spreads a heartbeat of this node's own that goes with no page. */
  public void publish(Heartbeat heartbeat) {
    Item item = Item.of(heartbeat);
    hear(item);
    peers.send(nextHops(peers.self(), peers.self()), new Relay(List.of(item)));
  }

  /**
   * Hears a page that came straight from its author, who may be this node. The caller has checked
   * its signature. With the sections of its heartbeat, it is relayed to this node's cell too.
   */
  public void fromAuthor(Page page, @Nullable Sections sections) {
    var item = new Item(page.signed(), page, sections);
    hear(item);
    peers.send(routes.cell(), new Relay(List.of(item)));
  }

  /** Gives every node the recent pages in which proven forkers accused the prefix to this node. */
  public void spreadRivals(Predicate<Prefix> accused) {}

  public @Nullable Heartbeat newest(int reporter) {
    return newest.get(reporter);
  }

  /**
   * The stamp of the reporter's newest heartbeat up to whose head this node has heard every page
   * since the horizon that the reporter can still serve, or NEVER.
   */
  public long heardUntilMillis(int reporter) {
    Heartbeat heartbeat = newest(reporter);
    return heartbeat == null ? NEVER : heartbeat.stampMillis();
  }

  /** The same, for every page stamped {@code sinceMillis} or later, whoever can serve it. */
  public long completeUntilMillis(int reporter, long sinceMillis) {
    return heardUntilMillis(reporter);
  }

  /** This node has heard all the pages that the peers in its reach had at this time, or NEVER. */
  public long sweptMillis() {
    return clock.nowMillis() - Timing.HEARTBEAT_MILLIS;
  }

  /** The header of the last page of a log that this node has heard. */
  public PageHeader last(int reporter) {
    return last.getOrDefault(reporter, PageHeader.origin(reporter));
  }

  public void linkUp(int peer) {
    routes.linkUp(peer);
  }

  public void linkDown(int peer) {
    routes.linkDown(peer);
  }

  public void tick() {
    routes.tick(clock.uptimeMillis());
  }

  /** Sends what has gathered, and returns the uptime at which to call again at the latest. */
  public long poll() {
    return Long.MAX_VALUE;
  }
}
