package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.route.Router;
import repmesh.core.wire.MessageType;

/**
 * Sends this node's synced pages to their holders, again and again, until they are stored. A stored
 * page leaves the tail. It may be acknowledged once {@link ReceiptTally} also calls it provable.
 */
final class Rounds {
  static final long PATIENCE_MILLIS = 400;
  private static final long MAX_LATENCY_MILLIS = Post.TIMEOUT_MILLIS / 3;
  private static final int MAX_DOUBLINGS = 2;

  /** A post may wait so long for its page, and as long again for that to be stored. */
  static final long MAX_PACE_MILLIS = Post.TIMEOUT_MILLIS / 2;

  /** Those of the tail, and old pages whose requests are retried. */
  private static final int MAX_ROUNDS = 64;

  /** Who was asked for one kind of receipt and when, and who gave it. */
  private static final class Asked {
    final Int2LongMap atMillis = new Int2LongOpenHashMap();
    final IntSet receipts = new IntOpenHashSet();

    boolean awaits(int seat) {
      return atMillis.containsKey(seat) && !receipts.contains(seat);
    }

    boolean takeReceipt(int seat) {
      return atMillis.containsKey(seat) && receipts.add(seat);
    }

    IntStream silent() {
      return atMillis.keySet().intStream().filter(this::awaits);
    }
  }

  /** One page on its way. */
  private static final class Round {
    final Store message;
    final Asked copies = new Asked();
    final Int2LongMap resendMillis = new Int2LongOpenHashMap();

    /** Whoever is asked for a copy is asked for its mark too. */
    final Asked marks = new Asked();

    /** Seats whose marks do not reach the page. */
    final IntList lagging = new IntArrayList();

    final long beganMillis;
    int timeouts;
    int detours;
    long dueMillis;

    Round(Store message, long beganMillis) {
      this.message = message;
      this.beganMillis = beganMillis;
    }

    Head page() {
      return message.stored().page().head();
    }
  }

  private final Peers peers;
  private final Router router;
  private final Clock clock;
  private final Gossip gossip;
  private final Placement placement;
  private final Holder holder;
  private final Diagnostics diagnostics;
  private final ReceiptTally tally;
  private final FinalRequests finalRequests;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();

  /** A stored page whose late receipts still show who is silent. */
  private @Nullable Round watched;

  private long term;
  private long storedThrough;
  private long lastPage;
  private long completed;
  private long storedEntries;

  /** What a receipt usually takes. Patience grows with it, so slowness brings no more work. */
  private double latencyMillis;

  /** What it has lately taken to store a page. Unlike the above, slow liars cannot raise it. */
  private double storingMillis;

  /**
   * Whether the linked seats did not suffice for the last page. The next then waits for no timeout.
   */
  private boolean needsDetour;

  Rounds(
      Peers peers,
      Router router,
      Clock clock,
      Gossip gossip,
      Placement placement,
      Holder holder,
      Diagnostics diagnostics) {
    this.peers = peers;
    this.router = router;
    this.clock = clock;
    this.gossip = gossip;
    this.placement = placement;
    this.holder = holder;
    this.diagnostics = diagnostics;
    tally = new ReceiptTally(peers.self());
    finalRequests = new FinalRequests(peers, router, clock, gossip, placement, tally);
    peers.on(MessageType.RECEIPT, Receipt::read, this::onReceipt);
  }

  /** The log goes on from a tail that an earlier run has signed, and is stored up to that page. */
  void resumeAfter(long storedPage) {
    rounds.tailMap(storedPage, false).clear();
    lastPage = storedPage;
    storedThrough = storedPage;
  }

  /** A seat may give its receipt for this page in place of an earlier one. */
  void signed(Head page) {
    tally.signed(page);
  }

  /** The log's next page, or any earlier one. Nothing happens if it is on its way already. */
  void begin(StoredPage stored, @Nullable Sections sections) {
    long number = stored.page().number();
    lastPage = Math.max(lastPage, number);
    tally.signed(stored.page().head());
    var round = new Round(new Store(stored, sections), clock.uptimeMillis());
    if (rounds.putIfAbsent(number, round) == null) {
      send(round);
    }
  }

  /** Whether the page has had its turn, and can be sent again. */
  boolean hasRoomFor(long page) {
    return page <= lastPage && (rounds.size() < MAX_ROUNDS || rounds.containsKey(page));
  }

  /** This page and all before it are stored. */
  long storedThrough() {
    return storedThrough;
  }

  /** The last page that the honest seats can prove by themselves. */
  Head provable() {
    return tally.provable();
  }

  boolean isStored(long page) {
    return page <= storedThrough && !rounds.containsKey(page);
  }

  /** Comes after each batch of frames. */
  void poll() {
    if (tally.count(placement.order())) {
      completed++;
      if (tally.tookFinalHeads()) {
        diagnostics.count("acknowledgements_by_final_heads");
      }
    }
  }

  /**
   * How far apart pages must be for their holders to keep up. Each costs them much the same,
   * whatever its size.
   */
  long paceMillis() {
    if (needsDetour) {
      return Router.GAP_MILLIS;
    }
    Round oldest = rounds.get(storedThrough + 1);
    double millis =
        Math.max(
            storingMillis,
            oldest == null ? 0 : (double) (clock.uptimeMillis() - oldest.beganMillis));
    // A receipt takes two syncs in a row. Pages share them, so fewer would not shorten that.
    return Math.min(
        MAX_PACE_MILLIS, Math.round(2 * (millis - holder.syncMillis() - PATIENCE_MILLIS)));
  }

  long storedEntries() {
    return storedEntries;
  }

  /** Grows whenever a page has been stored, or has become provable. */
  long completed() {
    return completed;
  }

  /** Who was asked in vain, at least so long ago, for the oldest page that still waits. */
  IntList awaited(long forMillis) {
    Round oldest = rounds.get(storedThrough + 1);
    return oldest == null || clock.uptimeMillis() - oldest.beganMillis < forMillis
        ? finalRequests.awaited(forMillis)
        : IntArrayList.toList(
            IntStream.concat(oldest.copies.silent(), oldest.marks.silent()).sorted().distinct());
  }

  /** What was sent before the link came up may have been dropped. */
  void linkUp(int peer) {
    placement.markers().askAgain(peer);
    finalRequests.linkUp(peer);
    for (Round round : rounds.values()) {
      if (round.timeouts > 0 && round.copies.awaits(peer)) {
        peers.send(peer, new Store(round.message.stored(), null));
      } else if (round.timeouts > 0 && round.marks.awaits(peer)) {
        peers.send(peer, new AskReceipt(round.page(), false));
      }
      round.resendMillis.remove(peer);
      round.copies.atMillis.replace(peer, clock.uptimeMillis());
      round.marks.atMillis.replace(peer, clock.uptimeMillis());
    }
  }

  /**
   * The seat may have gone with its disk, so its receipts count toward no page that still waits.
   */
  void linkDown(int peer) {
    tally.forget(peer);
    for (Round round : rounds.values()) {
      round.copies.receipts.remove(peer);
      round.marks.receipts.remove(peer);
    }
  }

  /** No receipt of an earlier term counts, so every page that waits is asked about anew. */
  void beginTerm(long next) {
    if (term != next) {
      term = next;
      watched = null;
      tally.forgetAll();
      for (Round round : List.copyOf(rounds.values())) {
        rounds.remove(round.page().number());
        begin(round.message.stored(), null);
      }
    }
  }

  void tick() {
    if (watched != null && isOverdue(watched)) {
      judge(watched);
      watched = null;
    }
    for (Round round : List.copyOf(rounds.values())) {
      if (isOverdue(round)) {
        round.timeouts++;
        judge(round);
        diagnostics.count("pages_resent");
        send(round);
      }
    }
    Round oldest = rounds.get(storedThrough + 1);
    boolean isMarked = oldest != null && placement.markers().isEnough(oldest.marks.receipts);
    finalRequests.review(
        lastPage,
        storedThrough + (isMarked ? 1 : 0),
        PATIENCE_MILLIS + Math.round(2 * latencyMillis));
  }

  /**
   * At a node that is behind, the receipts may have come and wait to be read. To ask every seat
   * again would take the time that it needs to read them.
   */
  private boolean isOverdue(Round round) {
    long lateMillis = clock.uptimeMillis() - round.dueMillis;
    if (!gossip.isBehind()) {
      return lateMillis >= 0;
    }
    return lateMillis >= Timing.PROMISE_MILLIS
        || (lateMillis >= MAX_LATENCY_MILLIS
            && !placement.isStored(perhapsAnswered(round.marks), perhapsAnswered(round.copies)));
  }

  private IntSet perhapsAnswered(Asked asked) {
    return IntOpenHashSet.toSet(
        IntStream.concat(
            asked.receipts.intStream(),
            asked.silent().filter(seat -> seat == peers.self() || peers.hasUnread(seat))));
  }

  private void judge(Round round) {
    round.copies.silent().forEach(placement::passOver);
    round.marks.silent().forEach(placement.markers()::passOver);
    // Without the marks the fault is an overload or this node's own, and more copies add to it.
    if (placement.markers().isEnough(round.marks.receipts)) {
      round.copies.silent().forEach(placement.keepers()::passOver);
    }
  }

  private void onReceipt(int peer, Receipt receipt) {
    if (receipt.term() != term && receipt.synced() != Receipt.Synced.NOTHING) {
      return;
    }
    boolean hasMark = tally.add(peer, receipt);
    if (hasMark) {
      placement.markers().answered(peer);
    }
    long number = receipt.page().number();
    var open = new ArrayList<>(rounds.headMap(number, true).values());
    if (watched != null && watched.page().number() <= number) {
      open.addFirst(watched);
    }
    for (Round round : open) {
      if (round.page().equals(receipt.page())) {
        take(round, peer, receipt.synced());
      } else if (hasMark) {
        take(round, peer, Receipt.Synced.MARK);
      }
    }
  }

  private void take(Round round, int peer, Receipt.Synced synced) {
    if (synced == Receipt.Synced.NOTHING) {
      if (round.marks.awaits(peer) && !round.lagging.contains(peer)) {
        round.lagging.add(peer);
      }
      return;
    }
    if (placement.markers().mayOwe(peer)) {
      round.marks.atMillis.putIfAbsent(peer, round.beganMillis);
    }
    boolean isNewMark = synced.hasMark() && round.marks.takeReceipt(peer);
    boolean isNewCopy = synced.hasCopy() && round.copies.takeReceipt(peer);
    if (isNewCopy) {
      placement.answered(peer);
    } else if (!isNewMark) {
      return;
    }
    long tookMillis =
        clock.uptimeMillis() - (isNewCopy ? round.copies : round.marks).atMillis.get(peer);
    // A detour begins late, and must not make the next one later.
    if (peers.isUp(peer)) {
      latencyMillis += (Math.min(tookMillis, MAX_LATENCY_MILLIS) - latencyMillis) / 8;
    }
    if (round.equals(rounds.get(round.page().number()))) {
      endIfStored(round);
    }
  }

  private void endIfStored(Round round) {
    if (!placement.isStored(round.marks.receipts, round.copies.receipts)) {
      return;
    }
    needsDetour =
        round.detours > 0 && !placement.isStored(linked(round.marks), linked(round.copies));
    rounds.remove(round.page().number());
    completed++;
    storedEntries += round.message.stored().page().header().entryCount();
    diagnostics.count("pages_sealed");
    diagnostics.count("entries_sealed", round.message.stored().page().header().entryCount());
    storingMillis +=
        (Math.min(clock.uptimeMillis() - round.beganMillis, MAX_LATENCY_MILLIS) - storingMillis)
            / 2;
    watched = watched == null ? round : watched;
    while (storedThrough < lastPage && !rounds.containsKey(storedThrough + 1)) {
      storedThrough++;
    }
  }

  private IntSet linked(Asked asked) {
    return IntOpenHashSet.toSet(asked.receipts.intStream().filter(peers::isUp));
  }

  private void send(Round round) {
    long patienceMillis = PATIENCE_MILLIS << Math.clamp(round.timeouts - 2L, 0, MAX_DOUBLINGS);
    round.dueMillis = clock.uptimeMillis() + patienceMillis + Math.round(2 * latencyMillis);
    var sent = new IntOpenHashSet(round.copies.receipts);
    IntList unmarked = IntArrayList.toList(round.marks.silent().filter(sent::contains).sorted());
    peers.send(unmarked, new AskReceipt(round.page(), false));
    if (!ask(round, IntList.of(peers.self()), sent).isEmpty()) {
      holder.hold(round.message);
    }
    var relays = new IntArrayList(gossip.witnesses());
    relays.addAll(placement.witnesses());
    peers.send(ask(round, relays, sent), round.message);

    Markers markers = placement.markers();
    boolean isMarked = markers.isEnough(round.marks.receipts);
    IntPredicate isQuick =
        isMarked
            ? round.marks.receipts::contains
            : seat -> peers.isUp(seat) && !markers.isSlow(seat);
    IntList keepers = placement.keepers().seats(sent, isMarked && round.timeouts > 1, isQuick);
    var bare = new Store(round.message.stored(), null);
    peers.send(ask(round, keepers, sent), bare);

    if (!isMarked) {
      round.lagging.removeAll(round.marks.receipts);
      peers.send(ask(round, round.lagging, sent), bare);
      askForMarks(round, markers, sent);
    }
    if (needsDetour || round.timeouts > 1) {
      router.send(
          IntStream.concat(round.copies.silent(), round.marks.silent()).distinct(),
          bare,
          round.detours++);
    }
  }

  /** A question to every seat never stands, or slowness would bring lasting work. */
  private void askForMarks(Round round, Markers markers, IntSet sent) {
    long page = round.page().number();
    boolean isNew = round.timeouts == 0 && round.message.sections() != null;
    var question = new AskReceipt(round.page(), isNew);
    var asked = new IntArrayList();
    for (int seat :
        round.timeouts == 0 ? markers.likeliest(sent, page, peers::isUp) : placement.order()) {
      if (!sent.contains(seat) && !round.marks.receipts.contains(seat)) {
        round.marks.atMillis.putIfAbsent(seat, clock.uptimeMillis());
        if (!(isNew && markers.owes(seat, page) && peers.isUp(seat))) {
          asked.add(seat);
        }
      }
    }
    if (isNew) {
      asked.forEach((int seat) -> markers.asked(seat, question.lastPage()));
    }
    peers.send(asked, question);
  }

  private boolean isOnItsWay(Round round, int seat) {
    return peers.isUp(seat) && clock.uptimeMillis() < round.resendMillis.get(seat);
  }

  private IntList ask(Round round, IntList seats, IntSet sent) {
    IntList asked =
        IntArrayList.toList(
            seats.intStream().filter(sent::add).filter(seat -> !isOnItsWay(round, seat)));
    for (int seat : asked) {
      round.resendMillis.put(seat, round.dueMillis + Timing.SPREAD_MILLIS - PATIENCE_MILLIS);
      round.copies.atMillis.putIfAbsent(seat, clock.uptimeMillis());
      round.marks.atMillis.putIfAbsent(seat, clock.uptimeMillis());
    }
    return asked;
  }
}
