package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * Decides which roster is in force: that of the latest term with a proof. Proofs merge by maximum,
 * and are kept beside the key, so a node never goes back to a roster that liars may since own.
 *
 * <p>A node without any proof goes by its newest roster, and is not fresh. It asks around, and if
 * nobody has one, it is ready to found the mesh.
 */
final class Terms {
  private static final long OVERLAP_MILLIS = Timing.PROMISE_MILLIS;

  private record Heard(long stampMillis, MembershipSection section) {}

  private final int self;
  private final Signatures signatures;
  private final SideRecord file;
  private final Predicate<Roster> isReadyFor;
  private final Int2ObjectMap<Heard> heard = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Heard> heardInTheTermBefore = new Int2ObjectOpenHashMap<>();

  /** The seats whose newest readiness has been checked. */
  private final BitSet checked = new BitSet();

  /** The earlier terms whose logs this node has yet to take over, the oldest first. */
  private final List<PastTerm> past = new ArrayList<>();

  private SignedRoster newest;
  private @Nullable TermProof proof;
  private Roster inForce;
  private @Nullable Roster replaced;
  private long changedMillis;
  private Predicate<Term> directlyFollows = _ -> false;

  /** No majority goes by a term before this one. */
  private long abandonedThrough;

  /** Nor can the seats that are unheard since such a term hide a page that it acknowledged. */
  private long heardThrough;

  private Due due;
  private @Nullable Readiness own;

  /** The term that the newest roster and the time call for. */
  private record Due(Term term, Roster roster, Hash subject) {
    Due(Term term, SignedRoster newest) {
      this(
          term,
          term.applyTo(newest.roster()),
          Readiness.subject(newest.roster(), term.seatsMade()));
    }
  }

  Terms(
      int self,
      Signatures signatures,
      SideRecord file,
      Predicate<Roster> isReadyFor,
      SignedRoster newest) {
    this.self = self;
    this.signatures = signatures;
    this.file = file;
    this.isReadyFor = isReadyFor;
    this.newest = newest;
    TermProof saved = load(file.load(), newest);
    proof = saved != null && leadsTo(saved, newest.roster()) ? saved : null;
    inForce = proof == null ? newest.roster() : proof.roster();
    if (proof != null) {
      directlyFollows = proof.directlyFollows();
      var in = new ByteReader(Objects.requireNonNull(file.load()));
      changedMillis =
          Math.max(TermProof.read(in).stampMillis(), in.remaining() > 0 ? in.number() : 0);
      if (in.remaining() > 0) {
        past.addAll(in.list(in.remaining(), PastTerm::read));
      }
    }
    due = new Due(proof == null ? wholeTerm() : dueAt(0), newest);
  }

  /** Null unless it is of the mesh of that roster. */
  static @Nullable TermProof load(byte @Nullable [] bytes, SignedRoster given) {
    TermProof saved = bytes == null ? null : TermProof.read(new ByteReader(bytes));
    return saved != null && saved.signed().roster().meshId().equals(given.roster().meshId())
        ? saved
        : null;
  }

  @Nullable TermProof proof() {
    return proof;
  }

  Term proven() {
    return proof == null ? Term.NONE : proof.term();
  }

  /** Says which seats count. */
  Term counting() {
    return proof == null ? due.term : proof.term();
  }

  /** The term in which every seat of the newest roster counts. */
  Term wholeTerm() {
    return dueAt(Long.MAX_VALUE);
  }

  Roster inForce() {
    return inForce;
  }

  /** None if the mesh has grown so much that its liars could certify by the old roster. */
  @Nullable Roster outgoing(long nowMillis) {
    return nowMillis - changedMillis < OVERLAP_MILLIS
            && replaced != null
            && Quorums.certificate(replaced) > inForce.liarsAtMost()
        ? replaced
        : null;
  }

  /** Liars may own an earlier roster, so a vote under one counts only until the next has spread. */
  boolean counts(Heartbeat heartbeat) {
    Term stated = MembershipSection.of(heartbeat).inForce();
    return (wasSpreadingAt(heartbeat.stampMillis()) && directlyFollows.test(stated))
        || (stated.isAfter(Term.NONE) && !proven().isAfter(stated));
  }

  long changedMillis() {
    return changedMillis;
  }

  /** Whether an honest seat may still have gone by an earlier roster at that time. */
  boolean wasSpreadingAt(long millis) {
    return millis - changedMillis < Timing.SPREAD_MILLIS;
  }

  MembershipSection section(BitSet forkers) {
    return new MembershipSection(proven(), due.term, own, forkers);
  }

  void heard(Heartbeat heartbeat) {
    int seat = heartbeat.reporter();
    Heard before = heard.get(seat);
    if (!Reporter.isGuest(seat)
        && (before == null || heartbeat.stampMillis() > before.stampMillis)) {
      heard.put(seat, new Heard(heartbeat.stampMillis(), MembershipSection.of(heartbeat)));
      checked.clear(seat);
      if (before != null && !before.section.inForce().equals(termOf(seat))) {
        heardInTheTermBefore.put(seat, before);
      }
    }
  }

  /** Works out which term is due, with the seats that are dated up to that time. */
  void aimAt(SignedRoster roster, long dateMillis) {
    boolean isAnother = !roster.roster().equals(newest.roster());
    newest = roster;
    Term term = dueAt(dateMillis);
    if (isAnother || !term.equals(due.term)) {
      due = new Due(term, newest);
      own = null;
      checked.clear();
      if (proof == null) {
        inForce = due.roster;
      }
    }
  }

  /**
   * Says whether this seat is ready, and begins the due term if W are.
   *
   * @param hasAsked whether the seats in reach have had time to show a proof
   * @param isUpgraded whether this disk ran in the mesh before rosters had proofs
   */
  void review(long nowMillis, boolean hasAsked, boolean isUpgraded, boolean hasForgotten) {
    if (!due.term.isAfter(proven())) {
      own = null;
      return;
    }
    if (!isReady(nowMillis, hasAsked, isUpgraded, hasForgotten)) {
      own = null;
    } else if (own == null || nowMillis - own.stampMillis() >= Timing.HEARTBEAT_MILLIS) {
      own = Readiness.sign(signatures, due.subject, self, nowMillis);
    }
    int needed = Quorums.wide(due.roster);
    List<Readiness> ready = readySeats(nowMillis);
    // A roster can wait for days, so no signature is checked until there are enough.
    if (ready.size() >= needed) {
      ready = ready.stream().filter(this::holds).limit(needed).toList();
      if (ready.size() == needed) {
        take(new TermProof(newest, due.term.seatsMade(), ready));
      }
    }
  }

  /** Takes a later proof that has been checked. */
  void take(TermProof next) {
    if (!leadsTo(next, newest.roster())) {
      return;
    }
    PastTerm ended = proof == null ? PastTerm.before(next) : PastTerm.of(inForce, next.term());
    if (!ended.seats().equals(PastTerm.of(next.roster(), next.term()).seats())) {
      past.add(ended);
    }
    directlyFollows = next.directlyFollows();
    replaced =
        proof != null && (directlyFollows.test(proven()) || wasInStepUntil(next)) ? inForce : null;
    proof = next;
    inForce = next.roster();
    own = null;
    // Liars can complete a proof from old words, and show it late. The mesh changes only then.
    long unchangedMillis =
        Quorums.reachedBy(Quorums.wide(inForce), inForce, seat -> lastBefore(next.term(), seat));
    changedMillis = Math.max(next.stampMillis(), unchangedMillis);
    save();
  }

  /**
   * Whether a majority of an earlier term may still go by it, and share no seat with a majority of
   * the present one. Both could then be fresh, and acknowledge pages, on two sides of a cut.
   */
  boolean mayHaveRival() {
    return !rivals().isEmpty();
  }

  /**
   * Whether the unheard seats of an earlier term and its liars could acknowledge a page, and the
   * present seats a rival of it without them. Its author may be a thief, whose word proves nothing.
   */
  boolean mayHidePages() {
    return !hiding().isEmpty();
  }

  /** Why either of those holds and what ends it, in words for an operator, or null. */
  @Nullable String waitsForOldSeats(long nowMillis) {
    List<Reporter> rivals = mayHaveRival() || wasSpreadingAt(nowMillis) ? rivals() : hiding();
    return rivals.isEmpty()
        ? null
        : ("%d of the seats from before the last change of roster have not been heard since, such as %s,"
                + " and may be writing behind a cut; start or reach them, or retire them if they are gone")
            .formatted(
                rivals.size(),
                String.join(", ", rivals.stream().limit(5).map(Reporter::name).toList()));
  }

  private List<Reporter> rivals() {
    for (PastTerm ended : past) {
      if (ended.endedBy() > abandonedThrough) {
        int majority = ended.seats().cardinality() / 2 + 1;
        List<Reporter> staying = unheardSince(ended);
        if (Math.min(staying.size(), inForce.seatCount() - Quorums.majority(inForce)) >= majority) {
          return staying;
        }
        abandonedThrough = ended.endedBy();
      }
    }
    return List.of();
  }

  private List<Reporter> hiding() {
    int spare = inForce.seatCount() - Quorums.wide(inForce.seatCount());
    for (PastTerm ended : past) {
      if (ended.endedBy() > heardThrough && !ended.isGuessed()) {
        int seats = ended.seats().cardinality();
        List<Reporter> unheard = unheardSince(ended);
        if (inForce.seatCount() > seats
            && Math.min(unheard.size(), spare) >= Quorums.wide(seats) - Roster.liarsAmong(seats)) {
          return unheard;
        }
        heardThrough = ended.endedBy();
      }
    }
    return List.of();
  }

  private List<Reporter> unheardSince(PastTerm ended) {
    List<Reporter> rows = newest.roster().rows();
    return ended.seats().stream()
        .filter(seat -> !rows.get(seat).retired() && seat != self)
        .filter(seat -> termOf(seat).rank() < ended.endedBy())
        .mapToObj(rows::get)
        .toList();
  }

  List<PastTerm> past() {
    return List.copyOf(past);
  }

  void dropPast(long throughTerm) {
    if (past.removeIf(it -> it.endedBy() <= throughTerm)) {
      save();
    }
  }

  private void save() {
    var out = new ByteWriter();
    Objects.requireNonNull(proof).write(out);
    out.number(changedMillis);
    out.list(past, PastTerm::write);
    file.save(out.toBytes(), () -> {});
  }

  @Nullable String waitsFor(long nowMillis) {
    if (!due.term.isAfter(proven())) {
      return null;
    }
    return "Roster version %d waits until %d of its %d seats are ready, and %d are. %s"
        .formatted(
            due.term.version(),
            Quorums.wide(due.roster),
            due.roster.seatCount(),
            readySeats(nowMillis).size(),
            proof == null
                ? "This node knows of no roster that is in force."
                : "Version %d is in force, with %d seats."
                    .formatted(inForce.version(), inForce.seatCount()));
  }

  /** A term says only how many seats count, so those that do must stay the first by date. */
  void checkDates(Roster next, long nowMillis) {
    int seatsMade = Math.max(proven().seatsMade(), next.seatsMadeBy(nowMillis));
    var counting = new BitSet();
    inForce.seats().forEach(seat -> counting.set(seat.seat()));
    for (Reporter seat : new Term(seatsMade, next.version()).applyTo(next).listed()) {
      RefusedException.unless(
          proof == null
              || seat.isSeated()
                  == (counting.get(seat.seat()) || seat.countsFromMillis() <= nowMillis),
          "the roster puts off a seat that counts already; run `repmesh roster fetch`, and"
              + " schedule only the seats that still wait");
    }
  }

  /** A seat that counts never waits again, whatever date it is given. */
  private Term dueAt(long dateMillis) {
    Roster roster = newest.roster();
    return new Term(
        Math.max(proven().seatsMade(), roster.seatsMadeBy(dateMillis)), roster.version());
  }

  /** False only if the enrolment keys have signed two rosters that contradict each other. */
  static boolean leadsTo(TermProof other, Roster newest) {
    List<Reporter> rows = newest.rows();
    return other.signed().roster().rows().stream()
        .allMatch(row ->
            row.number() < rows.size()
                && rows.get(row.number()).key().equals(row.key())
                && (!row.retired() || rows.get(row.number()).retired()));
  }

  private boolean isReady(
      long nowMillis, boolean hasAsked, boolean isUpgraded, boolean hasForgotten) {
    if (Reporter.isGuest(self) || !due.roster.rows().get(self).isSeated()) {
      return false;
    }
    if (proof != null) {
      return isReadyFor.test(due.roster);
    }
    // New seats that reach only each other must not found the mesh again, without its history.
    Roster oldest = newest.roster().at(0);
    int needed = hasForgotten ? oldest.seatCount() : Quorums.majority(oldest);
    return due.term.version() == 1
        || (hasAsked && isUpgraded)
        || (hasAsked
            && nowMillis - Quorums.reachedBy(needed, oldest, this::lastWithoutProof)
                <= Timing.PROMISE_MILLIS);
  }

  /** Whether W of that term's seats went by this node's until just before. */
  private boolean wasInStepUntil(TermProof next) {
    Roster roster = next.roster();
    return Quorums.reachedBy(Quorums.wide(roster), roster, this::lastInThisTerm)
        >= next.stampMillis() - TermProof.WINDOW_MILLIS;
  }

  private long lastInThisTerm(int seat) {
    Heard last = termOf(seat).equals(proven()) ? heard.get(seat) : heardInTheTermBefore.get(seat);
    return last != null && last.section.inForce().equals(proven())
        ? last.stampMillis
        : Timing.NEVER;
  }

  private Term termOf(int seat) {
    Heard last = heard.get(seat);
    return last == null ? Term.NONE : last.section.inForce();
  }

  private long lastWithoutProof(int seat) {
    return lastBefore(new Term(0, 1), seat);
  }

  /** The stamp of the seat's newest heartbeat, if that is of an earlier term. */
  private long lastBefore(Term term, int seat) {
    Heard last = heard.get(seat);
    return last != null && term.isAfter(last.section.inForce()) ? last.stampMillis : Timing.NEVER;
  }

  private List<Readiness> readySeats(long nowMillis) {
    long latestMillis = nowMillis + Timing.SPREAD_MILLIS;
    var ready = new ArrayList<Readiness>();
    for (Reporter seat : due.roster.seats()) {
      Heard last = heard.get(seat.number());
      Readiness word =
          last != null && last.section.due().equals(due.term) ? last.section.readiness() : null;
      if (word != null
          && word.seat() == seat.number()
          && word.stampMillis() <= latestMillis
          && word.stampMillis() >= latestMillis - TermProof.WINDOW_MILLIS) {
        ready.add(word);
      }
    }
    return ready;
  }

  private boolean holds(Readiness word) {
    if (checked.get(word.seat()) || word.holds(signatures, due.subject, due.roster)) {
      checked.set(word.seat());
      return true;
    }
    heard.remove(word.seat());
    return false;
  }
}
