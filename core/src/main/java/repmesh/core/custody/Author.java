package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Every;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Draft;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.Condition;
import repmesh.core.sync.Freshness;
import repmesh.core.sync.Probes;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message.DraftCopy;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Hold;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Tail;

/**
 * Writes this node's log, one page at a time.
 *
 * <pre>
 * recovering  enough answers, no draft found      idle
 * recovering  enough answers, a draft found       drafting, with that page
 * idle        entries, news or a heartbeat due    drafting
 * drafting    a majority holds the draft          sealing
 * sealing     the seal is in its {@link LastSeal}   idle, and the seal goes out
 * drafting    it confirms, and we are not fresh   drafting, with its verdicts alone in its place
 * drafting    it was made unaware of set-backs    the same
 * drafting    its entries are late                drafting, with no entries in its place
 * idle, drafting   shown a later page or claim of ours   recovering
 * </pre>
 *
 * <p>A recovered draft cannot be replaced if an earlier life {@linkplain Recovery#mayBeSealed may
 * have sealed it}. If such a one confirms, it waits until the node is fresh.
 */
public final class Author {

  /** Followers take a page that is stamped so far ahead, and two nodes' times differ by less. */
  private static final long MOST_AHEAD_MILLIS = 1_000;

  /** A log can be set back only once, so a shorter time is waited out. */
  private static final long LONGEST_WAIT_MILLIS = 60_000;

  /** Time to find the end of the log and set it back, if the pages are within reach. */
  private static final long SETTING_BACK_MILLIS = 5_000;

  /** Under the time by which a tally looks back beyond a life, so no quorum is out of its sight. */
  private static final long LATE_MILLIS = 20_000;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Telling telling;
  private final Freshness freshness;
  private final Probes probes;
  private final Brake brake;
  private final Holders holders;
  private final Acknowledgements acknowledgements;
  private final UnheardRequests unheard;
  private final SpotChecks spotChecks;
  private final Every setBackTries = new Every(1_000);
  private final Every noteIdle = new Every(10_000);
  private final Outbox outbox = new Outbox();
  private final boolean hasSealedAnotherLog;

  /** Of the last seal in the record, as the node started. */
  private final long recordedStampMillis;

  private long aheadSinceMillis = Long.MAX_VALUE;

  private @Nullable Recovery recovery;
  private @Nullable Drafting drafting;

  /** The recovery that found the draft, if that is of an earlier life. */
  private @Nullable Recovery draftFoundBy;

  /** The retries whose verdicts the draft tells again. */
  private List<Post> retold = List.of();

  /** The draft's seal is on its way into the record, so nothing may take the draft's place. */
  private boolean isSealing;

  private Predicate<Page> wouldNotCount = _ -> false;
  private RequestKeys keys;
  private Header last;
  private long incarnation;
  private int attempt;

  /** Pages alone never use more than half of the allowance. */
  private long allowedAtMillis;

  private record Drafting(
      Draft draft, Round round, List<Post> posts, boolean confirms, long sinceMillis) {}

  public Author(
      Self self,
      Vault vault,
      Fetcher fetcher,
      Telling telling,
      Freshness freshness,
      Probes probes,
      long lifeMillis) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.telling = telling;
    this.freshness = freshness;
    this.probes = probes;
    this.brake = new Brake(freshness::isOverloaded);
    this.holders = new Holders(self);
    this.unheard = new UnheardRequests(self, lifeMillis);
    this.acknowledgements = new Acknowledgements(self, holders, unheard);
    this.spotChecks = new SpotChecks(self, vault, fetcher, holders);
    this.hasSealedAnotherLog = LastSeal.isOfAnotherLog(self);
    Header recorded = lastSealed();
    this.recordedStampMillis = recorded == null ? 0 : recorded.stampMillis();
    this.recovery = new Recovery(self, 0);
    this.last = Header.origin(self.number());
    this.keys = new RequestKeys(self, vault, fetcher, telling, last);
  }

  /** Hears of the keepers on whose receipts a page is to be acknowledged. */
  public interface KeeperListener {
    /** Calls back once a power loss would not make this node forget them. */
    void keep(IntList keepers, long number, Runnable onceListed);
  }

  public void onKept(KeeperListener listener) {
    acknowledgements.onKept(listener);
  }

  /** Names the drafts that would be taken for pages from a time that the mesh has given up. */
  public void redraft(Predicate<Page> test) {
    wouldNotCount = test;
  }

  public boolean isWritable() {
    return recovery == null && self.storageFailure() == null;
  }

  /** Whether what it keeps beside its key is no old copy, as far as the mesh can show. */
  public boolean isItsRecordCurrent() {
    return recovery == null || recovery.bearsOutTheRecord();
  }

  /** Whether it has found its log's end, and has sealed no entry from that number on. */
  public boolean endsBefore(long seq) {
    return recovery == null && !hasAnotherLog() && last.nextSeq() <= seq;
  }

  /** Whether this key has a log under another number. A second would reuse its entries' names. */
  public boolean hasAnotherLog() {
    return last.number() == 0
        && (hasSealedAnotherLog
            || self.directory().hasAnotherLog(self.number(), log -> vault.highest(log) > 0));
  }

  /** How long until a page after the last could be followed, unless the log is set back. */
  public long aheadMillis() {
    return Math.max(0, last.stampMillis() - MOST_AHEAD_MILLIS - self.nowMillis());
  }

  /** Whether its log ought to have been set back by now, and has not. */
  public boolean isStuckAhead() {
    return self.uptimeMillis() - SETTING_BACK_MILLIS >= aheadSinceMillis;
  }

  /**
   * Whether a page of this node's own is passed over, or is so far ahead that it is going to be.
   */
  public static boolean isPassedOver(Self self, Header page) {
    return self.setBackOf(self.number()).passesOver(page.number())
        || page.stampMillis() > self.nowMillis() + LONGEST_WAIT_MILLIS;
  }

  /** Whether a retry could be acknowledged with entries of the page that have aged too much. */
  static boolean isLate(Self self, Page page) {
    return page.header().entryCount() > 0
        && self.nowMillis() - page.header().stampMillis() > LATE_MILLIS
        && !page.openBody().requests().isEmpty();
  }

  /** By the record beside the key. Null if that has none. */
  public @Nullable Header lastSealed() {
    LastSeal record = LastSeal.load(self);
    SealedHeader seal = record == null ? null : record.seal();
    return seal == null ? null : seal.header();
  }

  /** The last page that this node has drafted, if its disk has that. It need not be sealed. */
  public @Nullable Page lastDrafted() {
    Draft draft = Witness.draftOn(self.disk(), self.number());
    return draft == null ? null : draft.page();
  }

  /** The search for the end of this node's log, while it or the draft that it found holds it up. */
  public Optional<Recovery> recovery() {
    boolean isHeldUp = drafting != null && waitsToConfirm(drafting) && !mayReplaceTheDraft();
    return Optional.ofNullable(isHeldUp ? draftFoundBy : recovery);
  }

  /**
   * Returns false if the entries count for nothing: they are too many, or were seen before.
   *
   * @param ifLogged hears the stamp of their page if they turn out, now or later, to be a retry
   */
  public boolean post(
      List<Entry> entries, @Nullable String key, Consumer<Outcome> done, LongConsumer ifLogged) {
    var post = new Post(entries, key, self.uptimeMillis(), done, ifLogged);
    String failure = self.storageFailure();
    Header newest = drafting == null ? last : drafting.draft().header();
    long waitMillis =
        allowance().waitMillis(newest, self.nowMillis(), outbox.entries() + entries.size());
    if (post.confirms() && !isFresh()) {
      RequestKey asked = post.key();
      boolean mayAppear = earlierTryMayAppear(asked);
      withdrawConfirmations();
      // An earlier try waits out a doubt of the time.
      post.answer(new Outcome.NotFresh(mayAppear || (asked != null && outbox.has(asked))));
    } else if (failure != null) {
      post.answer(new Outcome.NotDurable("this node's disk has failed: " + failure));
    } else if (hasAnotherLog()) {
      post.answer(new Outcome.NotDurable("this node's key has another log, so it needs a new key"));
    } else if (keys.answerAsRetry(post, acknowledgements)) {
      return false;
    } else if (aheadMillis() > MOST_AHEAD_MILLIS) {
      post.answer(
          new Outcome.NotDurable("this node's last page is stamped ahead of the mesh's time"));
    } else if (waitMillis > 0) {
      refuse(post, new Outcome.OverAllowance(waitMillis));
      return false;
    } else {
      admit(post);
    }
    return true;
  }

  /** Drafts a page if one is due, and returns the uptime at which the next may be. */
  public long poll() {
    // An island can have a member in most cells, but a recovery need not hear from any of it.
    if (drafting != null || !isWritable() || hasAnotherLog() || probes.isOnAnIsland()) {
      return Long.MAX_VALUE;
    }
    // Only one stamp that is ahead can be taken back, and one that is behind may never count.
    if (!probes.isTheTimeGoodForStamps()) {
      return Long.MAX_VALUE;
    }
    if (aheadMillis() > 0) {
      if (aheadMillis() > LONGEST_WAIT_MILLIS
          && !last.setBack().exists()
          && setBackTries.isDue(self.uptimeMillis())) {
        draftSetBack();
      }
      return Long.MAX_VALUE;
    }
    boolean hasEntries = outbox.entries() > 0 || unheard.areWaiting();
    // A guest's silence tells nobody anything, so it has no heartbeat.
    if (!hasEntries && !telling.hasNews() && self.reporter().isGuest()) {
      return Long.MAX_VALUE;
    }
    long now = self.uptimeMillis();
    long due = Math.max(telling.dueMillis(now, hasEntries), allowedAtMillis);
    if (now < due) {
      return due;
    }
    draftNext(outbox);
    return allowedAtMillis;
  }

  public void tick() {
    long now = self.uptimeMillis();
    String reason =
        recovery != null
            ? "too few nodes have answered for this node to find the end of its log"
            : "too few nodes are within reach to store a page";
    String keyedReason =
        recovery != null || keys.isComplete()
            ? reason
            : "this node is still reading back its log, to learn which keys it has logged";
    outbox.removeIf(post -> post.expire(now, post.key() == null ? reason : keyedReason));
    withdrawConfirmations();
    acknowledgements.tick();
    unheard.tick(reason);
    long stampMillis = recovery == null ? last.stampMillis() : recordedStampMillis;
    aheadSinceMillis =
        stampMillis - self.nowMillis() > LONGEST_WAIT_MILLIS && probes.isTheTimeGoodForStamps()
            ? Math.min(aheadSinceMillis, now)
            : Long.MAX_VALUE;
    if (recovery != null) {
      if (recovery.advance() && self.knowsTheTime()) {
        settle(recovery);
      }
      return;
    }
    telling.queueing(self.queueing().millis());
    keys.readBack();
    spotChecks.tick(last);
    if (drafting != null) {
      drafting.posts().forEach(post -> post.expire(now, reason));
      if (drafting.round().isOverdue()) {
        drafting.round().judge();
        drafting.round().send();
      }
      sealIfHeld(drafting);
    } else if (self.reporter().isGuest() && self.isSureOfTheTime() && noteIdle.isDue(now)) {
      Recovery.noteIdle(self);
    }
  }

  public void linkUp(int peer) {
    if (recovery != null) {
      recovery.linkUp(peer);
    }
  }

  public void tail(int peer, Tail tail) {
    if (recovery == null && !isSealing && showsALaterLife(peer, tail)) {
      self.count("recoveries_repeated");
      abandonDraft("this node is checking the end of its log again");
      recovery = new Recovery(self, incarnation);
    }
    if (recovery != null) {
      recovery.tell(peer, tail);
    }
  }

  public void held(int peer, Held held) {
    Drafting current = drafting;
    if (current == null
        || !held.equals(new Held(current.draft().header().number(), incarnation, attempt))) {
      return;
    }
    current.round().receipt(peer);
    sealIfHeld(current);
  }

  public void kept(int peer, long number) {
    acknowledgements.kept(peer, number);
  }

  public void lack(int peer, long number) {
    Page page =
        number <= last.number() && self.mayServe(peer) ? vault.get(self.number(), number) : null;
    if (page != null) {
      self.rations().charge(peer, page.weight());
      self.send(peer, new Keep(page));
      if (drafting != null && number == last.number()) {
        self.rations().charge(peer, drafting.draft().page().weight());
        drafting.round().sendTo(peer);
      }
    } else if (number == last.number() && number > 0 && !vault.has(self.number(), number)) {
      keys.fetchUpTo(number);
    }
  }

  private void admit(Post post) {
    long waitMillis = brake.waitMillis(post.entries().size(), allowance(), self.uptimeMillis());
    if (waitMillis > 0) {
      self.count("requests_braked");
      refuse(post, new Outcome.Overloaded(waitMillis));
    } else {
      outbox.add(post);
      telling.posted(post.entries(), self.uptimeMillis());
    }
  }

  private void settle(Recovery found) {
    recovery = null;
    found.recordTheEnd();
    holders.noteRecovery();
    incarnation = found.incarnation();
    // What this life has sealed is certain, whatever the answers left out.
    boolean foundAll = found.last().number() >= last.number();
    last = foundAll ? found.last() : last;
    keys = new RequestKeys(self, vault, fetcher, telling, last);
    Page whole = found.lastFromDraft();
    if (whole != null) {
      vault.put(whole);
      if (found.wasTheLastSealUnheard()) {
        unheard.sealed(whole);
      }
      acknowledgements.await(whole, List.of());
    }
    Page unsettled = found.unsettled();
    if (unsettled != null && foundAll) {
      self.count("drafts_recovered");
      propose(unsettled, List.of());
      draftFoundBy = found;
    }
  }

  private void draftNext(Outbox waiting) {
    long stamp = Math.max(self.nowMillis(), last.stampMillis());
    Allowance allowance = allowance();
    allowedAtMillis = self.uptimeMillis() + (long) (2 * allowance.pageMillis());
    int room = allowance.room(last, stamp);
    if (room < 0) {
      return;
    }
    List<Post> retries = unheard.toTell(Math.min(room, News.MAX_ITEMS));
    List<News.Item> toldAgain = UnheardRequests.itemsOf(retries);
    int newsRoom = Math.min(room, News.MAX_ITEMS) - toldAgain.size();
    var batch = new Batch(last.nextSeq(), retries.isEmpty() ? room : newsRoom);
    waiting.removeIf(post -> takeInto(batch, post));
    Body body = batch.body();
    keys.drafted(body);
    News news =
        telling.tell(body.entries(), stamp, self.uptimeMillis(), newsRoom).alsoTelling(toldAgain);
    self.count("items_told", news.items().size());
    self.count("notices_told", news.notices().size());
    self.count("pages_behind", news.owes() == News.Owes.NOTHING ? 0 : 1);
    news = news.knowingSetBacks(self.setBackCount());
    propose(Batch.page(last, stamp, allowance, body, news), batch.posts());
    retold = retries;
  }

  /** It needs the first page that is ahead, which a disk that was lost gets back by repair. */
  private void draftSetBack() {
    long stamp = self.nowMillis();
    Page firstAhead = vault.get(self.number(), vault.lastStampedBy(self.number(), stamp) + 1);
    if (firstAhead == null || firstAhead.header().previousStampMillis() > stamp) {
      return;
    }
    self.warn("this node's last pages are stamped ahead of the mesh's time; setting its log back");
    Body body = new Batch(last.nextSeq(), 0).body();
    keys.drafted(body);
    News news =
        telling
            .tell(body.entries(), stamp, self.uptimeMillis(), 0)
            .knowingSetBacks(self.setBackCount());
    propose(
        Batch.pageThatSetsBack(last, firstAhead.header(), stamp, allowance(), body, news),
        List.of());
  }

  private boolean takeInto(Batch batch, Post post) {
    RequestKey key = post.key();
    return refuseUnlessFresh(post)
        || keys.answerAsRetry(post, acknowledgements)
        || ((key == null || keys.knowsAbout(key)) && batch.add(post));
  }

  private boolean isFresh() {
    return freshness.condition() == Condition.FRESH;
  }

  /** Says whether the request confirms, and was therefore refused. */
  private boolean refuseUnlessFresh(Post post) {
    boolean refused = post.confirms() && !isFresh();
    if (refused) {
      post.answer(new Outcome.NotFresh(earlierTryMayAppear(post.key())));
    }
    return refused;
  }

  /** A refusal tells the client that nothing was logged, which must hold for all its tries. */
  private void refuse(Post post, Outcome refusal) {
    RequestKey key = post.key();
    post.answer(
        key != null && (earlierTryMayAppear(key) || outbox.has(key))
            ? new Outcome.NotDurable("this node has no room for the request now")
            : refusal);
  }

  private boolean earlierTryMayAppear(@Nullable RequestKey key) {
    return key != null && (recovery != null || keys.mayAppear(key));
  }

  /** Dropping a draft is not enough. Only a later one on the disk keeps it from being recovered. */
  private void withdrawConfirmations() {
    // A doubt of the time ends in a round trip, and nothing is sealed as confirmed meanwhile.
    if (isFresh() || freshness.wouldBeFreshIfSureOfTheTime()) {
      return;
    }
    outbox.removeIf(this::refuseUnlessFresh);
    if (drafting != null && !isSealing && drafting.confirms() && !drafting.posts().isEmpty()) {
      draftVerdictsAgain(drafting.posts());
    }
  }

  /** Both drafts are of one page, and only one can be sealed, so no verdict is logged twice. */
  private void draftVerdictsAgain(List<Post> withdrawn) {
    var verdicts = new Outbox();
    withdrawn.stream().filter(it -> !it.confirms() && !it.isAnswered()).forEach(verdicts::add);
    drafting = null;
    draftNext(verdicts);
    var unknown = new Outcome.NotDurable("this node lost touch with the mesh");
    withdrawn.stream().filter(Post::confirms).forEach(post -> post.answer(unknown));
    verdicts.refuseAll(unknown);
  }

  private boolean waitsToConfirm(Drafting current) {
    return current.confirms() && !isSealing && !isFresh();
  }

  private boolean mayReplaceTheDraft() {
    return draftFoundBy == null || !draftFoundBy.mayBeSealed();
  }

  /** Its own confirmations are {@linkplain #withdrawConfirmations withdrawn} in any case. */
  private boolean shouldLoseItsEntries(Drafting current) {
    boolean holdsUpVerdicts =
        draftFoundBy != null && outbox.entries() > 0 && waitsToConfirm(current);
    return (holdsUpVerdicts || isLate(self, current.draft().page())) && mayReplaceTheDraft();
  }

  /** None was acknowledged, so a retry logs them anew. The stamp and the other news stay. */
  private void withdrawEntries(Drafting current) {
    self.count("drafts_emptied");
    Page page = current.draft().page();
    outbox.putBack(current.posts().stream().filter(post -> !post.isAnswered()).toList());
    News news =
        ByteReader.decode(page.news(), News::read)
            .without(page.openBody().entries(), Salt.draw(self.random()));
    Body body = new Batch(last.nextSeq(), 0).body();
    keys.drafted(body);
    telling.withdrawn();
    propose(Batch.page(last, page.header().stampMillis(), allowance(), body, news), List.of());
  }

  private void propose(Page page, List<Post> posts) {
    draftFoundBy = null;
    retold = List.of();
    var draft = Draft.sign(page, incarnation, ++attempt, self.roster().meshId(), self.signer());
    boolean confirms =
        posts.isEmpty()
            ? page.openBody().entries().stream().anyMatch(entry -> !entry.kind().isVerdict())
            : posts.stream().anyMatch(Post::confirms);
    var round = new Round(self, holders, new Hold(draft));
    round.alsoAskOtherSeats(new DraftCopy(draft));
    drafting = new Drafting(draft, round, posts, confirms, self.uptimeMillis());
  }

  /** A recovery need not hear from any stand-in, so with those most of the mesh gets a copy. */
  private void sealIfHeld(Drafting current) {
    if (!isSealing && shouldLoseItsEntries(current)) {
      withdrawEntries(current);
      return;
    }
    Round round = current.round();
    if (isSealing || !round.hasMajority() || round.awaitsThirdCopy() || round.awaitsMostSeats()) {
      return;
    }
    if (!current.posts().isEmpty() && wouldNotCount.test(current.draft().page())) {
      draftVerdictsAgain(current.posts());
    } else if (round.restsOnStandIns()
        && !(probes.areMostOfTheMesh(round::hasReceipt)
            && RecoveryQuorum.wouldFind(self.sample(), round::hasReceipt))) {
      var seats = new IntLinkedOpenHashSet(probes.sampledSeats());
      seats.addAll(self.sample().seats());
      round.alsoAsk(seats, new DraftCopy(current.draft()));
    } else if (!current.confirms() || isFresh()) {
      seal(current);
    }
  }

  private void seal(Drafting held) {
    isSealing = true;
    var seal = SealedHeader.sign(held.draft().header(), self.roster().meshId(), self.signer());
    new LastSeal(seal, keys.recentWith(held.draft().page())).save(self, () -> publish(held, seal));
  }

  private void publish(Drafting held, SealedHeader seal) {
    isSealing = false;
    drafting = null;
    // Attempts order the drafts of one page. Counted over a whole run, they would overflow.
    attempt = 0;
    self.queueing().observe(self.uptimeMillis() - held.sinceMillis());
    last = held.draft().header();
    Page page = held.draft().page().withSignature(seal.seal());
    vault.put(page);
    holders.noteSeal();
    keys.sealed(page);
    if (draftFoundBy != null) {
      telling.recall(page, self.uptimeMillis());
    }
    telling.sealed(last.stampMillis(), self.uptimeMillis());
    unheard.sealed(page);
    acknowledgements.await(page, held.posts());
    if (!retold.isEmpty() && self.nowMillis() - last.stampMillis() <= LATE_MILLIS) {
      unheard.told(retold);
      acknowledgements.await(page, retold);
    }
    self.count("pages_sealed");
    self.count("entries_sealed", last.entryCount());
  }

  private void abandonDraft(String reason) {
    if (drafting != null) {
      drafting.posts().forEach(post -> post.answer(new Outcome.NotDurable(reason)));
      drafting = null;
    }
  }

  private boolean showsALaterLife(int peer, Tail tail) {
    SealedHeader sealed = tail.sealed();

    self.rations().charge(peer, Rations.SIGNATURE_BYTES);
    return (sealed != null
            && sealed.header().reporter() == self.number()
            && sealed.header().number() > last.number()
            && self.isGenuine(sealed, peer))
        || Recovery.latestLife(self, tail, incarnation) > incarnation;
  }

  private Allowance allowance() {
    return Allowance.toWrite(self.roster(), self.number());
  }
}
