package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.AnswerWindow;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.ArchivedElsewhere;
import repmesh.core.replication.Replication;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/**
 * Gets pages from whoever has them, and serves this node's. One holder's proof is enough, so a
 * search asks one at a time, and more only as they refuse or stay silent.
 */
final class PageSearches {
  private static final long PATIENCE_MILLIS = 375;
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final int MAX_WAITING = 128;

  /** A pass that got part of the way down is followed by another, from there. */
  private static final int MAX_PASSES = 4;

  static final Comparator<Head> BY_BYTES =
      Comparator.comparing(it -> ByteWriter.encode(it::write), Arrays::compare);

  /** Who is asked after the first, which is usually this node itself. */
  enum Reach {
    NOBODY,
    /** The witness in this node's cell and two other holders: enough on a liar's mere word. */
    FEW,
    /** The log's witnesses and its author, and then some of its keepers. */
    HOLDERS,
    /** Those, then all its keepers, and then every seat. */
    ALL,
    /** The same, but first the witness in this node's cell, which needs no new link. */
    ALL_FROM_NEAREST,
    /** {@link #HOLDERS}, and that witness first. */
    HOLDERS_FROM_NEAREST
  }

  /**
   * What to look for.
   *
   * @param anchor a head at or after the span's first page. With none, nothing is proved
   * @param accepts a further test of pages whose proof holds
   */
  record Query(int log, Head anchor, Span span, Reach reach, Predicate<List<StoredPage>> accepts) {}

  /**
   * How a search ended.
   *
   * @param pages the first of the span, or none
   * @param stuckAt if none, the page from which nobody showed the way on
   * @param mostAnswered whether most of the log's witnesses answered
   * @param fewAreSilent whether the holders within the search's reach that did not are under a
   *     fifth
   * @param isExhaustive whether {@linkplain Sources#leaveNoHope nobody is left} to wait for
   * @param archiveEnds where the holders' archives of the span's first page end, up to the last
   *     page that enough have archived. None if too few have. Expired pages count as archived
   * @param afterExpired if the span's first page has expired, a later one before which all have
   */
  record Found(
      List<StoredPage> pages,
      long stuckAt,
      boolean mostAnswered,
      boolean fewAreSilent,
      boolean isExhaustive,
      List<Long> archiveEnds,
      @Nullable PageHeader afterExpired) {}

  private final Peers peers;
  private final Clock clock;
  private final PageStore pages;
  private final Sources sources;
  private final RandomGenerator random;
  private final Waypoints waypoints;

  private final Disk disk;
  private final ArchivedElsewhere elsewhere;
  private final Expiry expiry;
  private final AnswerWindow window;
  private final Map<Long, Search> searches = new TreeMap<>();

  /** Their callers run only a few at a time. */
  private final Deque<Runnable> putOff = new ArrayDeque<>();

  private final Every leastUpkeep = new Every(StoredLogs.REVIEW_MILLIS);

  /** For each log, the last final head up to which this disk had no gap. */
  private final Map<Integer, Head> gapFreeHeads = new TreeMap<>();

  private final Map<Integer, Long> provedPages = new TreeMap<>();

  /** What an answer has lately taken. Liars can raise it, so no client's read goes by it. */
  private double answerMillis;

  PageSearches(
      Peers peers,
      Clock clock,
      PageStore pages,
      Sources sources,
      RandomGenerator random,
      Waypoints waypoints,
      Disk disk,
      ArchivedElsewhere elsewhere,
      Expiry expiry) {
    this.expiry = expiry;
    this.disk = disk;
    this.elsewhere = elsewhere;

    this.waypoints = waypoints;
    this.peers = peers;
    this.clock = clock;
    this.pages = pages;
    this.sources = sources;
    this.random = random;
    window = peers.window();
    peers.on(MessageType.ASK_PROOF, AskProof::read, this::onAsk);
    peers.on(MessageType.PROOF, Proof::read, this::onProof);
  }

  /** Answers once, and never from within this call. */
  void find(Query query, Consumer<Found> done) {
    begin(peers.self(), query, false, done);
  }

  /**
   * The same for upkeep, which a node that is behind or whose link is full puts off, though not for
   * good.
   */
  void findInSpareTime(Query query, Consumer<Found> done) {
    putOff.add(() -> begin(peers.self(), query, true, done));
    beginPutOff();
  }

  boolean hasSpareTime() {
    return !sources.isBehind();
  }

  /** Asks one holder alone for a page. */
  void findAt(int holder, Page page, Consumer<Found> done) {
    Span span = Span.pages(page.number(), page.number());
    begin(
        holder,
        new Query(page.reporter(), page.head(), span, Reach.NOBODY, _ -> true),
        false,
        done);
  }

  private void begin(int first, Query query, boolean isUpkeep, Consumer<Found> done) {
    var search = new Search(random.nextLong(), first, query, isUpkeep, done);
    searches.put(search.id, search);
    search.beginPass();
  }

  /** Later heads lead through any later gap, so the pages before it are proved from this one. */
  void holdsUpTo(int log, Head finalHead) {
    gapFreeHeads.put(log, finalHead);
  }

  /** What this disk holds of the log up to that page is on the final line, whatever its gaps. */
  void provedUpTo(int log, long page) {
    provedPages.put(log, page);
  }

  Head gapFreeHead(int log) {
    return gapFreeHeads.getOrDefault(log, Head.NONE);
  }

  void tick() {
    List.copyOf(searches.values()).forEach(Search::tick);
    if (!putOff.isEmpty() && leastUpkeep.isDue(clock.uptimeMillis())) {
      putOff.remove().run();
    }
    beginPutOff();
    waypoints.tick(clock.uptimeMillis());
  }

  private void beginPutOff() {
    while (!putOff.isEmpty() && !sources.isBehind() && window.hasRoom(beginning())) {
      putOff.remove().run();
    }
  }

  /** The searches of upkeep that wait for this node's own disk, and may ask a holder next. */
  private long beginning() {
    return searches.values().stream()
        .filter(it -> it.isUpkeep && it.waiting.containsKey(peers.self()))
        .count();
  }

  private void onAsk(int peer, AskProof ask) {
    if (peers.mayServe(peer)) {
      var prover = new Prover(pages, ask);
      Proof proof = prover.prove();
      if (proof.pages().isEmpty()) {
        // A node takes its own word alone, so it gives itself none that no hash bears out.
        boolean vouchesForLegacy =
            peer != peers.self() && sources.nearestWitness(ask.log()) == peers.self();
        long provedPage = peer == peers.self() ? 0 : provedPages.getOrDefault(ask.log(), 0L);
        long lastOldPage =
            vouchesForLegacy ? Math.max(provedPage, waypoints.lastOwn(ask.log())) : 0;
        proof =
            prover.withWordOnPages(
                proof,
                gapFreeHead(ask.log()),
                provedPage,
                lastOldPage,
                elsewhere.through(ask.log(), ask.span().from()),
                expiry.beforeMillis());
      }
      if (peer != peers.self()) {
        peers.charge(peer, proof.bytes() + prover.bytesRead() / 16);
      }
      // An answer without pages says that this disk lacks them.
      if (peer == peers.self() || !proof.pages().isEmpty() || !disk.mayHidePages()) {
        peers.send(peer, proof);
      }
    }
  }

  private void onProof(int peer, Proof proof) {
    window.answered(peer, proof.id(), proof.pages().isEmpty() ? 0 : proof.bytes());
    Search search = searches.get(proof.id());
    if (search != null) {
      search.answered(peer, proof);
    }
    beginPutOff();
  }

  private final class Search {
    private final long id;
    private final int first;
    private final Query query;
    private final boolean isUpkeep;
    private final Consumer<Found> done;
    private final Deque<Supplier<List<Integer>>> groups = new ArrayDeque<>();
    private final Deque<Integer> unasked = new ArrayDeque<>();
    private final Map<Integer, Head> waiting = new TreeMap<>();
    private final Int2LongMap askedAtMillis = new Int2LongOpenHashMap();
    private final IntSet answered = new IntOpenHashSet();
    private final Map<Head, IntSet> vouchers = new TreeMap<>(BY_BYTES);
    private final Map<Integer, Long> archived = new TreeMap<>();
    private final Map<Integer, Long> expiredMillis = new TreeMap<>();
    private final long beganMillis = clock.uptimeMillis();
    private Head anchor;
    private Head anchorOfPass;
    private @Nullable PageHeader lowestShown;
    private int passes;
    private int hedges;
    private long askedMillis;

    /** How long the link may be busy with what had been asked for by the last question. */
    private long drainMillis;

    private Waypoints.@Nullable Descent descent;

    Search(long id, int first, Query query, boolean isUpkeep, Consumer<Found> done) {
      this.isUpkeep = isUpkeep;
      this.first = first;
      this.id = id;
      this.query = query;
      this.done = done;
      this.anchor = query.anchor;
      this.anchorOfPass = query.anchor;
    }

    void beginPass() {
      passes++;
      anchorOfPass = anchor;
      // Each batch from a slow disk of its own would hold this node's thread for seconds.
      boolean isOwnDiskLast = isRead() && first == peers.self() && pages.shelf().isSlow();
      if (!isOwnDiskLast) {
        unasked.add(first);
      }
      if (query.reach == Reach.FEW
          || query.reach == Reach.HOLDERS_FROM_NEAREST
          || query.reach == Reach.ALL_FROM_NEAREST) {
        groups.add(() ->
            Stream.of(sources.nearestWitness(query.log))
                .filter(it -> !sources.isSilent(it) && !(isOwnDiskLast && it == first))
                .toList());
      }
      long holders = query.reach == Reach.FEW ? 2 : Long.MAX_VALUE;
      if (query.reach != Reach.NOBODY) {
        groups.add(() -> sources.holders(query.log).stream().limit(holders).toList());
      }
      if (isOwnDiskLast) {
        groups.add(() -> List.of(first));
      }
      if (query.reach == Reach.HOLDERS || query.reach == Reach.HOLDERS_FROM_NEAREST) {
        groups.add(() -> sources.someKeepers(query.log));
      }
      if (query.reach == Reach.ALL || query.reach == Reach.ALL_FROM_NEAREST) {
        groups.add(() ->
            isRead() && isBefore(expiry.beforeMillis()) ? List.of() : sources.others(query.log));
      }
      ask(1);
    }

    void tick() {
      if (!sources.hasReadAnswers()) {
        askedMillis = Math.min(clock.uptimeMillis(), askedMillis + Timing.TICK_MILLIS);
      } else if (clock.uptimeMillis() - askedMillis >= patienceMillis()) {
        ask(++hedges);
      }
    }

    void answered(int peer, Proof proof) {
      Head asked = waiting.remove(peer);
      if (asked == null) {
        return;
      }
      answered.add(peer);
      if (peer != peers.self()) {
        long tookMillis = clock.uptimeMillis() - askedAtMillis.get(peer);
        answerMillis += (Math.min(tookMillis, TIMEOUT_MILLIS) - answerMillis) / 4;
      }
      if (!proof.holds(asked, query.span)) {
        peers.penalize(peer);
      } else if (!proof.pages().isEmpty()) {
        // Without an anchor, no hash ties them to the log.
        if (proof.pages().getFirst().page().reporter() == query.log
            && query.accepts.test(proof.pages())) {
          peers.refund(peer, proof.bytes());
          finish(proof.pages());
          return;
        }
      } else {
        boolean leads = asked.equals(anchor);
        goDown(peer, asked, proof);
        // The other searches ask few, and a late outcome wants whatever is left.
        if ((query.reach == Reach.ALL || query.reach == Reach.ALL_FROM_NEAREST)
            && isBefore(expiry.wantedFromMillis())) {
          finish(List.of());
          return;
        }
        if (goDownLegacy(proof.path()) && leads && !isAbandoned()) {
          peers.refund(peer, proof.bytes());
          unasked.remove(peer);
          unasked.addFirst(peer);
          ask(1);
          return;
        }
      }
      ask(peer == peers.self() || waiting.size() >= MAX_WAITING ? 1 : 2);
    }

    private long patienceMillis() {
      return isRead()
          ? PATIENCE_MILLIS
          : Math.clamp(Math.round(2 * answerMillis), PATIENCE_MILLIS, TIMEOUT_MILLIS) + drainMillis;
    }

    private void goDown(int peer, Head asked, Proof proof) {
      PageHeader lowest = proof.path().isEmpty() ? null : proof.path().getLast();
      if (lowest != null && lowest.number() > 1 && lowest.number() <= anchor.number()) {
        anchor = new Head(lowest.number() - 1, lowest.previous());
      }
      if (lowest != null && (lowestShown == null || lowest.number() < lowestShown.number())) {
        lowestShown = lowest;
      }
      boolean isSelf = peer == peers.self();
      if (!isSelf && !sources.isSeat(peer)) {
        return;
      }
      archived.put(peer, proof.archivedThrough());
      expiredMillis.put(peer, proof.expiredMillis());
      for (Head head : isSelf || peer != query.log ? proof.vouched() : List.<Head>of()) {
        IntSet seats = vouchers.computeIfAbsent(head, _ -> new IntOpenHashSet());
        seats.add(peer);
        // Even where no seat may lie, one stolen key is not to rewrite a past.
        if (head.number() < asked.number()
            && (isSelf || seats.size() > Math.max(1, sources.liars()))) {
          anchor = head.number() < anchor.number() ? head : anchor;
          unasked.addFirst(peer);
          return;
        }
      }
    }

    /** Tells whether the path is of old pages, and may go on at the same holder. */
    private boolean goDownLegacy(List<PageHeader> path) {
      if (path.isEmpty() || !path.getLast().isLegacy()) {
        return false;
      }
      if (descent == null) {
        descent =
            waypoints
            .new Descent(path.stream().filter(PageHeader::isLegacy).findFirst().orElseThrow());
      }
      Head next = descent.follow(path, query.span);
      anchor = next.number() < anchor.number() ? next : anchor;
      return path.size() == Proof.MAX_PATH;
    }

    /** A client's next try goes on from the waypoints. */
    private boolean isAbandoned() {
      return isRead() && clock.uptimeMillis() - beganMillis > LogReads.TIMEOUT_MILLIS;
    }

    private void ask(int count) {
      int left = count;
      while (left > 0 && !(unasked.isEmpty() && groups.isEmpty())) {
        Integer peer = unasked.poll();
        if (peer == null) {
          unasked.addAll(groups.remove().get());
        } else if (waiting.putIfAbsent(peer, anchor) == null) {
          send(peer);
          askedMillis = clock.uptimeMillis();
          askedAtMillis.put((int) peer, askedMillis);
          left--;
        }
      }
      if (left > 0
          && (waiting.isEmpty()
              || clock.uptimeMillis() - askedMillis >= TIMEOUT_MILLIS + drainMillis)) {
        if (passes < MAX_PASSES && !anchor.equals(anchorOfPass)) {
          beginPass();
        } else {
          finish(List.of());
        }
      }
    }

    private void send(int peer) {
      int batchBytes = Prover.BATCH_BYTES;
      if (isUpkeep && peer != peers.self()) {
        drainMillis = window.asked(peer, id);
        batchBytes = Math.min(batchBytes, window.batchBytes());
      }
      peers.send(peer, new AskProof(id, query.log, anchor, query.span, batchBytes));
    }

    /** Whether a client waits for it. */
    private boolean isRead() {
      return query.span.unit() == Span.Unit.ENTRIES;
    }

    /** Whether a header has shown the span's first page to be from before that time. */
    private boolean isBefore(long millis) {
      return lowestShown != null && expiry.followsOnlyOlder(lowestShown, millis);
    }

    private boolean fewAreSilent(IntList witnesses) {
      var holders = new IntArrayList(witnesses);
      if (query.reach == Reach.ALL) {
        holders.addAll(sources.keepers(query.log));
      }
      return holders.intStream().filter(it -> !answered.contains(it)).count()
          <= Roster.liarsAmong(holders.size());
    }

    private void finish(List<StoredPage> found) {
      searches.remove(id);
      if (!found.isEmpty()) {
        done.accept(new Found(found, 0, false, false, false, List.of(), null));
        return;
      }
      // A new disk has missed what expired under a shorter retention.
      expiry.heard(expiredMillis.values());
      if (lowestShown != null && isBefore(expiry.beforeMillis())) {
        long last = lowestShown.number() - 1;
        done.accept(new Found(found, last, false, false, false, List.of(last), lowestShown));
        return;
      }
      IntList witnesses = sources.witnesses(query.log);
      long heard = witnesses.intStream().filter(answered::contains).count();
      // Too few archives are no reason to leave out what a silent holder may have.
      boolean allAnswered =
          Stream.concat(sources.holders(query.log).stream(), sources.keepers(query.log).stream())
              .filter(it -> sources.isSeat(it) && it != peers.self())
              .allMatch(it -> answered.contains((int) it));
      int tooFew =
          allAnswered
              ? Math.min(sources.liars(), witnesses.size() / 2)
              : Math.max(sources.liars(), Replication.COPIES - 1);
      long archivedThrough =
          archived.values().stream()
              .sorted(Comparator.reverseOrder())
              .skip(tooFew)
              .findFirst()
              .map(last -> Math.min(last, query.anchor.number()))
              .orElse(0L);
      List<Long> ends =
          archived.values().stream()
              .map(last -> Math.min(last, archivedThrough))
              .filter(last -> last >= query.span.from())
              .sorted()
              .toList();
      done.accept(
          new Found(
              found,
              anchor.number(),
              2 * heard > witnesses.size(),
              fewAreSilent(witnesses),
              sources.leaveNoHope(query.log, answered),
              ends,
              null));
    }
  }
}
