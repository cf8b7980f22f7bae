package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.route.Router;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/** Writes this node's log, and stores the pages that other authors send it. */
public final class Replication {
  /** Promise 1. */
  public static final int COPIES = Holders.HONEST_COPIES;

  /** So that the node is not ready by the time that a post gets its 503. */
  private static final long LATE_MILLIS = Post.TIMEOUT_MILLIS * 2 / 3;

  private final Machine machine;
  private final int self;
  private final String id;
  private final Membership membership;
  private final MeshClock clock;
  private final PageStore pages;

  private final TailFile file;
  private final KeptPages kept;
  private final LostReceipts lostReceipts;
  private final Finality finality;
  private final Router router;
  private final ReceiptQueue receipts;
  private final MarkReceipts markReceipts;
  private final FinalReceipts finalReceipts;
  private final WantedPages wanted;
  private final ArchivedElsewhere archivedElsewhere;
  private final Holder holder;
  private final PageQuestions questions;
  private final Placement placement;
  private final Rounds rounds;
  private final TailWindow window;
  private final Recovery recovery;
  private final Acknowledgements acknowledgements;
  private final Author author;
  private final FormerRequests formerRequests;

  /**
   * The last page of an earlier run. Until it is stored again, nothing shows that a new one can be.
   */
  private final long startPage;

  private boolean hasStarted;

  /**
   * @param sections what the heartbeat that goes with a page is to say
   * @param signing hears the entries of each request with an idempotency key as they get their time
   */
  public Replication(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Router router,
      Finality finality,
      Diagnostics diagnostics,
      Supplier<Sections> sections,
      BooleanSupplier isFresh,
      LongSupplier heardMillis,
      BooleanSupplier isOverloaded,
      IntPredicate evidenceAdmits,
      PagePace pace,
      LongSupplier lifeMillis,
      Consumer<List<Entry>> signing) {
    this.machine = machine;
    this.self = peers.self();
    this.membership = membership;
    this.clock = clock;
    this.pages = pages;

    this.finality = finality;
    Directory directory = membership.directory();
    id = directory.get(self).key().toString();
    file = new TailFile(machine, directory.get(self), it -> it.isGenuine(directory, signatures));
    startPage = file.synced().number();
    lostReceipts = new LostReceipts(machine, file, directory, self, diagnostics);
    kept = new KeptPages(machine.keyFolder().keptPages(), finality::resume);
    // From now on a list that is missing has been lost.
    if (machine.keyFolder().keptPages().load() == null) {
      machine.disk().sync(kept::saveIfMissing);
    }
    this.router = router;
    receipts = new ReceiptQueue(machine, router, membership, finality, kept);
    markReceipts = new MarkReceipts(finality, receipts);
    wanted = new WantedPages(self);
    finalReceipts =
        new FinalReceipts(machine, peers, pages, gossip, finality, markReceipts, receipts, wanted);
    holder =
        new Holder(
            machine.clock(),
            peers,
            signatures,
            membership,
            pages,
            gossip,
            finality,
            markReceipts,
            receipts,
            wanted,
            diagnostics);
    questions =
        new PageQuestions(
            machine.clock(),
            peers,
            membership,
            pages,
            gossip,
            router,
            finality,
            holder,
            markReceipts);
    placement = new Placement(peers, membership);
    rounds = new Rounds(peers, router, machine.clock(), gossip, placement, holder, diagnostics);
    window = new TailWindow(machine.clock(), membership, file, rounds, pages);
    recovery =
        new Recovery(
            machine,
            peers,
            signatures,
            membership,
            pages,
            new EndAnswers(
                machine,
                peers,
                membership,
                pages,
                gossip,
                finality,
                kept,
                lostReceipts,
                file,
                router),
            file,
            placement,
            window,
            router,
            diagnostics);
    rounds.beginTerm(membership.countingTerm());
    archivedElsewhere = new ArchivedElsewhere(machine.disk());
    Salt salt = Salt.draw(machine.random());
    formerRequests = new FormerRequests(self, machine.keyFolder().history(), membership, salt);
    acknowledgements =
        new Acknowledgements(
            self,
            pages,
            file,
            rounds,
            wanted,
            stampMillis -> hasExpired(stampMillis, lifeMillis.getAsLong()),
            this::isArchived,
            isFresh);
    var queue = new PostQueue(salt);
    author =
        new Author(
            self,
            signatures,
            membership,
            clock,
            file,
            rounds,
            window,
            acknowledgements,
            queue,
            new Backpressure(isOverloaded, evidenceAdmits),
            pace,
            formerRequests,
            signing,
            sections,
            isFresh,
            heardMillis);
  }

  /** Logs the entries, whole or not at all. Answers once, within 5 s. */
  public void post(
      List<Entry> entries,
      @Nullable String idempotencyKey,
      boolean canBeScored,
      Consumer<Outcome> done) {
    String barred = barredKey();
    Post post = Post.of(entries, idempotencyKey, id, clock.uptimeMillis(), done);
    if (barred != null) {
      done.accept(new Outcome.NotDurable(barred));
    } else {
      author.post(post, knowsLog(), canBeScored);
    }
  }

  /** Whether a request with that key has been signed, so that another would be a retry. */
  public boolean hasLogged(@Nullable String idempotencyKey) {
    return idempotencyKey != null && author.hasLogged(RequestKey.of(idempotencyKey));
  }

  public FormerRequests formerRequests() {
    return formerRequests;
  }

  /** What a heartbeat may name: the last page that is synced in the tail. */
  public Head head() {
    return file.synced();
  }

  /** False while {@link #head} may be that of an old copy of the tail. */
  public boolean knowsItsEnd() {
    return recovery.isSettled();
  }

  /** The number of the last page that this node has signed, whether it is synced or not. */
  public long lastSigned() {
    return file.tail().head().number();
  }

  /** This node's own pages up to this one are stored, and can have been acknowledged. */
  public long storedThrough() {
    return rounds.storedThrough();
  }

  /**
   * The pages for which this node has given receipts, by log and number. A wipe spares the list.
   */
  public List<KeptPages.Stretch> kept() {
    return kept.stretches();
  }

  /** The last page of this node's own log that the honest seats can prove without it. */
  public Head provable() {
    return rounds.provable();
  }

  /** Whether storing takes so long that pages are signed further apart. */
  public boolean isSlow() {
    return rounds.paceMillis() > 0;
  }

  public LostReceipts lostReceipts() {
    return lostReceipts;
  }

  public ArchivedElsewhere archivedElsewhere() {
    return archivedElsewhere;
  }

  public Router router() {
    return router;
  }

  public WantedPages wanted() {
    return wanted;
  }

  /** A page that gossip has checked, and shown to the marks. */
  public void heard(Page page) {
    markReceipts.review(page.reporter());
  }

  /** The same, once a seat of this node's cell has relayed it. */
  public void relayed(Page page) {
    questions.relayed(page);
  }

  public void loadAhead(IntList logs) {
    kept.loadAhead(logs);
  }

  /** Why this node cannot write now, and for whom it waits, in words for an operator. Or null. */
  public @Nullable String obstacle() {
    return Stream.<Supplier<@Nullable String>>of(
            this::barredKey,
            this::diskFailure,
            clock::obstacle,
            () -> membership.sealedMillis() >= LATE_MILLIS ? membership.sealReason() : null,
            recovery::obstacle,
            this::delay,
            this::unreadFormerLogs,
            this::unstoredPage)
        .map(Supplier::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** What is wrong with the data folder or the one beside the key, or null. */
  public @Nullable String diskFailure() {
    KeyFolder folder = machine.keyFolder();
    String failure = machine.disk().failure();
    for (SideRecord side :
        List.of(
            folder.tail(),
            folder.bootMarker(),
            folder.keptPages(),
            folder.marks(),
            folder.requestKeys())) {
      failure = failure == null ? side.failure() : failure;
    }
    return failure == null ? folder.history().failure() : failure;
  }

  /** For how long it cannot write because its last page is stamped in the future. */
  public long logAheadMillis() {
    return author.aheadMillis();
  }

  /**
   * Takes an operator's word that this machine has not been put back, and tells whether it was
   * waiting for that. Throws {@code RefusedException} if it knows better.
   */
  public boolean attestDisk() {
    boolean hadLostItsFolder = recovery.isBarred();
    boolean wasWaiting = recovery.attest();
    if (hadLostItsFolder) {
      finality.trustMarks();
    }
    return wasWaiting;
  }

  /** Whether it is asking where its log ends, and too few have answered to store a page. */
  public boolean lacksMostAnswers() {
    return recovery.lacksMostAnswers();
  }

  /** Like {@link #attestDisk} for the policy's word, which never stands in for a lost tail. */
  public void attestDiskIfIntact() {
    recovery.attestIfIntact();
  }

  /** Comes after the marks have followed the term. */
  public void followTerm() {
    rounds.beginTerm(membership.countingTerm());
  }

  public void linkUp(int peer) {
    rounds.linkUp(peer);
  }

  public void linkDown(int peer) {
    rounds.forget(peer);
  }

  /** The seat names another run key. If it has a link, that has told of the restart already. */
  public void restarted(int seat) {
    if (!machine.links().isUp(seat)) {
      rounds.forget(seat);
    }
  }

  /** {@code isRestLost}: whether no seat has the pages of its own log that this disk lacks. */
  public void tick(boolean isRestLost) {
    // Gossip drops a page that seems to be from the future, so the tail waits for the time.
    if (!hasStarted && clock.isKnown()) {
      hasStarted = true;
      window.resume();
    }
    recovery.tick();
    if (recovery.isSettled()) {
      file.stored(rounds.storedThrough());
    }
    rounds.tick();
    questions.tick();
    finalReceipts.tick();
    archivedElsewhere.save();
    file.requests()
        .rebuild(pages, this::isArchived, file.tail().last(), file.synced().number(), isRestLost);
    List<Post> late = new ArrayList<>(author.tick());
    late.addAll(acknowledgements.expire(clock.uptimeMillis()));
    if (!late.isEmpty()) {
      String reason = Objects.requireNonNullElse(obstacle(), "the disks or the links are too slow");
      late.forEach(post -> post.answer(new Outcome.NotDurable(reason)));
    }
  }

  /** Makes a page if one is due, and returns the uptime at which to call again at the latest. */
  public long poll() {
    rounds.poll();
    window.poll();
    if (recovery.isSettled()) {
      acknowledgements.poll();
    }
    // Its signature counts as its seat's mark, so a sealed author signs nothing.
    boolean maySign =
        recovery.isSettled() && !membership.isSealed() && barredKey() == null && delay() == null;
    return Math.min(maySign ? author.poll() : Long.MAX_VALUE, receipts.poll());
  }

  public long nextPageInMillis() {
    return Math.max(author.pageDueMillis(), clock.uptimeMillis()) - clock.uptimeMillis();
  }

  /** Whether a verdict of that time has too little life left to make a block everywhere. */
  private boolean hasExpired(long stampMillis, long lifeMillis) {
    return clock.nowMillis() - stampMillis
        >= Math.max(lifeMillis / 2, lifeMillis - Timing.PROMISE_MILLIS);
  }

  private boolean isArchived(long ownPage) {
    return pages.isArchived(self, ownPage) || archivedElsewhere.through(self, ownPage) > 0;
  }

  /**
   * False if this seat may have given its word on another line of that log: it has lost the folder
   * beside its key, is new and has yet to learn the log, or is its author and may have been put
   * back.
   */
  public boolean remembers(int log) {
    return !lostReceipts.of(log) && (log == self ? recovery.isSettled() : finality.hasLearnt(log));
  }

  /**
   * Whether this seat may speak for its own log in a closing. A sealed mesh does not tell it where
   * that ends after a reboot. But the others that a row takes anyway include one of any that have
   * stored a page, except among five seats.
   */
  public boolean mayCloseOwnLog() {
    var quorums = LogQuorums.of(membership.inForce());
    int othersThatStored = Math.max(quorums.toProve(), COPIES) - 1;
    return recovery.isSettled()
        || (recovery.seemsIntact() && quorums.toProve() + othersThatStored > quorums.seats());
  }

  private boolean knowsLog() {
    return recovery.isSettled() && knowsKeys() && formerRequests.isComplete();
  }

  private boolean knowsKeys() {
    return file.requests().indexedThrough() == file.tail().head().number();
  }

  private @Nullable String barredKey() {
    if (membership.isRetired(self)) {
      return "its key has been retired";
    }
    if (recovery.isBarred()) {
      return recovery.obstacle();
    }
    return membership.hasForked(self)
        ? "its key has signed two lines of its log; give this seat a new key"
        : null;
  }

  private @Nullable String delay() {
    if (!hasStarted || !clock.isKnown()) {
      return "it does not know the mesh's time yet";
    }
    if (author.aheadMillis() > 0) {
      return "its last page is stamped " + Math.ceilDiv(author.aheadMillis(), 1_000) + " s ahead";
    }
    if (finality.isLongCutOff(clock.nowMillis())) {
      return "it has long been cut off from most seats, and may not know the newest roster";
    }
    if (file.tail().isFull()) {
      return "its tail is full of pages that too few seats have stored, so it logs nothing until more are in reach";
    }
    return knowsKeys() ? null : "it is reading its idempotency keys back from its log";
  }

  private @Nullable String unreadFormerLogs() {
    return formerRequests.isRead()
        ? null
        : "it is reading the idempotency keys of its seat's earlier key from that log's holders";
  }

  private @Nullable String unstoredPage() {
    if (file.savingMillis() >= LATE_MILLIS) {
      return "its disk has not synced its last page yet";
    }
    long donePage = Math.min(rounds.provable().number(), rounds.storedThrough());
    IntList awaited = rounds.awaited(donePage < startPage || window.hasBacklog() ? 0 : LATE_MILLIS);
    int seats = membership.inForce().seatCount();
    if (awaited.isEmpty()) {
      return window.hasBacklog()
          ? "it is sending the pages that it signed while too few seats could store them"
          : null;
    }
    return "too few seats have stored its last page, which takes %d of the %d; it waits for "
            .formatted(new LogQuorums(seats).toProve(), seats)
        + RecoveryQuorum.names(awaited.intStream().mapToObj(membership.directory()::get).toList());
  }
}
