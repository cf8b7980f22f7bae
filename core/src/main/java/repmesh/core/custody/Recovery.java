package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.RecoveryQuorum.Doubt;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskRoster;
import repmesh.core.wire.Message.AskTail;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Tail;

/**
 * Finds the end of this node's own log: the page of its {@link LastSeal}. Without that record no
 * number of answers proves where the log ends, so the node waits for an operator.
 *
 * <p>A whole machine can be put back, record and all. So the node also asks the mesh after every
 * start, until a {@link RecoveryQuorum} has answered. Only an operator can say that it is no old
 * copy, and then it needs no more than a majority.
 *
 * <p>A seat that has lost its disk since this log's last known page may have lost a later one. So
 * while any seat is silent, the quorum must be met without it. That second count allows for no
 * liars, or their silence and one lost disk would stop the log for good. It ends where most who
 * answer are such seats: a mesh that is restored from backups must write again although a seat is
 * dead. A seat whose {@link ReceiptNotes} show that it has lost no later draft counts in both.
 *
 * <p>The question is also a claim: whoever has answered refuses older drafts from then on.
 *
 * <p>The newest roster may have gone with the disk, and seats added since may be the only holders
 * of the last page. So an answer counts only once this node has the roster of the one who gave it.
 */
public final class Recovery {
  private static final long ASK_AGAIN_MILLIS = 1_000;

  /** Slack beyond the answers that are needed: how long to wait for everyone else. */
  private static final long GRACE_MILLIS = 500;

  /** When this disk has turned out to be behind, the others are all there is to go on. */
  private static final long LOST_DISK_GRACE_MILLIS = 3_000;

  private static final long STARTING_MILLIS = 3_000;

  /** Two nodes' times differ by less. */
  private static final long SKEW_MILLIS = 1_000;

  /** Fewer lost disks than a page has copies are no restore of the mesh, however small it is. */
  private static final int LEAST_DISKS_OF_A_RESTORE = 3;

  private static final String IDLE_AT = "idle-at";

  private final Self self;
  private final long startedMillis;

  /** The version of the roster at each peer that has answered. */
  private final Int2LongMap answered = new Int2LongOpenHashMap();

  /** By each peer that has answered, when it last lost its disk, or 0. */
  private final Int2LongMap lostDisks = new Int2LongOpenHashMap();

  /** The same, but for losses of which it can say what they took, and with a change of its key. */
  private final Int2LongMap unnotedLosses = new Int2LongOpenHashMap();

  /** By peer, the highest draft that it says it has lost. */
  private final Map<Integer, Held> lostDrafts = new TreeMap<>();

  /** See {@link #noteIdle}. */
  private final long idleAtMillis;

  /** By peer, the highest page of which it has shown a draft. */
  private final Int2LongMap draftedUpTo = new Int2LongOpenHashMap();

  /** By peer, the sealed page that it showed in its first answer. */
  private final Int2LongMap firstShown = new Int2LongOpenHashMap();

  /** A roster is large, so one peer at a time is asked for it. */
  private final Every askForRoster = new Every(200);

  private final Map<Hash, Draft> drafts = new LinkedHashMap<>();

  /** Every seal waits for its draft to be on this disk, and gossip never puts one there. */
  private final long lastDraftOnDisk;

  /** The one start without a record that needs no operator: the first after an upgrade. */
  private final boolean isUpgrade;

  private @Nullable LastSeal lastSeal;
  private Claim claim;
  private @Nullable SealedHeader sealed;
  private @Nullable SealingRoster sealingRoster;
  private boolean diskIsAttested;
  private boolean hasLivedBefore;
  private int lastToLoseItsDisk = -1;
  private boolean isOver;
  private IntSet asked = IntSet.of();
  private long answeredMillis;
  private long askAtMillis;
  private long enoughAtMillis = Long.MAX_VALUE;

  /** Claims an incarnation above {@code known}. */
  Recovery(Self self, long known) {
    this.self = self;
    this.startedMillis = self.uptimeMillis();
    this.claim = claimAbove(known);
    this.sealingRoster = SealingRoster.load(self.disk());
    this.lastDraftOnDisk = Witness.lastDraftOn(self.disk(), self.number());
    this.lastSeal = LastSeal.load(self);
    byte[] idleAt = self.disk().load(IDLE_AT);
    this.idleAtMillis = idleAt == null ? 0 : ByteReader.decode(idleAt, ByteReader::number);
    this.isUpgrade = self.besideKey().lastSeal().load() == null && LastSeal.predatesTheRecord(self);
    if (!isUpgrade) {
      LastSeal.markDisk(self);
    }
  }

  /** The highest incarnation of this node that the answer proves, and at least {@code known}. */
  static long latestLife(Self self, Tail tail, long known) {
    Key key = self.signer().key();
    Hash mesh = self.roster().meshId();
    Claim claim = tail.claim();
    Draft draft = tail.draft();
    long latest = known;
    if (claim != null
        && claim.incarnation() > latest
        && claim.isSignedBy(key, mesh, self.verifier())) {
      latest = claim.incarnation();
    }
    if (draft != null
        && draft.incarnation() > latest
        && draft.isSignedBy(key, mesh, self.verifier())) {
      latest = draft.incarnation();
    }
    return latest;
  }

  /** For a guest that has no page under way. It has no heartbeat to show that its log ends here. */
  static void noteIdle(Self self) {
    self.disk().save(IDLE_AT, ByteWriter.encode(out -> out.number(Math.max(0, self.nowMillis()))));
  }

  void tell(int peer, Tail tail) {
    takeSealed(peer, tail.sealed());
    takeDraft(tail.draft());
    SealedHeader end = tail.sealed();
    firstShown.putIfAbsent(peer, end == null ? 0 : end.header().number());
    Draft shown = tail.draft();
    draftedUpTo.mergeLong(peer, shown == null ? 0 : shown.header().number(), Math::max);
    restoreLostSeals();
    compareWithTheRecord();
    if (sealingRoster != null && lastDraftOnDisk < last().number()) {
      // The next start may not hear from whoever showed this page.
      sealingRoster = null;
      SealingRoster.erase(self.disk());
    }
    hasLivedBefore = hasLivedBefore || showsAnotherLife(tail.claim());
    long latest = latestLife(self, tail, claim.incarnation());
    if (latest > claim.incarnation()) {
      claim = claimAbove(latest);
      answered.clear();
      askAtMillis = 0;
      enoughAtMillis = Long.MAX_VALUE;
    } else if (tail.asked() == claim.incarnation()) {
      answeredMillis = answered.containsKey(peer) ? answeredMillis : self.uptimeMillis();
      answered.put(peer, tail.rosterVersion());
      lostDisks.put(peer, tail.lostDiskMillis());
      unnotedLosses.put(peer, tail.unnotedLossMillis());
      Held lost = tail.lostDraft();
      if (lost == null) {
        lostDrafts.remove(peer);
      } else {
        lostDrafts.put(peer, lost);
        draftedUpTo.mergeLong(peer, lost.number(), Math::max);
      }
      if (peer != self.number()
          && tail.unnotedLossMillis() > unnotedLosses.get(lastToLoseItsDisk)) {
        lastToLoseItsDisk = peer;
      }
    }
  }

  void linkUp(int peer) {
    ask(peer);
  }

  /** Asks whoever has not answered, and says whether the end of the log is now known. */
  boolean advance() {
    long now = self.uptimeMillis();
    if (now >= askAtMillis) {
      asked = whomToAsk(now);
      // A large mesh takes long to dial.
      askAtMillis = now + self.queueing().stretchForAnswer(ASK_AGAIN_MILLIS) + asked.size();
      ask(self.number());
      asked.forEach((int peer) -> ask(peer));
    }
    int[] ahead =
        answering().filter(seat -> answered.get(seat) > self.roster().version()).toArray();
    if (ahead.length > 0 && askForRoster.isDue(now)) {
      self.send(ahead[self.random().nextInt(ahead.length)], new AskRoster());
    }
    if (!answered.containsKey(self.number()) || !hasEnoughAnswers()) {
      enoughAtMillis = Long.MAX_VALUE;
      return false;
    }
    enoughAtMillis = Math.min(enoughAtMillis, now);
    if (asked.intStream().allMatch(this::hasAnswered)) {
      return true;
    }
    Page next = unsettled();
    boolean wantsMore =
        diskIsBehind() || (next != null && Author.isLate(self, next) && mayBeSealed());
    return now - enoughAtMillis >= (wantsMore ? LOST_DISK_GRACE_MILLIS : GRACE_MILLIS);
  }

  /** Once the end is known, makes the record that was missing. */
  void recordTheEnd() {
    isOver = true;
    if (lastSeal == null) {
      new LastSeal(sealed).save(self, () -> LastSeal.markDisk(self));
    }
  }

  /** Whether no answer can end this recovery without an operator. */
  public boolean lacksItsRecord() {
    return lastSeal == null && (diskIsBehind() || !(isUpgrade || diskIsAttested));
  }

  /** Whom this recovery waits for, in words for an operator, or null if for nobody. */
  public @Nullable String waitsFor() {
    if (isOver) {
      return "a confirmation from before its start must be logged first, which waits for the seats"
          + " that it needs to be fresh";
    }
    RecoveryQuorum.Shortfall shortfall = shortfall();
    if (shortfall == null && missesASealedPage()) {
      return "the seats that hold its last page have not answered";
    }
    return shortfall == null || hasEnoughAnswers() ? null : shortfall.describe();
  }

  /**
   * Takes an operator's word that the disk holds all that this key ever wrote, or throws {@link
   * RefusedException}. The word is not saved, since a copy of the disk would repeat it.
   */
  public void attestDisk() {
    RefusedException.unless(
        !diskIsBehind() && !missesASealedPage(),
        "this disk has lost pages of the node's log, so it is empty or an old copy;"
            + " start more seats, or give this seat a new key");
    RefusedException.unless(
        isOver || mostHaveAnswered(),
        "half the seats or more have not answered, and no page can be stored without them");
    diskIsAttested = true;
    self.warn("an operator has attested that this node's disk is neither new nor an old copy");
  }

  /** Whether as many have answered as a start needs, and none has shown the record to be old. */
  boolean bearsOutTheRecord() {
    return lastSeal != null && shortfall(Doubt.LIARS, _ -> true) == null;
  }

  long incarnation() {
    return claim.incarnation();
  }

  /** The highest page that is known to be sealed. */
  Header last() {
    return sealed == null ? Header.origin(self.number()) : sealed.header();
  }

  /** The last page, whole, if someone holds its draft but never got the seal. */
  @Nullable Page lastFromDraft() {
    Draft draft = drafts.get(last().hash());
    return draft == null || sealed == null ? null : draft.page().withSignature(sealed.seal());
  }

  /** Whether most other holders of the last page had not heard of its seal when first asked. */
  boolean wasTheLastSealUnheard() {
    long end = last().number();
    return answering().filter(it -> firstShown.get(it) < end && draftedUpTo.get(it) == end).count()
        > answering().filter(it -> firstShown.get(it) >= end).count();
  }

  /** The page that an earlier life may have sealed next, and that must therefore come next. */
  @Nullable Page unsettled() {
    Header last = last();
    Hash lastHash = sealed == null ? Hash.NONE : last.hash();
    return drafts.values().stream()
        .filter(draft -> draft.header().follows(last, lastHash))
        .max(Draft.PRECEDENCE)
        .map(Draft::page)
        .orElse(null);
  }

  /**
   * Whether an earlier life may have sealed the {@link #unsettled} page. The record says that none
   * has, but may be an old copy. An operator's word rules that out. So do seats without the draft
   * that are a quorum by themselves: with their answers alone, the log would go on without it.
   */
  boolean mayBeSealed() {
    if (lastSeal == null || diskIsBehind()) {
      return true;
    }
    long end = last().number();
    IntPredicate lacksIt =
        seat -> seat == self.number() || (draftedUpTo.get(seat) <= end && !mayHaveLostAPage(seat));
    return !diskIsAttested && shortfall(Doubt.LIARS_AND_OWN_DISK, lacksIt) != null;
  }

  /**
   * The log's witnesses and the sample, and every seat if they cannot do or have had their time.
   */
  private IntSet whomToAsk(long now) {
    // While answers keep coming, the others may be starting.
    long patienceMillis = (now - answeredMillis < STARTING_MILLIS ? 2 : 1) * self.diallingMillis();
    boolean isPatient = now - startedMillis < patienceMillis;
    boolean fewMayDo =
        isPatient && RecoveryQuorum.speakForAll(self.sample(), self.roster(), since(), _ -> true);
    var seats = new IntLinkedOpenHashSet();
    Cells groups = self.directory().witnessGroups();
    IntStream.range(0, groups.count())
        .forEach(cell -> seats.add(groups.witness(cell, self.number())));
    seats.addAll((fewMayDo ? self.sample() : self.sample().resized(Integer.MAX_VALUE)).seats());
    seats.remove(self.number());
    return seats;
  }

  /** The other seats that have answered. */
  private IntStream answering() {
    return self.roster().seats().stream()
        .mapToInt(Reporter::number)
        .filter(seat -> seat != self.number() && answered.containsKey(seat));
  }

  private boolean hasAnswered(int seat) {
    return answered.containsKey(seat) && answered.get(seat) <= self.roster().version();
  }

  private boolean mostHaveAnswered() {
    return 2 * self.roster().seats().stream().filter(seat -> hasAnswered(seat.number())).count()
        > self.roster().seatCount();
  }

  private boolean hasEnoughAnswers() {
    // An operator's word stands in for the record or for answers, but never for both.
    boolean goesByItsDisk = diskIsAttested && !diskIsBehind() && (lastSeal != null || isUpgrade);
    return (mostHaveAnswered() || isSpokenFor())
        && !missesASealedPage()
        && !lacksItsRecord()
        && (goesByItsDisk || shortfall() == null);
  }

  /** A draft proves that the page before it was sealed, though a copy's holder may lack that. */
  private boolean missesASealedPage() {
    return (lastSeal != null && lastSeal.number() > last().number())
        || drafts.values().stream()
            .anyMatch(draft -> draft.header().number() > last().number() + 1);
  }

  /** The recorded seal may never have left this node, so the draft of its page is enough. */
  private void compareWithTheRecord() {
    if (lastSeal == null) {
      return;
    }
    SealedHeader recorded = lastSeal.seal();
    if (last().number() > lastSeal.number()) {
      // It is an old copy, and the next start may not hear from whoever showed that.
      lastSeal = null;
      LastSeal.erase(self);
    } else if (recorded != null && drafts.containsKey(recorded.header().hash())) {
      takeSealed(self.number(), recorded);
    }
  }

  private RecoveryQuorum.@Nullable Shortfall shortfall() {
    RecoveryQuorum.Shortfall shortfall = shortfall(Doubt.ofLiars(diskIsBehind()), _ -> true);
    if (shortfall != null) {
      return shortfall;
    }
    long lost =
        answering().filter(seat -> hasLostADraft(seat) || isRecent(lostDisks, seat)).count();
    if (answering().noneMatch(this::mayHaveLostAPage)
        || (lost >= LEAST_DISKS_OF_A_RESTORE && 2 * lost > answering().count())) {
      return null;
    }
    List<Reporter> silent =
        self.roster().seats().stream()
            .filter(seat -> seat.number() != self.number() && !hasAnswered(seat.number()))
            .toList();
    return silent.isEmpty() || shortfall(Doubt.NONE, seat -> !mayHaveLostAPage(seat)) == null
        ? null
        : new RecoveryQuorum.Shortfall("the seats that have kept their disks", silent);
  }

  private RecoveryQuorum.@Nullable Shortfall shortfall(Doubt doubt, IntPredicate among) {
    IntPredicate counts = among.and(this::hasAnswered);
    return RecoveryQuorum.shortfall(
        self.directory(),
        self.reporter(),
        since(),
        last().stampMillis(),
        doubt,
        RecoveryQuorum.speakForAll(self.sample(), self.roster(), since(), counts),
        counts,
        among.and(answered::containsKey));
  }

  private boolean mayHaveLostAPage(int seat) {
    return hasLostADraft(seat) || isRecent(unnotedLosses, seat);
  }

  private boolean hasLostADraft(int seat) {
    Held lost = lostDrafts.get(seat);
    return lost != null && !isMadeUpFor(lost);
  }

  /** Whether this recovery would end the same way if that draft had been shown. */
  private boolean isMadeUpFor(Held lost) {
    return lost.number() <= last().number()
        || drafts.values().stream()
            .map(ReceiptNotes::receiptFor)
            .anyMatch(found -> ReceiptNotes.PRECEDENCE.compare(found, lost) >= 0);
  }

  /**
   * A key has sealed nothing unless the seats have had a claim from an earlier life. Two quorums of
   * a guest may share only one seat, so one lost disk can hide that claim.
   */
  private boolean isRecent(Int2LongMap losses, int seat) {
    long knownMillis = Math.max(last().stampMillis(), idleAtMillis);
    boolean mayHideAClaim = seat == lastToLoseItsDisk && self.reporter().isGuest();
    return losses.get(seat) > 0
        && (hasLivedBefore || last().number() > 0 || mayHideAClaim)
        && (losses.get(seat) > knownMillis - SKEW_MILLIS
            || knownMillis > self.nowMillis() + SKEW_MILLIS);
  }

  private boolean showsAnotherLife(@Nullable Claim shown) {
    return shown != null
        && shown.incarnation() != claim.incarnation()
        && shown.isSignedBy(self.signer().key(), self.roster().meshId(), self.verifier());
  }

  private boolean isSpokenFor() {
    return RecoveryQuorum.speakForAll(self.sample(), self.roster(), since(), this::hasAnswered);
  }

  private SealingRoster since() {
    return sealingRoster == null
        ? SealingRoster.earliestFor(self.reporter(), self.roster())
        : sealingRoster;
  }

  /** False proves nothing, so this may only add caution. */
  private boolean diskIsBehind() {
    return sealingRoster == null && last().number() > 0;
  }

  private void ask(int peer) {
    // A peer that did not know the time could not say when it lost its disk, and one that had
    // just started could not go by its notes.
    if ((!answered.containsKey(peer)
            || lostDisks.get(peer) > self.nowMillis()
            || isRecent(unnotedLosses, peer))
        && (peer == self.number() || !Reporter.isGuest(peer))) {
      self.send(peer, new AskTail(claim));
    }
  }

  private void takeSealed(int peer, @Nullable SealedHeader shown) {
    if (shown != null
        && shown.header().reporter() == self.number()
        && shown.header().number() > last().number()
        && self.isGenuine(shown, peer)) {
      sealed = shown;
      drafts.values().removeIf(draft -> draft.header().number() < shown.header().number());
    }
  }

  /**
   * A draft names the sealed page before it. The seal may have gone with this disk, so if that page
   * is here as a draft, it is signed again.
   */
  private void restoreLostSeals() {
    for (Draft later : List.copyOf(drafts.values())) {
      Draft before = drafts.get(later.header().previous());
      if (before != null && before.header().number() > last().number()) {
        takeSealed(
            self.number(),
            SealedHeader.sign(before.header(), self.roster().meshId(), self.signer()));
      }
    }
  }

  private void takeDraft(@Nullable Draft shown) {
    if (shown == null || shown.header().number() < last().number()) {
      return;
    }
    Hash hash = shown.header().hash();
    Draft known = drafts.get(hash);
    if ((known == null || Draft.PRECEDENCE.compare(shown, known) > 0)
        && shown.isSignedBy(self.signer().key(), self.roster().meshId(), self.verifier())) {
      drafts.put(hash, shown);
    }
  }

  /** The clock makes the first guess a good one; chance keeps two lives from making the same. */
  private Claim claimAbove(long known) {
    long byClock = Math.clamp(self.nowMillis(), 0, 1L << 42) << 12;
    long incarnation = Math.max(known, byClock) + 1 + self.random().nextInt(1 << 28);
    return Claim.sign(incarnation, self.roster().meshId(), self.signer());
  }
}
