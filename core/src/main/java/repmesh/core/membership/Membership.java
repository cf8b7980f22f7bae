package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.MembershipMessage.Update;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.MessageType;

/** Who exists and who counts. Rosters, invitations and fork proofs spread from here. */
public final class Membership {
  /** What a seat must have for a change of roster to count on it. */
  public interface Successor {
    /** Whether it could take the present term over now, so that the seats may seal. */
    boolean isReadyFor(Roster next);

    Recall recall();

    /** Whether it has synced the claims of a closing that the old seats have signed. */
    boolean holds(Closing closing);

    /** Whether it may have lost what it held, so that it cannot tell if the mesh has ever run. */
    boolean hasForgotten();
  }

  /** What can change without a new roster or record. */
  private record View(Stage proof, Stage seal, int seatsMade) {}

  private record Spreading(long untilUptimeMillis, Runnable done) {}

  /** A seat signs no closing that is older, and goes by no older word on a rival. */
  public static final long WORD_MILLIS = 2 * Timing.SPREAD_MILLIS;

  private static final String FIRST_KEY = "first-key";

  private final SavedMembership saved;
  private final Disk disk;
  private final Disk besideKey;
  private final Clock clock;
  private final Peers peers;
  private final Signatures signatures;
  private final Diagnostics diagnostics;
  private final Runnable changed;
  private final Terms terms;
  private final Seals seals;
  private final SeatWords words;
  private final RosterChange change;
  private final LostSeals lostSeals;
  private final long startUptimeMillis;
  private final boolean hasNewDisk;
  private final MembershipExchange exchange;
  private final BitSet forkers = new BitSet();
  private final List<Spreading> spreading = new ArrayList<>();

  /** Until then a node without a proof takes none that a later one may have replaced. */
  private long askingUntilMillis = Long.MAX_VALUE;

  /** The mesh's time less the uptime, as of the last tick. */
  private long offsetMillis;

  private long unsealedUptimeMillis;
  private boolean isTimeKnown;
  private View told;

  /** The newest roster, with the seats whose dates have taken effect. */
  private Roster successors;

  /** Retired keys and guests weigh nothing anyway. */
  private BitSet listedForkers;

  /**
   * @param changed is told when the directory, a roster below or the forkers have changed. Never
   *     from here
   */
  public Membership(
      SavedMembership saved,
      Machine machine,
      Peers peers,
      Signatures signatures,
      Diagnostics diagnostics,
      Successor successor,
      Runnable changed) {
    this.saved = saved;
    this.disk = machine.disk();
    this.besideKey = machine.keyFolder().history();
    this.clock = machine.clock();
    this.peers = peers;
    this.signatures = signatures;
    this.diagnostics = diagnostics;
    this.changed = changed;
    byte[] self = ByteWriter.encode(out -> out.number(peers.self()));
    if (saved.wasBlank()) {
      disk.save(FIRST_KEY, self);
    }
    hasNewDisk = Arrays.equals(self, disk.load(FIRST_KEY));
    terms = new Terms(machine, saved.roster());
    seals = new Seals(machine, saved.roster(), terms.proven());
    words = new SeatWords(signatures);
    change = new RosterChange(peers.self(), signatures, terms, seals, words, successor);
    lostSeals = new LostSeals(peers.self(), terms, seals, words);
    startUptimeMillis = clock.uptimeMillis();
    relist(saved.roster());
    saved.records().filter(saved::accuses).forEach(record -> forkers.set(record.number()));
    exchange = new MembershipExchange(peers, saved, terms, seals, machine.random());
    saved.passedOver().forEach(it -> diagnostics.warn(dropped(it, saved.roster().roster())));
    unsealedUptimeMillis = clock.uptimeMillis() - Timing.PROMISE_MILLIS;
    told = view();
    listedForkers = findListedForkers();
    var intake =
        new UpdateIntake(
            this, saved, terms, seals, change, exchange, peers, signatures, diagnostics);
    peers.on(MessageType.MEMBERSHIP_UPDATE, Update::read, intake::take);
  }

  /**
   * Everyone in the newest roster, in force or not, and the guests. For keys, links and cells. A
   * new seat waits in it until it is in force, so seats that never start are nobody's witnesses. A
   * retired key serves in it until the old seats have signed their closing.
   */
  public Directory directory() {
    return saved.directory();
  }

  /**
   * The roster in force, whose seats are the N. It may have keys that the directory has retired.
   */
  public Roster inForce() {
    return terms.inForce();
  }

  /** Grows whenever another roster, or a new seat, takes effect. It is 0 without a proof. */
  public long term() {
    return terms.proven().rank();
  }

  /**
   * The term that this node goes by, even with no proof. Receipts and answers state it, and count
   * in no other.
   */
  public long countingTerm() {
    return terms.counting().rank();
  }

  /** When the roster in force took effect. */
  public long changedMillis() {
    return terms.changedMillis();
  }

  /**
   * Whether this node has left the term in force, or cannot tell which that is. It then pledges,
   * endorses and acknowledges nothing, and does not say where a log ends, until a later term
   * begins.
   */
  public boolean isSealed() {
    return seals.last() != null
        || mayLackSeals()
        || (terms.proof() == null && newest().roster().version() > 1);
  }

  /** Whether it has lost the folder beside its key, and has yet to learn that no seal was there. */
  public boolean mayLackSeals() {
    return seals.areInDoubt();
  }

  /** Once, at the start. Only the other files beside the key tell a new folder from a lost one. */
  public void judgeSeals(boolean hasLostHistory) {
    seals.judge(hasLostHistory && !Reporter.isGuest(peers.self()));
  }

  /** Takes an operator's word that no seal is lost, and tells whether it was waiting for that. */
  public boolean attestSeals() {
    boolean wasWaiting = mayLackSeals();
    seals.endDoubt();
    return wasWaiting;
  }

  /** For how long this node has been sealed without a break, or 0. */
  public long sealedMillis() {
    return isSealed() ? clock.uptimeMillis() - unsealedUptimeMillis : 0;
  }

  /** The seal for which the present term has yet to be closed. */
  public @Nullable Seal openSeal() {
    return seals.closing() == null ? seals.last() : null;
  }

  public Closers closersFor(Seal seal) {
    return change.closersFor(seal.roster());
  }

  /** Whether this seat may sign a closing for its {@link #openSeal}. */
  public boolean mayClose() {
    return change.mayClose(directory().roster(), nowMillis());
  }

  /** Takes a closing for the {@link #openSeal} whose signatures have been checked. */
  public void close(SignedClosing closing) {
    seals.close(closing);
    noteTerm();
  }

  /** That of the term in force. */
  public @Nullable TermProof proof() {
    return terms.proof();
  }

  /** The closing from which this node began the term in force. */
  public @Nullable Closing opening() {
    return terms.opening();
  }

  /** Those whose claims are certified: the proof's, and one that is signed for the next term. */
  public List<Closing> closings() {
    TermProof proof = terms.proof();
    SignedClosing next = seals.closing();
    return Stream.concat(
            Stream.ofNullable(proof == null ? null : proof.closing()),
            Stream.ofNullable(next == null ? null : next.closing()))
        .toList();
  }

  /** Whether it holds a closing of the term in force that W seats of that term have signed. */
  public boolean isClosedByOldSeats() {
    Seal seal = seals.last();
    return seal != null && seals.closing() != null && closersFor(seal).areOldSeats();
  }

  public Set<Integer> unsettledPlaces() {
    return saved.unsettledPlaces();
  }

  /** Whether the seats may still differ on who has that guest's place. */
  public boolean isUnsettled(int guest) {
    return saved.unsettledPlaces().contains(guest);
  }

  /**
   * Whether the data folder began under this key, and so has nothing of the seat's earlier ones.
   */
  public boolean hasNewDisk() {
    return hasNewDisk;
  }

  /** Whether the newest roster retires the key, or its sponsor's. It may still serve the mesh. */
  public boolean isRetired(int reporter) {
    Reporter known = directory().get(reporter);
    return known.retired() || successors.rows().get(known.sponsor()).retired();
  }

  /** The reporter, as retired if the newest roster says so. */
  public Reporter newestOf(int reporter) {
    Reporter known = directory().get(reporter);
    return known.isGuest() || !isRetired(reporter) ? known : successors.rows().get(reporter);
  }

  /** The seats that the newest roster has in place of those that count now. */
  public Roster successors() {
    return successors;
  }

  /** The newest roster that this node holds. */
  public SignedRoster newest() {
    return saved.roster();
  }

  /** Whether the newest roster is in force, or the old seats have signed their closing for it. */
  public boolean isHandedOver() {
    Term closed = seals.closing() == null ? terms.proven() : seals.stage().term();
    return closed.version() == newest().roster().version();
  }

  /** Why the newest roster is not in force, in sentences for an operator, or null if it is. */
  public @Nullable String waitsFor() {
    return change.waitsFor(nowMillis());
  }

  /** Why this node is sealed, in sentences for an operator. */
  public @Nullable String sealReason() {
    return mayLackSeals() ? lostSeals.waitsFor() : waitsFor();
  }

  /**
   * Whether this node has the signer's term in force, and the signer knows of no newer roster, nor
   * of more forks.
   */
  public boolean holdsRosterOf(Heartbeat heartbeat) {
    var theirs = words.sectionOf(heartbeat);
    return terms.proof() != null
        && theirs.due().version() <= newest().roster().version()
        && knowsAll(theirs.forkers())
        && theirs.inForce().equals(terms.proven());
  }

  /** Whether its signer went by the term in force here. No word counts in another. */
  public boolean isOfThisTerm(Heartbeat heartbeat) {
    return words.sectionOf(heartbeat).inForce().equals(terms.proven());
  }

  /** The same, but that a mesh's founders write before each of them has its first proof. */
  public boolean pledgesInThisTerm(Heartbeat heartbeat) {
    var theirs = words.sectionOf(heartbeat);
    return theirs
        .inForce()
        .orFounding(theirs.due())
        .equals(terms.proven().orFounding(terms.due().term()));
  }

  public boolean hasForked(int reporter) {
    return forkers.get(reporter);
  }

  /** The page at or before which the log's proof shows two branches, or 0 if there is none. */
  public long forkedBy(int reporter) {
    return !hasForked(reporter)
        ? 0
        : saved
            .records()
            .filter(record -> record.number() == reporter)
            .flatMap(record -> Stream.ofNullable(record.fork()))
            .mapToLong(fork -> fork.first().head().number())
            .min()
            .orElse(0);
  }

  public List<Integer> forkers() {
    return forkers.stream().boxed().toList();
  }

  /** Checks a proof that this node has put together, and then keeps and spreads it. */
  public void prove(ForkProof proof) {
    if (!hasForked(proof.reporter()) && proof.holds(directory(), signatures)) {
      Invitation invitation =
          directory().invitations().stream()
              .filter(each -> each.number() == proof.reporter())
              .findFirst()
              .orElse(null);
      add(List.of(new MemberRecord(invitation, proof)));
    }
  }

  /**
   * Takes a newer roster, or throws {@code RefusedException}. Answers once it is on the disk.
   *
   * @param lastCheck may refuse a roster that is in order otherwise
   */
  public void enrol(
      SignedRoster next, long nowMillis, Consumer<Roster> lastCheck, Consumer<SignedRoster> done) {
    RefusedException.unless(
        next.roster().listed().stream().filter(seat -> seat.countsFromMillis() <= nowMillis).count()
            >= Roster.MIN_SEATS,
        "fewer than 3 of its seats count now; retire the old seats once the new ones count");
    // Not for a roster from a peer: nodes that knew different guests would keep different rosters.
    directory().checkSeatsNoGuest(next.roster());
    Lineage.check(next.roster(), newest().roster());
    next.check(signatures.verifier());
    terms.checkDates(next.roster(), nowMillis);
    RefusedException.unless(
        new Term(
                Math.max(terms.proven().seatsMade(), next.roster().seatsMadeBy(nowMillis)),
                next.roster().version())
            .isAfter(seals.stage().term()),
        "the mesh is being handed over to seats that this roster puts off or lacks; run `repmesh roster fetch`, and retire them instead");
    lastCheck.accept(next.roster());
    list(next);
    saved.save(disk);
    disk.sync(() -> done.accept(next));
  }

  /**
   * Sponsors a guest, or throws {@code RefusedException}. Answers once that is on the disk, and at
   * two other seats or a wide majority. If that takes over 10 s, it never answers.
   */
  public void invite(Key guest, String name, Consumer<Invitation> done) {
    Invitation invitation = directory().invite(signatures.signer(), guest, name);
    add(Stream.of(new MemberRecord(invitation, null)).filter(saved::lacks).toList());
    saved.save(disk);
    long untilMillis = clock.uptimeMillis() + Timing.PROMISE_MILLIS;
    disk.sync(() -> spreading.add(new Spreading(untilMillis, () -> done.accept(invitation))));
  }

  public void heard(Heartbeat heartbeat) {
    words.heard(heartbeat);
  }

  public void loadAhead(IntList reporters) {
    words.loadAhead(reporters);
  }

  public byte[] section() {
    return ByteWriter.encode(change.section(listedForkers)::write);
  }

  /** Whether others wait for this node's next heartbeat. True once for each such change. */
  public boolean takeNews() {
    return change.takeNews();
  }

  public void linkUp(int peer) {
    askingUntilMillis = Math.min(askingUntilMillis, clock.uptimeMillis() + Timing.SPREAD_MILLIS);
    exchange.linkUp(peer);
  }

  /** {@code nowMillis} is only the machine's guess unless the time {@code isKnown}. */
  public void tick(long nowMillis, boolean isKnown) {
    offsetMillis = nowMillis - clock.uptimeMillis();
    isTimeKnown = isKnown;
    unsealedUptimeMillis = isSealed() ? unsealedUptimeMillis : clock.uptimeMillis();
    listSealedRoster();
    terms.aimAt(newest(), dateMillis());
    if (isKnown) {
      advance(nowMillis);
    }
    noteTerm();
    exchange.tick(clock.uptimeMillis(), hasAsked());
    confirmInvitations();
    save();
  }

  /** Each tick does this, but a node may be stopped before its first. */
  public void save() {
    if (saved.save(disk)) {
      disk.syncSoon(() -> {});
    }
  }

  /** The seal is kept beside the key, so it can outlast the data folder's copy of its roster. */
  private void listSealedRoster() {
    Seal seal = seals.last();
    if (seal != null
        && seal.term().version() > newest().roster().version()
        && displacesNewest(seal.signed().roster())) {
      list(seal.signed());
    }
  }

  private void advance(long nowMillis) {
    Seal seal = change.findSeal(nowMillis);
    if (seal != null) {
      seals.add(seal);
    }
    TermProof proof = change.findProof(nowMillis);
    if (proof != null) {
      begin(proof);
    }
    noteTerm();
    lostSeals.review(startUptimeMillis + offsetMillis);
    change.review(nowMillis, hasAsked(), saved.isUpgraded());
  }

  private void confirmInvitations() {
    spreading.removeIf(it -> clock.uptimeMillis() >= it.untilUptimeMillis);
    if (!spreading.isEmpty()
        && exchange.seatsWithTheRecords() >= Math.min(2, Quorums.wide(inForce()) - 1)) {
      spreading.forEach(it -> it.done.run());
      spreading.clear();
    }
  }

  private long nowMillis() {
    return clock.uptimeMillis() + offsetMillis;
  }

  boolean hasAsked() {
    return clock.uptimeMillis() >= askingUntilMillis;
  }

  /**
   * Up to when seats are due. The machine's guess counts only where there is nothing else to go by:
   * a clock that is set back leaves a few old seats, and they may be mostly liars.
   */
  private long dateMillis() {
    if (terms.proof() == null) {
      return hasAsked() ? nowMillis() : Long.MAX_VALUE;
    }
    return isTimeKnown ? nowMillis() : Timing.NEVER;
  }

  void begin(TermProof proof) {
    if (displacesNewest(proof.signed().roster())) {
      list(proof.signed());
    }
    terms.take(proof);
    seals.began(terms.proven());
    // They lose their links now, and would else never learn why.
    peers.send(linkedLeavers(proof.signed().roster()), new Update(null, proof, List.of()));
    noteTerm();
  }

  boolean followsProof(Roster next) {
    TermProof own = terms.proof();
    return own == null || Lineage.includes(next, own.signed().roster());
  }

  /** Whether the mesh goes on to that roster in place of one that only waits here. */
  boolean displacesNewest(Roster chosen) {
    return !Lineage.includes(newest().roster(), chosen)
        && Lineage.keepsSignersOf(chosen, newest().roster())
        && followsProof(chosen)
        && hasOwnRow(chosen);
  }

  /** A node cannot run under a roster in which its number is another's, or nobody's. */
  boolean hasOwnRow(Roster roster) {
    int row = directory().get(peers.self()).sponsor();
    return row < roster.rows().size()
        && roster.rows().get(row).key().equals(directory().get(row).key());
  }

  void list(SignedRoster next) {
    if (!Lineage.includes(next.roster(), newest().roster())) {
      diagnostics.warn(dropped(newest().roster(), next.roster()));
    }
    // They have to hand the mesh over, or at least to stop.
    peers.send(linkedLeavers(next.roster()), new Update(next, null, List.of()));
    terms.aimAt(next, dateMillis());
    relist(next);
    if (isRetired(peers.self())) {
      diagnostics.warn(
          "this node's key has been retired, so its verdicts no longer count; it serves the mesh until the new roster is in force");
    }
    tell();
  }

  /** Until the old seats have signed a closing, the mesh may have to run on them alone. */
  private void relist(SignedRoster next) {
    successors = terms.counting().applyTo(next.roster());
    boolean needsOldSeats = seals.closing() == null && change.closersFor(successors).areOldSeats();
    saved.list(
        next,
        needsOldSeats ? successors.servedBy(inForce()) : successors,
        inForce(),
        seals.rosters());
  }

  private IntList linkedLeavers(Roster next) {
    List<Reporter> rows = next.rows();
    return IntArrayList.toList(
        directory().reporters().stream()
            .filter(directory()::admits)
            .filter(it -> it.sponsor() < rows.size() && rows.get(it.sponsor()).retired())
            .mapToInt(Reporter::number)
            .filter(peers::isUp));
  }

  private static String dropped(Roster loser, Roster winner) {
    return ("a roster of version %d is dropped: the mesh has version %d, which was made without it."
            + " Fetch the roster, and make those changes again")
        .formatted(loser.version(), winner.version());
  }

  void add(List<MemberRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    saved.add(records);
    saved.saveBesideKey(besideKey, signatures.signer().key());
    for (MemberRecord record : records) {
      if (saved.accuses(record)) {
        forkers.set(record.number());
        Reporter forker = directory().get(record.number());
        diagnostics.warn(
            forker.retired()
                ? "a retired key of " + forker.name() + " has signed two different logs"
                : forker.name() + " has signed two different logs; its weight is 0 from now on");
      }
    }
    tell();
  }

  /** Invitations that have been checked take their places for good. */
  public void settle(List<Invitation> invitations) {
    Directory before = directory();
    saved.settle(invitations);
    saved.saveBesideKey(besideKey, signatures.signer().key());
    if (!directory().equals(before)) {
      forkers.clear();
      saved.records().filter(saved::accuses).forEach(record -> forkers.set(record.number()));
      tell();
    }
  }

  void noteTerm() {
    View now = view();
    if (!now.equals(told)) {
      relist(newest());
      tell();
    }
  }

  private boolean knowsAll(BitSet theirForkers) {
    var unknown = (BitSet) theirForkers.clone();
    unknown.andNot(forkers);
    return unknown.isEmpty();
  }

  private BitSet findListedForkers() {
    var listed = new BitSet();
    newest().roster().listed().forEach(it -> listed.set(it.number(), hasForked(it.number())));
    return listed;
  }

  private View view() {
    return new View(terms.stage(), seals.stage(), terms.counting().seatsMade());
  }

  private void tell() {
    told = view();
    listedForkers = findListedForkers();
    exchange.changed();
    changed.run();
  }
}
