package repmesh.core.membership;

import java.util.List;
import java.util.function.Predicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * Shows that W seats of a term were ready for it at one time. Whoever has it can show it, so liars
 * who tell only one node that they are ready cannot keep the nodes apart.
 */
public record TermProof(SignedRoster signed, int seatsMade, List<Readiness> ready) {
  /** All the stamps are this close together. */
  static final long WINDOW_MILLIS = Timing.PROMISE_MILLIS;

  Term term() {
    return new Term(seatsMade, signed.roster().version());
  }

  Roster roster() {
    return term().applyTo(signed.roster());
  }

  /** Throws {@code RefusedException} unless it holds. */
  void check(Signatures signatures) {
    RefusedException.unless(
        signed.roster().meshId().equals(signatures.mesh()), "the roster is of another mesh");
    signed.check(signatures.verifier());
    Roster roster = roster();
    Hash subject = Readiness.subject(signed.roster(), seatsMade);
    var stamps = ready.stream().mapToLong(Readiness::stampMillis).summaryStatistics();
    RefusedException.unless(
        seatsMade <= signed.roster().seatsMadeBy(Long.MAX_VALUE)
            && ready.size() == Quorums.wide(roster)
            && ready.stream().mapToInt(Readiness::seat).distinct().count() == ready.size()
            && stamps.getMax() - stamps.getMin() <= WINDOW_MILLIS
            && ready.stream().allMatch(word -> word.holds(signatures, subject, roster)),
        "too few seats were ready for the roster");
  }

  /** The term had not begun by then, by the word of an honest seat. */
  long stampMillis() {
    long[] stamps = ready.stream().mapToLong(Readiness::stampMillis).sorted().toArray();
    return stamps[stamps.length - 1 - roster().liarsAtMost()];
  }

  /** Tells of an earlier term whether no other can have come between it and this one. */
  Predicate<Term> directlyFollows() {
    Roster roster = signed.roster();
    long baseVersion = Lineage.baseVersionOf(roster);
    var dateBefore =
        new Term(roster.seatsMadeBy(term().dateMillisIn(roster) - 1), roster.version());
    return it ->
        it.equals(dateBefore) || (it.seatsMade() == seatsMade && it.version() >= baseVersion);
  }

  static TermProof read(ByteReader in) {
    return new TermProof(
        SignedRoster.read(in),
        in.upTo(Reporter.FIRST_GUEST),
        in.list(Reporter.FIRST_GUEST, Readiness::read));
  }

  public void write(ByteWriter out) {
    signed.write(out);
    out.number(seatsMade);
    out.list(ready, Readiness::write);
  }
}
