package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * This node's part in a change of roster. Each step is a set of signed words that anyone can put
 * together, check and pass on.
 *
 * <pre>
 * STEADY  -> DUE     a newer roster, or a new seat's date. Seats say when they are ready
 * DUE     -> SEALED  a {@link Seal}: W new seats are ready. No seat acts under an earlier term again
 * SEALED  -> CLOSED  a {@link SignedClosing}: W old seats have signed all that they confirmed
 * CLOSED  -> STEADY  a {@link TermProof}: W new seats hold that closing
 * SEALED, CLOSED -> SEALED  the seal of a later term. A CLOSED seat is ready only for a forced one
 * DUE     -> STEADY  W seats are ready for a mesh's first roster, which closes nothing
 * </pre>
 */
final class RosterChange {
  enum Phase {
    STEADY,
    DUE,
    SEALED,
    CLOSED
  }

  /** This seat's word on a subject. It is signed again with each heartbeat. */
  private final class OwnWord {
    private Hash subject = Hash.NONE;
    private @Nullable Readiness word;

    void say(@Nullable Hash next, long nowMillis) {
      if (next == null) {
        word = null;
      } else if (word == null
          || !next.equals(subject)
          || nowMillis - word.stampMillis() >= Timing.HEARTBEAT_MILLIS) {
        hasNews |= !isFirst(terms.due()) && (word == null || !next.equals(subject));
        subject = next;
        word = Readiness.sign(signatures, next, self, nowMillis);
      }
    }
  }

  /** What this seat would sign, with what that follows from, since the hashes are of much. */
  private record Subjects(
      Terms.Due due,
      @Nullable Seal seal,
      @Nullable SignedClosing closing,
      Hash ready,
      Hash holding,
      Roster sealed) {}

  private final int self;
  private final Signatures signatures;
  private final Terms terms;
  private final Seals seals;
  private final SeatWords words;
  private final Membership.Successor successor;
  private final OwnWord ready = new OwnWord();
  private final OwnWord holding = new OwnWord();
  private @Nullable Subjects subjects;
  private Term toldSealed = Term.NONE;
  private Recall recall = Recall.NONE;
  private boolean mayFound;
  private boolean hasNews;

  RosterChange(
      int self,
      Signatures signatures,
      Terms terms,
      Seals seals,
      SeatWords words,
      Membership.Successor successor) {
    this.self = self;
    this.signatures = signatures;
    this.terms = terms;
    this.seals = seals;
    this.words = words;
    this.successor = successor;
  }

  Phase phase() {
    if (seals.last() != null) {
      return seals.closing() == null ? Phase.SEALED : Phase.CLOSED;
    }
    return terms.due().term().isAfter(terms.proven()) ? Phase.DUE : Phase.STEADY;
  }

  Closers closersFor(Roster next) {
    if (isForced(next)) {
      return Closers.ofSurvivors(next);
    }
    return terms.proof() == null ? Closers.ofFounders(next) : Closers.ofOldSeats(terms.inForce());
  }

  private boolean isForced(Roster next) {
    return Forced.is(next) && next.version() > terms.proven().version();
  }

  /** Without a proof a node cannot tell a first start from a mesh that runs behind a cut. */
  boolean maySealFor(Roster next) {
    return terms.proof() != null || mayFound || isForced(next);
  }

  /**
   * Whether this seat may sign a closing. Liars may hold a proof of any term that it has passed
   * over, so W seats of each must have sealed for the same later one without beginning it.
   */
  boolean mayClose(Roster directory, long nowMillis) {
    Seal last = seals.last();
    return last != null
        && seals.synced().equals(last.term())
        && (isForced(last.signed().roster())
            || ((terms.proof() == null || !seals.areInDoubt())
                && seals.passedOver().stream()
                    .allMatch(it -> isGivenUp(it, last, directory, nowMillis))));
  }

  MembershipSection section(BitSet forkers) {
    boolean isSynced = seals.synced().equals(seals.stage().term());
    return new MembershipSection(
        terms.proven(),
        terms.due().term(),
        ready.word,
        forkers,
        recall,
        isSynced ? seals.stage() : Stage.NONE,
        holding.word,
        !isSynced || !seals.passedOver().isEmpty(),
        seals.areInDoubt());
  }

  /** Whether the section has changed so that others wait for it. True once for each change. */
  boolean takeNews() {
    boolean had = hasNews || !toldSealed.equals(seals.synced());
    toldSealed = seals.synced();
    hasNews = false;
    return had;
  }

  /**
   * Says what this seat is ready for.
   *
   * @param hasAsked whether the seats in reach have had time to show a proof
   * @param isUpgraded whether this disk ran in the mesh before rosters had proofs
   */
  void review(long nowMillis, boolean hasAsked, boolean isUpgraded) {
    Terms.Due due = terms.due();
    mayFound = terms.proof() == null && hasAsked && (isUpgraded || hearsFounders(nowMillis));
    Recall before = recall;
    recall = terms.proof() != null && phase() != Phase.STEADY ? successor.recall() : Recall.NONE;
    hasNews |= recall != before;
    ready.say(
        due.term().isAfter(terms.proven()) && isReadyFor(due, hasAsked, nowMillis)
            ? subjects().ready
            : null,
        nowMillis);
    SignedClosing closing = seals.closing();
    holding.say(
        closing != null && subjects().sealed.isSeated(self) && successor.holds(closing.closing())
            ? subjects().holding
            : null,
        nowMillis);
  }

  /** The seal that the seats' words make, if it is later than this node's. */
  @Nullable Seal findSeal(long nowMillis) {
    Terms.Due due = terms.due();
    if (isFirst(due)
        || !due.term().isAfter(terms.proven())
        || !due.term().isAfter(seals.stage().term())
        || !maySealFor(due.roster())) {
      return null;
    }
    List<Readiness> wide = wideOf(readyFor(due, nowMillis), subjects().ready, due.roster());
    return wide.isEmpty() ? null : new Seal(due.signed(), due.term().seatsMade(), wide);
  }

  /** The proof that the seats' words make. */
  @Nullable TermProof findProof(long nowMillis) {
    Terms.Due due = terms.due();
    Seal last = seals.last();
    SignedClosing closing = seals.closing();
    if (last != null && closing != null) {
      List<Readiness> wide = wideOf(holdingClosing(nowMillis), subjects().holding, last.roster());
      return wide.isEmpty()
          ? null
          : new TermProof(last.signed(), last.seatsMade(), wide, closing.closing());
    }
    List<Readiness> wide =
        isFirst(due) ? wideOf(readyFor(due, nowMillis), subjects().ready, due.roster()) : List.of();
    return wide.isEmpty() ? null : new TermProof(due.signed(), due.term().seatsMade(), wide);
  }

  /** Why the newest roster is not in force, in sentences for an operator, or null if it is. */
  @Nullable String waitsFor(long nowMillis) {
    String inForce =
        terms.proof() == null
            ? "This node knows of no roster that is in force."
            : "Version %d is in force, with %d seats."
                .formatted(terms.inForce().version(), terms.inForce().seatCount());
    return switch (phase()) {
      case STEADY -> null;
      case DUE -> {
        Terms.Due due = terms.due();
        yield "Roster version %d waits until %d of its %d seats are ready, and %d are. %s%s"
            .formatted(
                due.term().version(),
                Quorums.wide(due.roster()),
                due.roster().seatCount(),
                readyFor(due, nowMillis).size(),
                inForce,
                lackOfClosers(due.roster(), nowMillis));
      }
      case SEALED ->
          "Roster version %d waits until the seats have signed what they confirmed. %s%s"
              .formatted(
                  seals.stage().term().version(),
                  inForce,
                  lackOfClosers(subjects().sealed, nowMillis));
      case CLOSED ->
          "Roster version %d is handed over, and waits until %d of its %d seats run with their keys of that version; %d do."
              .formatted(
                  seals.stage().term().version(),
                  Quorums.wide(subjects().sealed),
                  subjects().sealed.seatCount(),
                  holdingClosing(nowMillis).size());
    };
  }

  private String lackOfClosers(Roster next, long nowMillis) {
    Closers closers = closersFor(next);
    List<Reporter> absent =
        closers.areOldSeats()
            ? unableToClose(nowMillis)
            : closers.roster().seats().stream()
                .filter(
                    it -> !words.says(it.number(), nowMillis - Timing.PROMISE_MILLIS, _ -> true))
                .toList();
    if (terms.proof() == null || closers.roster().seatCount() - absent.size() >= closers.needed()) {
      return "";
    }
    return " The handover takes %d seats of version %d, and %d are away or may have lost files, such as %s. Start, reach or recover those; if they are gone for good, retire them and see `repmesh roster force --help`."
        .formatted(
            closers.needed(),
            closers.roster().version(),
            absent.size(),
            String.join(", ", absent.stream().limit(5).map(Reporter::name).toList()));
  }

  private boolean isFirst(Terms.Due due) {
    return terms.proof() == null && due.term().version() == 1;
  }

  private boolean isReadyFor(Terms.Due due, boolean hasAsked, long nowMillis) {
    if (!Seal.speaksIn(self, due.roster(), terms.inForce())) {
      return false;
    }
    if (isForced(due.roster())) {
      return hasAsked;
    }
    return terms.proof() == null
        ? isFirst(due) || mayFound
        : mayMoveOnTo(due.term(), nowMillis)
            && unableToClose(nowMillis).isEmpty()
            && successor.isReadyFor(due.roster());
  }

  /**
   * To pass a sealed term over takes W of its keys beside W old ones, and a machine runs only one.
   * Once the closing is signed, the old ones may be stopped at any moment.
   */
  private boolean mayMoveOnTo(Term later, long nowMillis) {
    Seal last = seals.last();
    if (last == null || !later.isAfter(last.term())) {
      return true;
    }
    Roster sealed = subjects().sealed;
    long sinceMillis = nowMillis - Membership.WORD_MILLIS;
    return phase() == Phase.SEALED
        && sealed.seats().stream()
                .filter(it -> words.says(it.number(), sinceMillis, _ -> true))
                .count()
            >= Quorums.wide(sealed);
  }

  /**
   * The old seats for which a closing would wait, or none if there are enough. A sealed mesh
   * acknowledges nothing, so no seat is ready before then.
   */
  private List<Reporter> unableToClose(long nowMillis) {
    Roster old = terms.inForce();
    Function<Recall, List<Reporter>> under =
        least ->
            old.seats().stream()
                .filter(it ->
                    !words.says(
                        it.number(),
                        nowMillis - 2 * Timing.SPREAD_MILLIS,
                        said -> said.recall().compareTo(least) >= 0))
                .toList();
    int spare = old.seatCount() - Quorums.wide(old);
    List<Reporter> unsure = under.apply(Recall.ALL);
    return unsure.size() <= spare || under.apply(Recall.ALL_BUT_OWN_LOG).size() < spare
        ? List.of()
        : unsure;
  }

  /** New keys that reach only each other must not found the mesh again, without its history. */
  private boolean hearsFounders(long nowMillis) {
    List<Reporter> founders =
        terms.due().roster().rows().stream()
            .filter(row -> row.isFounder() && row.seat() == row.number())
            .toList();
    long sinceMillis = nowMillis - Timing.PROMISE_MILLIS;
    return founders.stream()
            .filter(it -> words.says(it.number(), sinceMillis, said -> !hasProof(said)))
            .count()
        >= (successor.hasForgotten() ? founders.size() : Quorums.wide(founders.size()));
  }

  private static boolean hasProof(MembershipSection said) {
    return said.inForce().isAfter(Term.NONE);
  }

  private boolean isGivenUp(Seal passed, Seal last, Roster directory, long nowMillis) {
    Roster roster = passed.roster();
    List<Reporter> known = directory.rows();
    return roster.seats().stream()
            .filter(
                it -> it.number() < known.size() && known.get(it.number()).key().equals(it.key()))
            .filter(it ->
                words.says(
                    it.number(),
                    nowMillis - Membership.WORD_MILLIS,
                    said ->
                        said.sealed().term().equals(last.term())
                            && passed.term().isAfter(said.inForce())))
            .count()
        >= Quorums.wide(roster);
  }

  /** One word for each seat. */
  private List<Readiness> readyFor(Terms.Due due, long nowMillis) {
    var seats = new BitSet();
    return words
        .recent(nowMillis, it -> it.due().equals(due.term()) ? it.readiness() : null)
        .stream()
        .filter(word -> Seal.speaksIn(word.seat(), due.roster(), terms.inForce()))
        .<Readiness>mapMulti((word, first) -> {
          int seat = due.roster().rows().get(word.seat()).seat();
          if (!seats.get(seat)) {
            seats.set(seat);
            first.accept(word);
          }
        })
        .toList();
  }

  private List<Readiness> holdingClosing(long nowMillis) {
    Roster sealed = subjects().sealed;
    return words
        .recent(nowMillis, it -> it.sealed().equals(seals.stage()) ? it.holding() : null)
        .stream()
        .filter(word -> sealed.isSeated(word.seat()))
        .toList();
  }

  /** W of the words, or none. A roster can wait for days, so none is checked until there are W. */
  private List<Readiness> wideOf(List<Readiness> said, Hash subject, Roster roster) {
    int needed = Quorums.wide(roster);
    List<Readiness> signed =
        said.size() < needed
            ? List.of()
            : said.stream()
                .filter(it -> words.isSigned(it, subject, roster))
                .limit(needed)
                .toList();
    return signed.size() == needed ? signed : List.of();
  }

  @SuppressWarnings("ReferenceEquality")
  private Subjects subjects() {
    Terms.Due due = terms.due();
    Seal last = seals.last();
    SignedClosing closing = seals.closing();
    if (subjects == null
        || subjects.due != due
        || subjects.closing != closing
        || subjects.seal != last) {
      Roster signed = due.signed().roster();
      int seatsMade = due.term().seatsMade();
      subjects =
          new Subjects(
              due,
              last,
              closing,
              isFirst(due)
                  ? TermProof.subject(signed, seatsMade, null)
                  : Seal.subject(signed, seatsMade),
              last == null || closing == null
                  ? Hash.NONE
                  : TermProof.subject(last.signed().roster(), last.seatsMade(), closing.closing()),
              last == null ? due.roster() : last.roster());
      words.checkAgain();
    }
    return subjects;
  }
}
