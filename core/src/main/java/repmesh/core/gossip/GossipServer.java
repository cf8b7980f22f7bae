package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/** Answers peers' sweeps, pulls and refills, at their expense. */
final class GossipServer {
  private static final int PULLED_BYTES = 1 << 20;
  private static final int REF_BYTES = 10;

  /** Of each log. A page that only this node has may lie below a gap. */
  private static final int EARLIER_RUNS = 16;

  /** What looking for a gap on the disk is worth. */
  private static final int SEEK_BYTES = 500;

  private final Peers peers;
  private final MeshClock clock;
  private final Holdings holdings;

  /** A question that has waited here for long has a cursor that is no longer known. */
  private long nextListMillis;

  GossipServer(Peers peers, MeshClock clock, Holdings holdings) {
    this.peers = peers;
    this.clock = clock;
    this.holdings = holdings;
    peers.on(MessageType.PULL, GossipMessage.Pull::read, this::onPull);
    peers.on(MessageType.ASK_REFILL, GossipMessage.AskRefill::read, this::onAskRefill);
  }

  void offer(int peer, GossipMessage.Sweep sweep) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var salt = new Salt(sweep.nonce());
    ArrivalFeed feed = holdings.feed();
    feed.advance(clock.uptimeMillis());
    if (!feed.knows(sweep.cursor()) && holdings.logs().isBehind()) {
      if (clock.uptimeMillis() < nextListMillis) {
        return;
      }
      long lagMillis = holdings.logs().backlog().ownLagMillis();
      nextListMillis =
          clock.uptimeMillis()
              + Math.clamp(lagMillis, Timing.SPREAD_MILLIS / 4, Timing.PROMISE_MILLIS / 2);
    }
    List<ItemRef> refs = feed.knows(sweep.cursor()) ? new ArrayList<>() : listLogs(salt);
    refs.addAll(feed.since(sweep.cursor(), sweep.sums(), salt, clock.uptimeMillis()));
    peers.charge(peer, (long) REF_BYTES * refs.size() + feed.recentCount(clock.uptimeMillis()));
    int count = Math.min(refs.size(), GossipMessage.Offer.MAX_REFS);
    peers.send(peer, new GossipMessage.Offer(sweep.nonce(), feed.cursor(), refs.subList(0, count)));
  }

  /** As they stood before what is still in flight, which the feed will offer. */
  private List<ItemRef> listLogs(Salt salt) {
    var beating = new IntOpenHashSet();
    var firstInFlight = new Int2LongOpenHashMap();
    Arrivals inFlight = holdings.feed().inFlight();
    for (int i = 0; i < inFlight.size(); i++) {
      if (inFlight.sort(i) != ItemRef.Sort.PAGE) {
        beating.add(inFlight.reporter(i));
      }
      if (inFlight.sort(i) != ItemRef.Sort.HEARTBEAT) {
        firstInFlight.putIfAbsent(inFlight.reporter(i), inFlight.number(i));
      }
    }
    var refs = new ArrayList<ItemRef>();
    for (HeardLog log : holdings.logs().all()) {
      if (log.newest() != null && !beating.contains(log.reporter())) {
        refs.add(ItemRef.heartbeat(log.reporter(), log.newestMillis()));
      }
      long first = log.runs().firstOfLastRun();
      long before = firstInFlight.get(log.reporter()) - 1;
      SignedHead landed = before >= first ? holdings.signedAt(log.reporter(), before) : null;
      SignedHead last = landed == null ? log.runs().lastSigned() : landed;
      boolean isAllInFlight = before == first - 1;
      if (last.head().number() > 0 && !isAllInFlight) {
        refs.add(ItemRef.lastHead(last, last.head().number() - first + 1, salt));
      }
      log.runs()
          .forEachEarlierRun(
              EARLIER_RUNS, (end, pages) -> refs.add(ItemRef.lastHead(end, pages, salt)));
    }
    return refs;
  }

  private void onPull(int peer, GossipMessage.Pull pull) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var items = new ArrayList<Item>();
    int answered = 0;
    long bytes = 0;
    while (answered < pull.refs().size()
        && bytes < PULLED_BYTES
        && items.size() < GossipMessage.MAX_ITEMS) {
      for (Item item : holdings.find(pull.refs().get(answered++))) {
        items.add(item);
        bytes += item.wireBytes();
      }
    }
    if (!items.isEmpty()) {
      peers.charge(peer, bytes);
      peers.send(peer, new GossipMessage.Pulled(answered, items));
    }
  }

  /** One page of each gap in turn, so that the newest of all logs come first. */
  private void onAskRefill(int peer, GossipMessage.AskRefill ask) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var open = new ArrayDeque<>(ask.gaps());
    var pages = new ArrayList<Page>();
    long bytes = 0;
    while (!open.isEmpty() && bytes < GossipMessage.Refilled.FULL_BYTES) {
      PageGap gap = open.remove();
      Page page = holdings.highestIn(gap);
      if (page != null) {
        pages.add(page);
        bytes += GossipMessage.Refilled.bytesOf(page);
        if (page.number() > gap.first()
            && page.header().previousStampMillis() >= ask.sinceMillis()) {
          open.add(new PageGap(gap.reporter(), gap.first(), page.number() - 1));
        }
      }
    }
    peers.charge(
        peer,
        pages.stream().mapToLong(Item::wireBytes).sum() + (long) SEEK_BYTES * ask.gaps().size());
    // A short answer says that there is no more. Without the nonce it is no answer, only pages.
    boolean mayHaveMore = bytes < GossipMessage.Refilled.FULL_BYTES && holdings.mayHidePages();
    peers.send(peer, new GossipMessage.Refilled(mayHaveMore ? ~ask.nonce() : ask.nonce(), pages));
  }
}
