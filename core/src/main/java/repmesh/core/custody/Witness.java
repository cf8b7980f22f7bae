package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Disk;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Body;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.RecentNews;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Kept;
import repmesh.core.wire.Message.Lack;
import repmesh.core.wire.Message.Tail;

/**
 * Holds drafts and pages for any author that asks and has not forked, in every state of this node.
 * Each answer waits until what it vouches for is on the disk.
 *
 * <p>A draft is held only on top of the sealed page before it, so a majority that has the draft can
 * also show that page.
 */
public final class Witness {
  /** What making this node sync its disk is worth, against a peer's ration. */
  private static final int SYNC_BYTES = 8_000;

  private static final int SEATS_PER_WAIT_MILLI = 120;

  /** An author that has sent nothing for this long has gone back to its own witness. */
  private static final long PAUSE_MILLIS = 10_000;

  /** Pages can overtake each other for this long. */
  private static final long NEW_PAGE_MILLIS = 60_000;

  /** Every reporter can leave a draft here, so a larger one is kept on the disk alone. */
  private static final int LARGEST_DRAFT_IN_MEMORY_BYTES = 8 << 10;

  private final Self self;
  private final Vault vault;
  private final RecentNews recent;
  private final Fetcher fetcher;
  private final ForkCheck forkCheck;
  private final Consumer<Page> onSealed;
  private final IntPredicate counts;
  private final Intake intake;
  private final OtherLogs otherLogs;
  private final LostDisk lostDisk;
  private final ReceiptNotes notes;
  private boolean knowsOfForks = true;
  private BiConsumer<Header, Runnable> onceListed = (_, receipt) -> receipt.run();
  private final Int2ObjectMap<Service> services = new Int2ObjectOpenHashMap<>();

  /** What is on the disk for one author, and since when it has been sending drafts. */
  private static final class Service {
    @Nullable Claim claim;

    /** It shows an author that knows of no earlier life that it has had one. */
    @Nullable Claim claimBefore;

    @Nullable Draft smallDraft;
    boolean hasLargeDraft;
    long sinceMillis;
    long untilMillis;

    /** The highest page that this node was found to lack, while it fetches those before it. */
    long wanted;

    /** The page that was last seen to be synced to the vault. */
    long synced;

    void noteDraft(long nowMillis) {
      sinceMillis = nowMillis > untilMillis ? nowMillis : sinceMillis;
      untilMillis = nowMillis + PAUSE_MILLIS;
    }

    void remember(@Nullable Draft draft) {
      hasLargeDraft = draft != null && draft.page().weight() > LARGEST_DRAFT_IN_MEMORY_BYTES;
      smallDraft = hasLargeDraft ? null : draft;
    }
  }

  /**
   * {@code onSealed} gets each page, with its seal checked, as soon as it comes. {@code counts} is
   * false for a log that has forked.
   */
  public Witness(
      Self self,
      Vault vault,
      RecentNews recent,
      Fetcher fetcher,
      ForkCheck forkCheck,
      Consumer<Page> onSealed,
      IntPredicate counts) {
    this.counts = counts;
    this.self = self;
    this.vault = vault;
    this.recent = recent;
    this.fetcher = fetcher;
    this.forkCheck = forkCheck;
    this.onSealed = onSealed;
    this.intake = Intake.ofNewPages(self, vault);
    this.otherLogs = new OtherLogs(self, vault, fetcher, recent::hasAny);
    this.lostDisk = new LostDisk(self);
    this.notes = new ReceiptNotes(self, lostDisk);
  }

  public void tick() {
    lostDisk.tick();
    notes.tick();
  }

  /** See {@link ReceiptNotes#trustOnce}. */
  public void trustNotesOnce(BooleanSupplier recordIsCurrent) {
    notes.trustOnce(recordIsCurrent);
  }

  /** A blank disk has lost the proofs of forks. Until they are back, any author may be barred. */
  public void setKnowsOfForks(boolean knows) {
    knowsOfForks = knows;
  }

  /** A receipt also promises to fetch the page again after a lost disk. */
  void waitForListOf(KeptPages kept) {
    onceListed = kept::onceListed;
  }

  public void askTail(int author, Claim claim) {
    Service service = service(author);
    if (service.claim == null || claim.incarnation() > service.claim.incarnation()) {
      service.claimBefore = service.claim;
      service.claim = claim;
      self.disk().save(claimName(author), ByteWriter.encode(claim::write));
    }
    self.rations().charge(author, SYNC_BYTES);
    Runnable tell = () -> tellTail(author, claim.incarnation());
    Runnable answer = () -> recent.chargeReads(self.rations(), author, tell);
    self.disk().sync(() -> notes.claimed(author, claim.incarnation(), answer));
  }

  public void hold(int author, Draft draft) {
    hold(author, draft, false);
  }

  /** Makes this node no holder of the log, so it needs no page before the draft. */
  public void holdCopy(int author, Draft draft) {
    hold(author, draft, true);
  }

  private void hold(int author, Draft draft, boolean isCopy) {
    self.rations()
        .charge(
            author,
            SYNC_BYTES + (long) Rations.ITEM_BYTES * News.claimedItems(draft.page().news()));
    if (author == self.number()) {
      rebuildOwnPage(draft.header().number() - 1);
    }
    saveOrRefuse(author, draft, isCopy);
  }

  /**
   * A page with no entries has no keepers, so after a lost disk only liars may have it whole. But
   * its news is all there is to it.
   */
  private void rebuildOwnPage(long number) {
    Bulletin last = vault.has(self.number(), number) ? null : recent.last(self.number());
    if (last != null && last.number() == number && last.header().entryCount() == 0) {
      byte[] noEntries = ByteWriter.encode(new Body(List.of(), List.of())::write);
      vault.put(new Page(last.header(), last.news(), noEntries, last.seal()));
    }
  }

  private void saveOrRefuse(int author, Draft draft, boolean isCopy) {
    long number = draft.header().number();
    Service service = service(author);
    Draft held = draftOf(author);
    boolean fenced =
        (service.claim != null && service.claim.incarnation() > draft.incarnation())
            || isOfALaterLife(held, draft.incarnation());
    if (draft.header().reporter() != author
        || isBarred(author)
        || (number == 1 && !otherLogs.mayBegin(author))
        || (!fenced && isOlder(draft, held))
        || !draft.page().isWellFormed()) {
      return;
    }
    if (fenced || vault.highest(author) >= number) {
      tellTail(author, draft.incarnation());
    } else if (!isCopy && number > 1 && !vault.has(author, number - 1)) {
      askFor(author, number - 1);
    } else if (held != null
        && held.header().number() == number - 1
        && service.synced != number - 1
        && vault.has(author, number - 1)) {
      // A power loss could keep the new draft and drop the page, leaving nothing of the old one.
      self.disk()
          .sync(() -> {
            service.synced = number - 1;
            saveOrRefuse(author, draft, isCopy);
          });
    } else {
      if (!isCopy) {
        service.noteDraft(self.uptimeMillis());
      }
      service.remember(draft);
      self.disk().save(draftName(author), ByteWriter.encode(draft::write));
      Held receipt = ReceiptNotes.receiptFor(draft);
      self.disk()
          .syncWithin(
              draftWaitMillis(),
              () -> notes.drafted(author, receipt, () -> self.send(author, receipt)));
    }
  }

  /** In a large mesh pages are far apart, and a witness has many drafts to share a sync. */
  private long draftWaitMillis() {
    int seats = self.profile().loadOf(self.roster().seatCount());
    return Math.min(Disk.SOON_MILLIS, seats / SEATS_PER_WAIT_MILLI);
  }

  public void seal(int author, long number, byte[] seal) {
    Draft draft = draftOf(author);
    Page page = vault.get(author, number);
    self.rations().charge(author, Rations.SIGNATURE_BYTES + (page == null ? 0 : page.weight()));
    if (page == null && draft != null && draft.header().number() == number) {
      page = draft.page();
    }
    // A seal that does not fit is no forgery: this node may hold a draft that was withdrawn.
    if (page != null
        && (Arrays.equals(seal, page.signature())
            ? vault.has(author, number)
            : new SealedHeader(page.header(), seal).isGenuine(self.directory(), self.verifier()))) {
      store(page.withSignature(seal));
    } else {
      askFor(author, number);
    }
  }

  public void keep(int author, Page page) {
    self.rations().charge(author, Rations.SIGNATURE_BYTES);
    if (page.header().reporter() == author && self.isGenuine(page.sealed(), author)) {
      store(page);
    }
  }

  /**
   * An author that dies as it seals may get the seal out with its news alone. The page then exists
   * only as drafts, and the author may never come back to complete them.
   */
  void sealFromNews(int author) {
    Bulletin last = recent.last(author);
    Draft draft = last == null || vault.has(author, last.number()) ? null : draftOf(author);
    if (last != null && draft != null && draft.header().equals(last.header())) {
      seal(author, last.number(), last.sealed().seal());
    }
  }

  /** The number of the author's last draft on a disk, sealed since or not, or 0. */
  static long lastDraftOn(Disk disk, int author) {
    Draft draft = draftOn(disk, author);
    return draft == null ? 0 : draft.header().number();
  }

  static @Nullable Draft draftOn(Disk disk, int author) {
    byte[] bytes = disk.load(draftName(author));
    return bytes == null ? null : ByteReader.decode(bytes, Draft::read);
  }

  static boolean hasClaimOn(Disk disk, int author) {
    return disk.load(claimName(author)) != null;
  }

  /** For how long the author has been leaving its drafts here without a pause. */
  long servedMillis(int author) {
    Service service = services.get(author);
    long now = self.uptimeMillis();
    return service == null || now > service.untilMillis ? 0 : now - service.sinceMillis;
  }

  boolean hasForked(int log) {
    return !counts.test(log);
  }

  /**
   * A forker and its guests get no new pages onto this disk. A retired key's log is still its
   * seat's history, whoever has forked it.
   */
  boolean isBarred(int log) {
    Reporter author = self.directory().get(log);
    return !author.retired() && (hasForked(log) || hasForked(author.sponsor()));
  }

  /**
   * Where a majority is too few copies, the pages that this node missed are on two disks only. It
   * takes those in order, so that its receipt covers them too, and nothing is acknowledged on top
   * of a page that two lost disks would take. A whole log that it has lost is left to repair.
   */
  private void askFor(int author, long number) {
    long highest = vault.highest(author);
    boolean inOrder =
        self.roster().seatCount() / 2 + 1 < Round.COPIES && author != self.number() && highest > 0;
    if (!inOrder || number <= highest + 1) {
      self.send(author, new Lack(number));
      return;
    }
    Service service = service(author);
    boolean isFetching = service.wanted > 0;
    service.wanted = Math.max(service.wanted, number);
    if (!isFetching) {
      fetcher.pages(
          author,
          author,
          highest + 1,
          Vault.MAX_RUN_PAGES,
          pages -> storeInOrder(author, pages),
          () -> service.wanted = 0);
    }
  }

  private void storeInOrder(int author, List<Page> pages) {
    long wanted = service(author).wanted;
    service(author).wanted = 0;
    for (Page page : pages) {
      store(page);
      if (!vault.has(author, page.header().number())) {
        return;
      }
    }
    if (pages.isEmpty()) {
      // The author has lost or archived them, and waiting would stop its log for good.
      self.send(author, new Lack(wanted));
    } else {
      askFor(author, wanted);
    }
  }

  private void store(Page page) {
    Header header = page.header();
    Page held = vault.get(header.reporter(), header.number());
    if (held == null || !held.header().equals(header)) {
      forkCheck.check(List.of(page));
    }
    boolean mustWait = !knowsOfForks && header.reporter() != self.number() && header.number() > 1;
    if (held == null
        && (mustWait
            || isBarred(header.reporter())
            || (header.number() == 1 && !otherLogs.mayBegin(header.reporter()))
            || !mayFillItsPlace(header)
            || !intake.admits(page))) {
      return;
    }
    if (held == null) {
      vault.put(page);
      self.count("pages_witnessed");
    }
    onSealed.accept(page);
    if (held == null || held.header().equals(header)) {
      self.disk().syncSoon(() -> giveReceipt(header));
    }
  }

  /**
   * A captured key can seal its past again. So a log's witness leaves an old gap to repair, unless
   * the page after the gap names this one.
   */
  private boolean mayFillItsPlace(Header page) {
    int log = page.reporter();
    return vault.hasPlaceFor(page)
        && (page.stampMillis() > self.nowMillis() - NEW_PAGE_MILLIS
            || page.number() > vault.highest(log)
            || vault.has(log, page.number() + 1)
            || self.directory().witnessGroups().witness(self.witnessGroup(), log) != self.number());
  }

  private void giveReceipt(Header page) {
    Service service = services.get(page.reporter());
    if (service != null) {
      service.synced = page.number();
    }
    onceListed.accept(page, () -> self.send(page.reporter(), new Kept(page.number())));
  }

  /** See {@link LostDisk#millis}. */
  public long lostDiskMillis() {
    return lostDisk.millis();
  }

  private void tellTail(int author, long asked) {
    Bulletin last = recent.last(author);
    Draft draft = draftOf(author);
    boolean shown =
        draft != null
            && (!vault.has(author, draft.header().number()) || isOfALaterLife(draft, asked));
    if (self.disk().mayHidePages()) {
      return;
    }
    self.rations().charge(author, shown && draft != null ? draft.page().weight() : 0);
    Service service = service(author);
    Claim claim = service.claim;
    self.send(
        author,
        new Tail(
            asked,
            self.roster().version(),
            claim != null && claim.incarnation() == asked ? service.claimBefore : claim,
            last == null ? null : last.sealed(),
            shown ? draft : null,
            lostDisk.diskMillis(),
            notes.unnotedLossMillis(author, asked),
            notes.lostDraft(
                author, draft, Reporter.isGuest(author) || recent.hasAny(self.number()))));
  }

  /** A holder can have missed a life's claim and still hold its draft. */
  private static boolean isOfALaterLife(@Nullable Draft held, long incarnation) {
    return held != null && held.incarnation() > incarnation;
  }

  private static boolean isOlder(Draft draft, @Nullable Draft held) {
    return held != null
        && draft.incarnation() == held.incarnation()
        && Draft.PRECEDENCE.compare(draft, held) < 0;
  }

  private Service service(int author) {
    return services.computeIfAbsent(
        author,
        _ -> {
          var service = new Service();
          byte[] claim = self.disk().load(claimName(author));
          service.claim = claim == null ? null : ByteReader.decode(claim, Claim::read);
          service.remember(loadDraft(author));
          return service;
        });
  }

  private @Nullable Draft draftOf(int author) {
    Service service = service(author);
    return service.hasLargeDraft ? loadDraft(author) : service.smallDraft;
  }

  private @Nullable Draft loadDraft(int author) {
    byte[] bytes = self.disk().load(draftName(author));
    if (bytes == null) {
      return null;
    }
    self.rations().charge(author, bytes.length);
    return ByteReader.decode(bytes, Draft::read);
  }

  private static String claimName(int author) {
    return "claim-" + author;
  }

  private static String draftName(int author) {
    return "draft-" + author;
  }
}
