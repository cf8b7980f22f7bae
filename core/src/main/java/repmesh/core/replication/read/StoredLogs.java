package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.KeptPages;
import repmesh.core.replication.Replication;
import repmesh.core.replication.WantedPages;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;

/** Reads any log, and keeps whole those that this node should hold, its own too. */
public final class StoredLogs {
  static final long REVIEW_MILLIS = 1_000;

  /** In a late mesh, a disk that lacked pages is gone through at so long a log. */
  private static final long CHECK_MILLIS_PER_LOG = 5;

  /** The same of a disk that lacked nothing. Pages that gossip brings are stored meanwhile. */
  private static final long WHOLE_CHECK_MILLIS_PER_LOG = 15;

  private final int self;
  private final Machine machine;
  private final Signatures signatures;
  private final Membership membership;
  private final PageStore pages;
  private final Finality finality;
  private final Replication replication;
  private final BooleanSupplier isFresh;
  private final Sources sources;
  private final Expiry expiry;
  private final PageSearches searches;
  private final MarkPolls polls;
  private final LogReads reads;
  private final MarkCatchUp catchUp;
  private final SplitLogs splitLogs;
  private final HeardPages heardPages;
  private final MissedEnds missedEnds;
  private final MarkRelearning relearning;
  private final Repair repair;
  private final WitnessAudit audit;
  private final FormerRequestSearch formerRequests;
  private final long startedMillis;
  private final Every reviews = new Every(REVIEW_MILLIS);

  /** This node's own log, and those of which it is a holder. */
  private final IntSet wholeLogs = new IntLinkedOpenHashSet();

  /** Those, and the logs of which it keeps a stretch. */
  private final Set<Integer> heldLogs = new TreeSet<>();

  /** These are not sought again before the next review. */
  private final List<WantedPages.Wanted> soughtInVain = new ArrayList<>();

  /** While it is not fresh, a node may miss pages and all word of them. */
  private long unfreshMillis;

  /**
   * The extents only rise, so a doubt that has ended comes back only with the above, or a new log.
   */
  private boolean mayDoubt = true;

  private boolean isFetching;
  private boolean lackedNothing;
  private long checkDueMillis;

  public StoredLogs(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Finality finality,
      Replication replication,
      Diagnostics diagnostics,
      BooleanSupplier isFresh) {
    this.self = peers.self();
    this.machine = machine;
    this.signatures = signatures;
    this.membership = membership;
    this.pages = pages;
    this.finality = finality;
    this.replication = replication;
    this.isFresh = isFresh;
    sources = new Sources(peers, membership, gossip, clock, machine.random());
    expiry = new Expiry(machine, membership, clock, finality);
    searches =
        new PageSearches(
            peers,
            machine.clock(),
            pages,
            sources,
            machine.random(),
            new Waypoints(machine.disk()),
            machine.disk(),
            replication.archivedElsewhere(),
            expiry);
    polls =
        new MarkPolls(
            machine,
            peers,
            sources,
            finality,
            membership,
            replication,
            new ForkSearch(signatures, membership, searches));
    Predicate<Page> isGenuine = page -> page.signed().isGenuine(membership.directory(), signatures);
    reads =
        new LogReads(
            self, machine, pages, finality, replication, searches, expiry, polls, isGenuine);
    catchUp =
        new MarkCatchUp(
            machine.clock(),
            signatures,
            membership,
            finality,
            sources,
            searches,
            polls,
            machine.random());
    missedEnds = new MissedEnds(clock, gossip, finality, polls);
    splitLogs = new SplitLogs(machine.clock(), membership, finality, polls);
    heardPages = new HeardPages(machine, pages, finality);
    repair =
        new Repair(
            self,
            machine,
            signatures,
            membership,
            pages,
            finality,
            sources,
            searches,
            this::knownPages,
            missedEnds::of,
            replication.archivedElsewhere(),
            expiry,
            diagnostics);
    relearning = new MarkRelearning(membership, finality, replication.lostReceipts(), polls);
    relearning.markFromDisk(pages, searches::gapFreeHead);
    audit =
        new WitnessAudit(
            self,
            membership,
            pages,
            replication,
            sources,
            searches,
            expiry,
            machine.random(),
            diagnostics);
    formerRequests =
        new FormerRequestSearch(replication.formerRequests(), membership, reads, searches);
    startedMillis = machine.clock().uptimeMillis();
    unfreshMillis = startedMillis;
  }

  /** Reads up to {@code limit} entries of a known reporter's log. Answers once. */
  public void read(int reporter, long fromSeq, int limit, boolean local, Consumer<Reading> done) {
    reads.read(reporter, fromSeq, limit, local, done);
  }

  /** Finds a head after which nothing up to that time is acknowledged. Answers once, within 6 s. */
  public void findEnd(int log, long untilMillis, Consumer<Anchor> done) {
    Head settled = finality.finalHead(log);
    StoredPage last = settled.number() == 0 ? null : pages.get(log, settled);
    if (last != null && last.page().stampMillis() > untilMillis) {
      done.accept(new Anchor(settled, true));
    } else {
      reads.findEnd(
          log,
          (anchor, _) ->
              done.accept(
                  new Anchor(anchor.head(), anchor.isEnd() && !finality.awaitsAuthor(log))));
    }
  }

  /** Before when a record may be deleted that goes with the logs, or else at that age. */
  public long deletableBeforeMillis(long longestAgeMillis) {
    return expiry.deletableBeforeMillis(longestAgeMillis);
  }

  /** Entries from before this time may be gone. 0 if none has expired. */
  public long expiredBeforeMillis() {
    return expiry.latestMillis();
  }

  /** For each tick. Lets expire what the roster no longer keeps, unless it is needed. */
  public void expire(long neededFromMillis) {
    expiry.tick(isFresh.getAsBoolean(), neededFromMillis, repair::lastToExpire);
  }

  /** Throws {@code RefusedException} if entries of that time may have expired at other nodes. */
  public void requireKeptSince(long millis) {
    expiry.requireKeptSince(millis);
  }

  /** Asks the seats what has expired, if this node cannot know. Answers once. */
  public void learnExpiry(Runnable done) {
    if (!expiry.hasMissedRoster()) {
      done.run();
      return;
    }
    // Nobody has that page, so every seat answers with its time of expiry.
    Span none = Span.pages(PageHeader.LIMIT - 1, PageHeader.LIMIT - 1);
    var query = new PageSearches.Query(self, Head.NONE, none, PageSearches.Reach.ALL, _ -> false);
    searches.find(query, _ -> done.run());
  }

  public RepairStatus repairStatus() {
    var left = new TreeSet<>(repair.lacking());
    left.addAll(doubted());
    wholeLogs.intStream().filter(log -> !missedEnds.knows(log)).forEach(left::add);
    wholeLogs.intStream().filter(this::awaitsHandover).forEach(left::add);
    boolean isSound = isFresh.getAsBoolean() && machine.disk().failure() == null;
    var shortOfCopies = new TreeSet<>(repair.givenUp());
    // A wipe takes a guest's invitation. Its log is left to repair, but nobody can name it yet.
    shortOfCopies.removeIf(log -> membership.directory().find(log) == null);
    boolean hasListened = machine.clock().uptimeMillis() - startedMillis >= Timing.PROMISE_MILLIS;
    if (hasListened
        && replication.head().number() > 0
        && 1 + sources.witnessesInReach(self) < Replication.COPIES) {
      shortOfCopies.add(self);
    }
    return new RepairStatus(isSound && left.isEmpty(), left.size(), List.copyOf(shortOfCopies));
  }

  /** Whether this disk lacked some of what it should hold, at the last review. */
  public boolean isFetching() {
    return isFetching;
  }

  /** Throws {@code RefusedException} if that roster would cut off the only copies of a log. */
  public void checkKeepsCopies(Roster next, IntPredicate isFetching) {
    RetirementCheck.check(membership.directory(), next, sources, isFetching);
  }

  /** Whether every seat lacks some pages of this node's own log. */
  public boolean hasLostOwnPages() {
    return repair.isShort(self);
  }

  /** The first page from that one on that it should hold, and does not. */
  public long firstLacking(int log, long number) {
    return wholeLogs.contains(log) ? pages.shelf().firstMissing(log, number) : Long.MAX_VALUE;
  }

  /** A page that gossip has checked. */
  public void heard(Page page) {
    if (page.reporter() != self && wholeLogs.contains(page.reporter())) {
      heardPages.add(page);
    }
  }

  public boolean holdsWhole(int log) {
    return wholeLogs.contains(log);
  }

  /** A page has been put on the disk. */
  public void stored(StoredPage stored) {
    repair.stored(stored);
  }

  public void membershipChanged() {
    Reporter own = membership.directory().get(self);
    // A seat fetches what it will hold, since the old seats may leave as soon as it counts.
    Holders holders = membership.directory().holders();
    Roster coming =
        own.waiting()
            ? membership.newest().roster().at(Math.max(own.countsFromMillis(), lastDateMillis()))
            : membership.successors();
    Holders next =
        coming.equals(membership.directory().roster()) ? holders : new Directory(coming).holders();
    checkDueMillis = 0;
    mayDoubt = true;
    wholeLogs.clear();
    for (Reporter author : membership.directory().reporters()) {
      if (author.number() == self
          || holders.includes(self, author.number())
          || next.includes(self, author.number())) {
        wholeLogs.add(author.number());
      }
    }
    review();
  }

  /** Who may hold the log's pages, the likeliest first. The stream does its work as it is read. */
  public Stream<Integer> likelyHolders(int log) {
    return Stream.<Supplier<List<Integer>>>of(
            () -> List.of(sources.nearestWitness(log)),
            () -> pages.shelf().highest(log) > 0 ? List.of(self) : List.of(),
            () -> sources.holders(log),
            () -> sources.others(log))
        .flatMap(group -> group.get().stream())
        .filter(holder -> holder == self || !sources.isSilent(holder));
  }

  /** Below its mark a holder stores nothing without a proof. */
  public boolean holdsOnLine(Page page) {
    return page.number() <= finality.mark(page.reporter()).number() && pages.holds(page);
  }

  /** Asks the holders to prove that the page is in the log. Answers once, and later. */
  public void proveOnLine(int log, Head page, Consumer<Boolean> done) {
    proveUnder(log, anchorFor(log, page.number()), page, done);
  }

  /** The same, on the line that leads to that anchor. */
  public void proveUnder(int log, Head anchor, Head page, Consumer<Boolean> done) {
    boolean isInReach = page.number() <= anchor.number();
    var query =
        new PageSearches.Query(
            log,
            isInReach ? anchor : page,
            Span.pages(page.number(), page.number()),
            isInReach ? PageSearches.Reach.HOLDERS_FROM_NEAREST : PageSearches.Reach.NOBODY,
            _ -> true);
    searches.find(
        query,
        found ->
            done.accept(
                isInReach && found.pages().stream().anyMatch(it -> it.page().head().equals(page))));
  }

  /**
   * Fetches the log's page of that number, or its last if it is shorter, and proves a fork if the
   * two do not fit. Answers once, and later, whether it has had a page to compare.
   */
  public void seekRival(SignedHead signed, PageHeader header, Consumer<Boolean> done) {
    Head anchor = anchorFor(signed.reporter(), header.number());
    long number = Math.min(header.number(), anchor.number());
    var query =
        new PageSearches.Query(
            signed.reporter(),
            number > 0 ? anchor : header.head(),
            Span.pages(Math.max(1, number), Math.max(1, number)),
            number > 0 ? PageSearches.Reach.HOLDERS_FROM_NEAREST : PageSearches.Reach.NOBODY,
            pages ->
                pages.getFirst().page().signed().isGenuine(membership.directory(), signatures));
    searches.find(
        query,
        found -> {
          if (!found.pages().isEmpty()) {
            Page own = found.pages().getFirst().page();
            membership.prove(
                number < header.number()
                    ? new ForkProof(own.signed(), signed, header, own.header())
                    : new ForkProof(own.signed(), signed, null));
          }
          done.accept(!found.pages().isEmpty());
        });
  }

  /** The highest page number that this node knows the log to have, whatever its disk holds. */
  public long lastKnownPage(int log) {
    return Math.max(finality.mark(log).number(), sources.namedHead(log).number());
  }

  /** {@code awaited} are logs whose marks hold a change of roster up. */
  public void tick(List<Integer> awaited) {
    long uptimeMillis = machine.clock().uptimeMillis();
    if (!isFresh.getAsBoolean()) {
      unfreshMillis = uptimeMillis;
      mayDoubt = true;
      missedEnds.forget();
    } else {
      wholeLogs.forEach(missedEnds::seek);
      audit.tick(uptimeMillis);
    }
    if (wholeLogs.isEmpty()) {
      membershipChanged();
    } else if (reviews.isDue(uptimeMillis)) {
      review();
    }
    heardPages.tick();
    replication.wanted().takeUnsought().forEach(this::seek);
    searches.tick();
    var suspected = new ArrayList<>(reads.lagging());
    suspected.addAll(missedEnds.lagging());
    suspected.addAll(relearning.lagging());
    suspected.addAll(awaited);
    // A checkpoint usually ends the doubt sooner, and asks nobody.
    if (mayDoubt && uptimeMillis - unfreshMillis >= Timing.PROMISE_MILLIS) {
      mayDoubt = suspected.addAll(doubted());
    }
    catchUp.tick(suspected, heldLogs, awaited);
    polls.tick();
    relearning.tick();
    reads.tick();
  }

  /** The log has at least so many, as the mesh has shown. */
  private long knownPages(int log) {
    return Math.max(
        Math.max(catchUp.extent(log).page(), finality.settledPages(log)), missedEnds.of(log));
  }

  /** The logs that may have gone on while this node was away. */
  private List<Integer> doubted() {
    return wholeLogs
        .intStream()
        .filter(log -> catchUp.extent(log).uptimeMillis() < unfreshMillis - Timing.SPREAD_MILLIS)
        .boxed()
        .toList();
  }

  /** A key that leaves may still write, until the new roster is in force. */
  private boolean awaitsHandover(int log) {
    int key = membership.directory().get(log).sponsor();
    return membership.inForce().isSeated(key) && membership.isRetired(key);
  }

  private long lastDateMillis() {
    return membership.inForce().seats().stream()
        .mapToLong(Reporter::countsFromMillis)
        .max()
        .orElseThrow();
  }

  private Head anchorFor(int log, long page) {
    Head settled = finality.finalHead(log);
    return page <= settled.number() ? settled : finality.mark(log);
  }

  private void seek(WantedPages.Wanted wanted) {
    int log = wanted.log();
    Head anchor = anchorFor(log, wanted.number());
    if (anchor.number() < wanted.number()) {
      soughtInVain.add(wanted);
      return;
    }
    Predicate<StoredPage> isFit =
        it ->
            (log != self || it.isWhole())
                && it.page().signed().isGenuine(membership.directory(), signatures);
    var query =
        new PageSearches.Query(
            log,
            anchor,
            Span.pages(wanted.number(), wanted.number()),
            PageSearches.Reach.HOLDERS,
            found -> isFit.test(found.getFirst()));
    searches.find(
        query,
        found -> {
          if (found.pages().isEmpty()) {
            soughtInVain.add(wanted);
          } else {
            replication.wanted().close(wanted);
            wanted.found().accept(found.pages().getFirst());
          }
        });
  }

  private void review() {
    soughtInVain.forEach(replication.wanted()::close);
    soughtInVain.clear();
    splitLogs.review();
    long uptimeMillis = machine.clock().uptimeMillis();
    if (!(lackedNothing || sources.mayBeCongested()) || uptimeMillis >= checkDueMillis) {
      checkDisk();
      long millisPerLog = lackedNothing ? WHOLE_CHECK_MILLIS_PER_LOG : CHECK_MILLIS_PER_LOG;
      checkDueMillis = uptimeMillis + millisPerLog * wholeLogs.size();
    }
    formerRequests.review(isFresh.getAsBoolean());
    relearning.review(uptimeMillis);
  }

  private void checkDisk() {
    var stretches = new ArrayList<KeptPages.Stretch>();
    wholeLogs.forEach(
        (int log) -> stretches.add(new KeptPages.Stretch(log, 1, PageHeader.LIMIT - 1)));
    replication.kept().stream().filter(it -> !wholeLogs.contains(it.log())).forEach(stretches::add);
    heldLogs.clear();
    stretches.forEach(stretch -> heldLogs.add(stretch.log()));
    repair.keep(stretches, sources.mayBeCongested() && !isFresh.getAsBoolean());
    List<Integer> lacking = repair.lacking();
    lackedNothing = lacking.isEmpty() && finality.isReady();
    // A log that is only being checked, or whose newest pages are on their way, is held.
    isFetching =
        !finality.isReady()
            || lacking.stream()
                .filter(this::holdsWhole)
                .anyMatch(log ->
                    pages.shelf().firstMissing(log, 1)
                        <= Math.max(finality.settledPages(log), missedEnds.of(log)));
  }
}
