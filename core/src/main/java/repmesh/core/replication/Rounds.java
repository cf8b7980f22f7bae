package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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

  /** A larger page would use up a neighbour's budget, so only its head takes a detour at once. */
  private static final int MOST_DETOUR_BYTES = 8 << 10;

  /** Those of the tail, and old pages whose requests are retried. */
  private static final int MAX_ROUNDS = 64;

  /** A client that has had a 503 tries again well within this time. */
  private static final long REUSED_MILLIS = 3 * Timing.PROMISE_MILLIS;

  /** One page on its way. */
  private static final class Round {
    final Store message;
    final IntSet marks = new IntOpenHashSet();
    final IntSet copies = new IntOpenHashSet();

    /** The seats that are to keep it, whether they were asked or are its holders. */
    final IntSet keepers = new IntOpenHashSet();

    /** Its relays and witnesses, each with the uptime until which its copy may be on its way. */
    final Int2LongMap sentTo = new Int2LongOpenHashMap();

    /** The seats that have said that they lack it, and those that were sent it for that lately. */
    final IntSet lacking = new IntOpenHashSet();

    final IntSet supplied = new IntOpenHashSet();
    final long beganMillis;
    int timeouts;
    long sentMillis;
    long dueMillis;
    long storedUntilMillis;
    boolean hasNews;
    boolean awaitsRetry;

    Round(Store message, long beganMillis) {
      this.message = message;
      this.beganMillis = beganMillis;
    }

    boolean awaits(int seat) {
      return !marks.contains(seat) || (keepers.contains(seat) && !copies.contains(seat));
    }

    void forget(int seat) {
      storedUntilMillis = 0;
      copies.remove(seat);
      marks.remove(seat);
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

  /** Those that have lately ended. Their receipts lapse as those of a page that waits do. */
  private final NavigableMap<Long, Round> ended = new TreeMap<>();

  /**
   * By page that waits for its turn, the relays that it was sent to over a link that is still up.
   */
  private final NavigableMap<Long, IntSet> sentAhead = new TreeMap<>();

  /** The last page that was stored. More marks may be needed to acknowledge it. */
  private @Nullable Round lastStored;

  /** A page with W marks, by which the relays and keepers are judged at that uptime. */
  private @Nullable Round watched;

  private long watchedUntilMillis;
  private long term;
  private long storedThrough;
  private long lastPage;
  private long completed;
  private long storedEntries;

  /** What a receipt usually takes. Patience grows with it, so slowness brings no more work. */
  private double latencyMillis;

  /** What it has lately taken to store a page. Unlike the above, slow liars cannot raise it. */
  private double storingMillis;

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
    sentAhead.clear();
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
    if (isStillStored(stored.page().head())) {
      completed++;
    } else if (!rounds.containsKey(number)) {
      var round = new Round(new Store(stored, sections), clock.uptimeMillis());
      for (int seat : sentAhead.getOrDefault(number, IntSet.of())) {
        round.sentTo.put(seat, 0);
        round.keepers.add(seat);
      }
      sentAhead.headMap(number, true).clear();
      rounds.put(number, round);
      send(round);
    }
  }

  /**
   * Has a page relayed before its turn. It goes with its requests' keys, so that it need not go
   * again: or a backlog would triple the load of the link that it waits for.
   */
  void sendAhead(StoredPage stored, Sections sections) {
    gossip.fromAuthor(stored.page(), sections);
    IntList relays = router.relays();
    peers.send(relays, new Store(stored, sections));
    sentAhead.put(
        stored.page().number(), IntOpenHashSet.toSet(relays.intStream().filter(peers::isUp)));
  }

  /** A request of that page has timed out, so its retry is only the rest of the same wait. */
  void awaitRetry(long page) {
    Round round = rounds.getOrDefault(page, ended.get(page));
    if (round != null) {
      round.awaitsRetry = true;
    }
  }

  /** Or each retry of a request that had just timed out would ask every seat again. */
  private boolean isStillStored(Head page) {
    Round round = ended.get(page.number());
    if (round == null || !round.awaitsRetry || !round.page().equals(page)) {
      return false;
    }
    // A page has many retries, and a count goes through all seats.
    if (clock.uptimeMillis() >= round.storedUntilMillis) {
      dropGoneSeats(round);
      if (!placement.isStored(round.marks, round.copies)) {
        return false;
      }
      round.storedUntilMillis = clock.uptimeMillis() + Timing.HEARTBEAT_MILLIS;
    }
    return true;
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
    if (rounds.values().stream().anyMatch(it -> it.hasNews)) {
      List.copyOf(rounds.values()).forEach(this::review);
    }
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
    double millis = Math.max(storingMillis, (double) waitedMillis());
    // A receipt takes two syncs in a row. Pages share them, so fewer would not shorten that.
    return Math.min(
        MAX_PACE_MILLIS, Math.round(2 * (millis - holder.syncMillis() - PATIENCE_MILLIS)));
  }

  /** For how long the oldest page that is not stored has been on its way. */
  long waitedMillis() {
    Round oldest = rounds.get(storedThrough + 1);
    return oldest == null ? 0 : clock.uptimeMillis() - oldest.beganMillis;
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
        : IntArrayList.toList(placement.order().intStream().filter(oldest::awaits).sorted());
  }

  /** What was sent before the link came up may have been dropped, and the seat may be a new run. */
  void linkUp(int peer) {
    finalRequests.linkUp(peer);
    for (Round round : rounds.values()) {
      if (round.marks.contains(peer) || round.copies.contains(peer)) {
        peers.send(peer, new AskReceipt(round.page(), round.keepers.contains(peer)));
      } else if (round.timeouts > 0 && round.sentTo.containsKey(peer)) {
        peers.send(peer, new Store(round.message.stored(), null));
      }
    }
    forget(peer);
  }

  /**
   * The seat may have gone with its disk, so its receipts count toward no page that still waits.
   */
  void forget(int peer) {
    tally.forget(peer);
    sentAhead.values().forEach(seats -> seats.remove(peer));
    rounds.values().forEach(round -> round.forget(peer));
    ended.values().forEach(round -> round.forget(peer));
  }

  /** No receipt of an earlier term counts, so every page that waits is asked about anew. */
  void beginTerm(long next) {
    if (term != next) {
      term = next;
      tally.forgetAll();
      ended.clear();
      watched = null;
      for (Round round : List.copyOf(rounds.values())) {
        rounds.remove(round.page().number());
        begin(round.message.stored(), null);
      }
    }
  }

  void tick() {
    ended.values().removeIf(it -> clock.uptimeMillis() - it.beganMillis > REUSED_MILLIS);
    for (Round round : List.copyOf(rounds.values())) {
      if (mayRepeat(round) && isOverdue(round)) {
        judge(round);
        round.timeouts++;
        diagnostics.count("pages_resent");
        send(round);
      }
    }
    if (watched != null && clock.uptimeMillis() >= watchedUntilMillis) {
      judgeLaggards(watched);
      watched = null;
    }
    Round oldest = rounds.get(storedThrough + 1);
    boolean isMarked = oldest != null && placement.isMarked(oldest.marks);
    finalRequests.review(
        lastPage,
        storedThrough + (isMarked ? 1 : 0),
        PATIENCE_MILLIS + Math.round(2 * latencyMillis));
  }

  /** Whatever holds up one page holds up the next, which would only ask the same seats again. */
  private boolean mayRepeat(Round round) {
    return round.page().number() <= storedThrough + 1
        || (round.timeouts == 0 && placement.isMarked(round.marks));
  }

  /** Most seats have answered in half the time, so neither the mesh nor this node is late. */
  private void judgeLaggards(Round round) {
    if (gossip.isBehind()) {
      return;
    }
    for (int seat : placement.holders()) {
      if (round.copies.contains(seat)) {
        placement.kept(seat);
      } else {
        placement.passOver(seat);
      }
    }
    router.lagged(
        seat -> !round.marks.contains(seat),
        round.beganMillis,
        new AskReceipt(round.page(), false));
  }

  /**
   * At a node that is behind, the receipts may have come and wait to be read. To ask every seat
   * again would take the time that it needs to read them.
   */
  private boolean isOverdue(Round round) {
    long lateMillis = clock.uptimeMillis() - round.dueMillis - gossip.congestedWaitMillis();
    if (!gossip.isBehind()) {
      // If hardly anyone has answered, all are likelier to be late than to have missed it.
      boolean isEarly = round.timeouts == 0 && round.marks.size() < tenthOfSeats();
      return lateMillis >= peers.readingMillis() + (isEarly ? 2 * PATIENCE_MILLIS : 0);
    }
    return lateMillis >= Timing.PROMISE_MILLIS
        || (lateMillis >= MAX_LATENCY_MILLIS
            && !placement.isStored(
                perhapsAnswered(round.marks, placement.order()),
                perhapsAnswered(round.copies, round.keepers)));
  }

  private IntSet perhapsAnswered(IntSet receipts, IntCollection asked) {
    return IntOpenHashSet.toSet(
        IntStream.concat(
            receipts.intStream(),
            asked.intStream().filter(seat -> seat == peers.self() || router.hasUnread(seat))));
  }

  private void judge(Round round) {
    // Without the marks the fault is an overload or this node's own, and more copies add to it.
    boolean isMarked = placement.isMarked(round.marks);
    if (isMarked) {
      round.keepers.intStream().filter(round::awaits).forEach(placement::passOver);
    }
    router.timedOut(
        seat -> !round.marks.contains(seat), round.sentMillis, isMarked ? 0 : round.timeouts);
  }

  private void onReceipt(int peer, Receipt receipt) {
    if (receipt.term() != term && receipt.synced() != Receipt.Synced.NOTHING) {
      return;
    }
    boolean hasMark = tally.add(peer, receipt);
    if (receipt.synced().hasCopy() && !placement.holders().contains(peer)) {
      placement.kept(peer);
    }
    if (receipt.synced() == Receipt.Synced.NOTHING
        && lastStored != null
        && lastStored.page().equals(receipt.page())
        && tally.provable().number() < receipt.page().number()
        && lastStored.supplied.add(peer)) {
      router.ask(IntList.of(peer), new Store(lastStored.message.stored(), null), 0);
    }
    for (Round round : rounds.headMap(receipt.page().number(), true).values()) {
      if (round.page().equals(receipt.page())) {
        take(round, peer, receipt.synced());
      } else if (hasMark) {
        take(round, peer, Receipt.Synced.MARK);
      }
    }
    // A round ends with no receipt to spare, so one that lapsed would make a retry ask all again.
    Round stored = ended.get(receipt.page().number());
    if (stored != null && stored.page().equals(receipt.page())) {
      if (hasMark) {
        stored.marks.add(peer);
      }
      if (receipt.synced().hasCopy()) {
        stored.copies.add(peer);
      }
    }
    if (watched != null && hasMark && receipt.page().number() >= watched.page().number()) {
      watched.marks.add(peer);
    }
  }

  private void take(Round round, int peer, Receipt.Synced synced) {
    round.hasNews = true;
    if (synced == Receipt.Synced.NOTHING && round.awaits(peer)) {
      round.lacking.add(peer);
    }
    if (synced.hasCopy()) {
      round.copies.add(peer);
    }
    if (!synced.hasMark() || !round.marks.add(peer)) {
      return;
    }
    if (round.marks.size() % tenthOfSeats() == 0 && !gossip.isBehind()) {
      round.dueMillis = Math.max(round.dueMillis, clock.uptimeMillis() + PATIENCE_MILLIS);
    }
    // One that has waited for a timeout or a detour must not make the next later.
    if (peers.isUp(peer)
        && (round.timeouts == 0 || placement.witnesses().anyMatch(it -> it == peer))) {
      long tookMillis = clock.uptimeMillis() - round.beganMillis;
      latencyMillis += (Math.min(tookMillis, MAX_LATENCY_MILLIS) - latencyMillis) / 8;
    }
  }

  /** So many marks show that the others are on their way. Liars have only two tenths to spend. */
  private int tenthOfSeats() {
    return Math.ceilDiv(placement.order().size(), 10);
  }

  private void review(Round round) {
    round.hasNews = false;
    if (!isRelayed(round) && !round.lacking.isEmpty()) {
      supply(round);
    }
    if (watched == null && isRelayed(round) && placement.isMarked(round.marks)) {
      watched = round;
      watchedUntilMillis = 2 * clock.uptimeMillis() - round.beganMillis + PATIENCE_MILLIS;
    }
    if (placement.isStored(round.marks, round.copies)) {
      dropGoneSeatsIfLate(round);
      if (round.timeouts == 0 || placement.isStored(round.marks, round.copies)) {
        end(round);
      }
    }
  }

  private void dropGoneSeatsIfLate(Round round) {
    if (round.timeouts > 0) {
      dropGoneSeats(round);
    }
  }

  /** Without a link, only its silence shows that a seat may have gone with its disk. */
  private void dropGoneSeats(Round round) {
    IntPredicate isGone = seat -> !isLive(seat);
    round.marks.removeIf(isGone);
    round.copies.removeIf(isGone);
  }

  private boolean isLive(int seat) {
    return peers.isUp(seat) || !gossip.isSilent(seat);
  }

  private void end(Round round) {
    rounds.remove(round.page().number());
    lastStored = round;
    ended.put(round.page().number(), round);
    if (ended.size() > MAX_ROUNDS / 2) {
      ended.pollFirstEntry();
    }
    completed++;
    storedEntries += round.message.stored().page().header().entryCount();
    diagnostics.count("pages_sealed");
    diagnostics.count("entries_sealed", round.message.stored().page().header().entryCount());
    storingMillis +=
        (Math.min(clock.uptimeMillis() - round.beganMillis, MAX_LATENCY_MILLIS) - storingMillis)
            / 2;
    while (storedThrough < lastPage && !rounds.containsKey(storedThrough + 1)) {
      storedThrough++;
    }
  }

  /** Whether gossip can still be trusted to bring the page, and so to be its question. */
  private static boolean isRelayed(Round round) {
    return round.timeouts == 0 && round.message.sections() != null;
  }

  private void send(Round round) {
    long patienceMillis = PATIENCE_MILLIS << Math.clamp(round.timeouts - 2L, 0, MAX_DOUBLINGS);
    round.sentMillis = clock.uptimeMillis();
    round.dueMillis = round.sentMillis + patienceMillis + Math.round(2 * latencyMillis);
    round.keepers.add(peers.self());
    round.sentTo.put(peers.self(), 0);
    if (round.awaits(peers.self())) {
      holder.hold(round.message);
    }
    sendPage(round, router.relays().intStream(), round.message);
    sendPage(round, placement.witnesses(), new Store(round.message.stored(), null));
    dropGoneSeatsIfLate(round);
    round.keepers.addAll(placement.holders());
    boolean isMarked = placement.isMarked(round.marks);
    round.keepers.addAll(
        placement.standIns(
            round.keepers,
            isMarked && round.timeouts > 1,
            isMarked ? round.marks::contains : this::isLive));
    round.supplied.clear();
    supply(round);

    var keepers = new IntArrayList();
    var others = new IntArrayList();
    for (int seat : placement.order()) {
      boolean keeps = round.keepers.contains(seat);
      boolean needsNoQuestion =
          seat == peers.self()
              || round.supplied.contains(seat)
              || isOnItsWay(round, seat)
              || (isRelayed(round)
                  && (router.knowsTheWay(seat) || !isLive(seat))
                  && (!keeps || placement.holders().contains(seat)));
      if (round.awaits(seat) && (keeps || !isMarked) && !needsNoQuestion) {
        (keeps ? keepers : others).add(seat);
      }
    }
    router.ask(keepers, new AskReceipt(round.page(), true), round.timeouts);
    router.ask(others, new AskReceipt(round.page(), false), round.timeouts);
  }

  private void sendPage(Round round, IntStream seats, Store message) {
    IntList unsent = IntArrayList.toList(seats.filter(it -> !round.sentTo.containsKey(it)));
    for (int seat : unsent) {
      round.sentTo.put(seat, round.dueMillis + Timing.SPREAD_MILLIS - PATIENCE_MILLIS);
    }
    round.keepers.addAll(unsent);
    if (message.stored().page().content().length <= MOST_DETOUR_BYTES) {
      router.ask(unsent, message, round.timeouts);
    } else {
      peers.send(unsent, message);
    }
  }

  private boolean isOnItsWay(Round round, int seat) {
    return clock.uptimeMillis() < round.sentTo.get(seat)
        && peers.isUp(seat)
        && !round.copies.contains(seat);
  }

  /** Sends the page to those that lack it, once for each timeout. */
  private void supply(Round round) {

    IntList seats =
        IntArrayList.toList(
            round.lacking.intStream().filter(round::awaits).filter(round.supplied::add).sorted());
    round.lacking.clear();
    router.ask(seats, new Store(round.message.stored(), null), 0);
  }
}
