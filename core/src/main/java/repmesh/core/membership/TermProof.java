package repmesh.core.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * Shows that W seats of a term hold a closing that the term before has signed. So a node that has
 * missed several changes needs only the last proof.
 *
 * @param closing none for a mesh's first roster, and for a term that began before rosters were
 *     closed
 */
public record TermProof(
    SignedRoster signed, int seatsMade, List<Readiness> ready, @Nullable Closing closing) {
  /** One with no closing. */
  public TermProof(SignedRoster signed, int seatsMade, List<Readiness> ready) {
    this(signed, seatsMade, ready, null);
  }

  Term term() {
    return new Term(seatsMade, signed.roster().version());
  }

  Roster roster() {
    return term().applyTo(signed.roster());
  }

  static Hash subject(Roster signed, int seatsMade, @Nullable Closing closing) {
    Hash term = Readiness.subject(signed, seatsMade);
    return closing == null ? term : Readiness.subject("begin", term, closing::write);
  }

  /** Throws {@code RefusedException} unless it holds. */
  void check(Signatures signatures) {
    RefusedException.unless(
        signed.roster().meshId().equals(signatures.mesh()), "the roster is of another mesh");
    signed.check(signatures.verifier());
    Roster roster = roster();
    Hash subject = subject(signed.roster(), seatsMade, closing);
    RefusedException.unless(
        seatsMade <= signed.roster().seatsMadeBy(Long.MAX_VALUE)
            && ready.size() == Quorums.wide(roster)
            && ready.stream().mapToInt(Readiness::seat).distinct().count() == ready.size()
            && Readiness.areOfOneTime(ready)
            && ready.stream().allMatch(word -> word.holds(signatures, subject, roster)),
        "too few seats were ready for the roster");
  }

  /** The term had not begun by then, by the word of an honest seat. */
  long stampMillis() {
    long[] stamps = ready.stream().mapToLong(Readiness::stampMillis).sorted().toArray();
    return stamps[stamps.length - 1 - roster().liarsAtMost()];
  }

  /** Where it stands among all proofs. */
  Stage stage() {
    return new Stage(term(), closing == null ? 0 : closing.turnMillis());
  }

  /** Without the closing, which follows it apart. */
  static TermProof read(ByteReader in) {
    return new TermProof(
        SignedRoster.read(in),
        in.upTo(Reporter.FIRST_GUEST),
        in.list(Reporter.FIRST_GUEST, Readiness::read));
  }

  TermProof with(@Nullable Closing itsClosing) {
    return new TermProof(signed, seatsMade, ready, itsClosing);
  }

  /** Without the closing. */
  public void write(ByteWriter out) {
    signed.write(out);
    out.number(seatsMade);
    out.list(ready, Readiness::write);
  }
}
