package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  /** What can change without a new roster or record. */
  private record View(Term proven, int seatsMade, boolean hasOutgoing) {}

  private record Spreading(long untilUptimeMillis, Runnable done) {}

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
  private final boolean hasNewDisk;
  private final MembershipExchange exchange;
  private final GuestPlaces places;
  private final BitSet forkers = new BitSet();
  private final List<Spreading> spreading = new ArrayList<>();

  /** Until then a node without a proof takes none that a later one may have replaced. */
  private long askingUntilMillis = Long.MAX_VALUE;

  /** The mesh's time less the uptime, as of the last tick. */
  private long offsetMillis;

  private boolean isTimeKnown;
  private View told;

  /** Retired keys and guests weigh nothing anyway. */
  private BitSet listedForkers;

  /**
   * @param isReadyFor whether this node holds the mesh's history, so that the roster may count on
   *     it
   * @param changed is told when the directory, a roster below or the forkers have changed. Never
   *     from here
   */
  public Membership(
      SavedMembership saved,
      Machine machine,
      Peers peers,
      Signatures signatures,
      Diagnostics diagnostics,
      Predicate<Roster> isReadyFor,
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
    terms =
        new Terms(
            peers.self(),
            signatures,
            machine.keyFolder().rosterInForce(),
            isReadyFor,
            saved.roster());
    saved.list(saved.roster(), terms.counting());
    saved.records().filter(saved::accuses).forEach(record -> forkers.set(record.number()));
    exchange = new MembershipExchange(peers, saved, terms, machine.random());
    places = new GuestPlaces(peers, saved, terms, machine, this::settle);
    saved.passedOver().forEach(it -> diagnostics.warn(dropped(it, saved.roster().roster())));
    told = view();
    listedForkers = findListedForkers();
    peers.on(MessageType.MEMBERSHIP_UPDATE, Update::read, this::take);
  }

  /**
   * Everyone in the newest roster, in force or not, and the guests. For keys, links and cells. A
   * new seat waits in it until it is in force, so seats that never start are nobody's witnesses.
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

  /** The roster that the mesh has replaced within the last 10 s. It still certifies. */
  public @Nullable Roster outgoing() {
    return isTimeKnown ? terms.outgoing(nowMillis()) : null;
  }

  /**
   * The same for a claim of that turn. The present seats need time to vouch for all that the
   * outgoing ones certify, so later claims are theirs alone.
   */
  public @Nullable Roster outgoingFor(long turnMillis) {
    return terms.wasSpreadingAt(turnMillis) ? outgoing() : null;
  }

  /** When the roster in force took effect. */
  public long changedMillis() {
    return terms.changedMillis();
  }

  /** The earlier terms whose logs this node has yet to take over, the oldest first. */
  public List<PastTerm> pastTerms() {
    return terms.past();
  }

  /** This node's synced marks have all that was acknowledged before that term. */
  public void tookOverBefore(long term) {
    terms.dropPast(term);
  }

  /** Whether most seats of an earlier term may still go by it, unheard by most present ones. */
  public boolean mayHaveRival() {
    return terms.mayHaveRival();
  }

  /** Whether unheard seats may have acknowledged pages that the present ones could displace. */
  public boolean oldSeatsMayHidePages() {
    return terms.mayHidePages();
  }

  /** Either of those in words for an operator, or null. */
  public @Nullable String waitsForOldSeats() {
    return terms.waitsForOldSeats(nowMillis());
  }

  /**
   * Whether the data folder began under this key, and so has nothing of the seat's earlier ones.
   */
  public boolean hasNewDisk() {
    return hasNewDisk;
  }

  /** The newest roster that this node holds. */
  public SignedRoster newest() {
    return saved.roster();
  }

  /** Why the newest roster is not in force, in sentences for an operator, or null if it is. */
  public @Nullable String waitsFor() {
    return terms.waitsFor(nowMillis());
  }

  /**
   * Whether this node knows which roster is in force, and the signer of no newer one, nor of more
   * forks.
   */
  public boolean holdsRosterOf(Heartbeat heartbeat) {
    var theirs = MembershipSection.of(heartbeat);
    return terms.proof() != null
        && !terms.mayHaveRival()
        && theirs.due().version() <= newest().roster().version()
        && knowsAll(theirs.forkers())
        && !theirs.inForce().isAfter(terms.proven());
  }

  /** Whether its signer went by the term in force here, or a later one. */
  public boolean isOfThisTerm(Heartbeat heartbeat) {
    return !terms.proven().isAfter(MembershipSection.of(heartbeat).inForce());
  }

  /** Whether its signer went by a roster that could still certify then. */
  public boolean countsVoteOf(Heartbeat heartbeat) {
    return terms.counts(heartbeat);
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
    terms.heard(heartbeat);
  }

  public byte[] section() {
    return ByteWriter.encode(terms.section(listedForkers)::write);
  }

  public void linkUp(int peer) {
    askingUntilMillis = Math.min(askingUntilMillis, clock.uptimeMillis() + Timing.SPREAD_MILLIS);
    exchange.linkUp(peer);
  }

  /** {@code nowMillis} is only the machine's guess unless the time {@code isKnown}. */
  public void tick(long nowMillis, boolean isKnown, boolean hasForgotten) {
    offsetMillis = nowMillis - clock.uptimeMillis();
    isTimeKnown = isKnown;
    terms.aimAt(newest(), dateMillis());
    if (isKnown) {
      terms.review(nowMillis, hasAsked(), saved.isUpgraded(), hasForgotten);
    }
    noteTerm();
    exchange.tick(clock.uptimeMillis());
    places.tick(clock.uptimeMillis());
    confirmInvitations();
    if (saved.save(disk)) {
      disk.syncSoon(() -> {});
    }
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

  private boolean hasAsked() {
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

  private void take(int peer, Update update) {
    try {
      SignedRoster roster = update.roster();
      if (roster != null) {
        takeRoster(peer, roster);
      }
      TermProof proof = update.proof();
      if (proof != null) {
        takeProof(peer, proof);
      }
      var news = new LinkedHashMap<Integer, MemberRecord>();
      for (MemberRecord record : update.records()) {
        if (saved.lacks(record) && news.putIfAbsent(record.id(), record) == null) {
          check(peer, record);
        }
      }
      add(List.copyOf(news.values()));
      if (!news.isEmpty() && update.records().size() == Update.MAX_RECORDS) {
        exchange.ask(peer);
      }
    } catch (RefusedException _) {
      peers.penalize(peer);
    }
  }

  private void takeRoster(int peer, SignedRoster next) {
    if (next.roster().version() <= newest().roster().version()) {
      return;
    }
    RefusedException.unless(
        next.roster().meshId().equals(signatures.mesh()), "the roster is of another mesh");
    peers.chargeSignatures(peer, next.signatureCount());
    next.check(signatures.verifier());
    Roster held = newest().roster();
    TermProof proof = terms.proof();
    // Of two that wait, the higher version wins. Else neither might ever have W seats.
    boolean mayPassOver =
        Lineage.keepsSignersOf(next.roster(), held)
            && !Lineage.revivesKeyOf(next.roster(), held)
            && hasOwnRow(next.roster());
    try {
      Lineage.check(next.roster(), proof != null && mayPassOver ? proof.signed().roster() : held);
    } catch (RefusedException e) {
      // That is its signers' doing, and not the peer's.
      diagnostics.warn(
          "a peer has a newer roster that cannot follow this node's: " + e.getMessage());
      return;
    }
    list(next);
  }

  private void takeProof(int peer, TermProof proof) {
    if (proof.term().isAfter(terms.proven())
        && proof.term().version() <= newest().roster().version()
        && (terms.proof() != null || hasAsked() || proof.term().equals(terms.wholeTerm()))) {
      peers.chargeSignatures(peer, proof.ready().size() + proof.signed().signatureCount());
      proof.check(signatures);
      if (displacesNewest(proof.signed().roster())) {
        list(proof.signed());
      }
      terms.take(proof);
      noteTerm();
    }
  }

  /** Whether the mesh has put that roster in force in place of one that only waits here. */
  private boolean displacesNewest(Roster proven) {
    TermProof own = terms.proof();
    return !Lineage.includes(newest().roster(), proven)
        && Lineage.keepsSignersOf(proven, newest().roster())
        && (own == null || Lineage.includes(proven, own.signed().roster()))
        && hasOwnRow(proven);
  }

  /** A node cannot run under a roster in which its number is another's, or nobody's. */
  private boolean hasOwnRow(Roster roster) {
    int row = directory().get(peers.self()).sponsor();
    return row < roster.rows().size()
        && roster.rows().get(row).key().equals(directory().get(row).key());
  }

  private void check(int peer, MemberRecord record) {
    Invitation invitation = record.invitation();
    ForkProof fork = record.fork();
    peers.chargeSignatures(peer, fork == null ? 1 : 3);
    if (invitation != null) {
      invitation.check(newest().roster(), signatures.verifier());
    }
    if (fork != null) {
      Directory keys =
          invitation == null || saved.accuses(record)
              ? directory()
              : new Directory(newest().roster()).with(List.of(invitation));
      RefusedException.unless(fork.holds(keys, signatures), "that is no fork");
    }
  }

  private void list(SignedRoster next) {
    if (!Lineage.includes(next.roster(), newest().roster())) {
      diagnostics.warn(dropped(newest().roster(), next.roster()));
    }
    List<Reporter> rows = next.roster().rows();
    // Or, if they were a majority, those who leave would go on as a mesh of their own.
    var leaving =
        IntArrayList.toList(
            directory().reporters().stream()
                .filter(it ->
                    !it.retired() && it.sponsor() < rows.size() && rows.get(it.sponsor()).retired())
                .mapToInt(Reporter::number)
                .filter(peers::isUp));
    peers.send(leaving, new Update(next, null, List.of()));
    terms.aimAt(next, dateMillis());
    saved.list(next, terms.counting());
    if (directory().get(peers.self()).retired()) {
      diagnostics.warn("this node's key has been retired, so the mesh no longer listens to it");
    }
    tell();
  }

  private static String dropped(Roster loser, Roster winner) {
    return ("a roster of version %d is dropped: the mesh has version %d, which was made without it."
            + " Fetch the roster, and make those changes again")
        .formatted(loser.version(), winner.version());
  }

  private void add(List<MemberRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    saved.add(records);
    places.invited();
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

  private void settle(List<Invitation> invitations) {
    Directory before = directory();
    saved.settle(invitations);
    saved.saveBesideKey(besideKey, signatures.signer().key());
    if (!directory().equals(before)) {
      forkers.clear();
      saved.records().filter(saved::accuses).forEach(record -> forkers.set(record.number()));
      tell();
    }
  }

  private void noteTerm() {
    View now = view();
    if (now.seatsMade != told.seatsMade) {
      saved.list(newest(), terms.counting());
    }
    if (!now.equals(told)) {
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
    return new View(terms.proven(), terms.counting().seatsMade(), outgoing() != null);
  }

  private void tell() {
    told = view();
    listedForkers = findListedForkers();
    exchange.changed();
    changed.run();
  }
}
