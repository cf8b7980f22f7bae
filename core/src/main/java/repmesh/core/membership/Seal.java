package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * Shows that W seats were ready for a term, so that no seat is to act under an earlier one. Whoever
 * has it can show it, so liars cannot have some seats seal and the others go on.
 */
public record Seal(SignedRoster signed, int seatsMade, List<Readiness> ready) {
  Term term() {
    return new Term(seatsMade, signed.roster().version());
  }

  public Roster roster() {
    return term().applyTo(signed.roster());
  }

  /** About when the seats were ready. */
  public long stampMillis() {
    return ready.stream().mapToLong(Readiness::stampMillis).max().orElse(0);
  }

  Hash subject() {
    return subject(signed.roster(), seatsMade);
  }

  /** What a seat signs to say that it is ready. */
  static Hash subject(Roster signed, int seatsMade) {
    return Readiness.subject("ready", Readiness.subject(signed, seatsMade), _ -> {});
  }

  /** A machine runs one key at a time, so a key that is to be replaced speaks for its seat. */
  static boolean speaksIn(int key, Roster next, Roster inForce) {
    return next.isSeated(key)
        || (inForce.isSeated(key)
            && key < next.rows().size()
            && next.seats().stream().anyMatch(it -> it.seat() == next.rows().get(key).seat()));
  }

  private static BitSet seatsOf(List<Readiness> words, Roster next) {
    var seats = new BitSet();
    words.forEach(word -> seats.set(next.rows().get(word.seat()).seat()));
    return seats;
  }

  /** Its roster's signatures are not checked here. */
  boolean holds(Signatures signatures, Roster inForce) {
    Roster next = roster();
    Hash subject = subject();
    return seatsMade <= signed.roster().seatsMadeBy(Long.MAX_VALUE)
        && Readiness.areOfOneTime(ready)
        && ready.stream().allMatch(word -> speaksIn(word.seat(), next, inForce))
        && seatsOf(ready, next).cardinality() == ready.size()
        && ready.size() >= Quorums.wide(next)
        && ready.stream().allMatch(word -> word.isSigned(signatures, subject, next));
  }

  static Seal read(ByteReader in) {
    return new Seal(
        SignedRoster.read(in),
        in.upTo(Reporter.FIRST_GUEST),
        in.list(Reporter.FIRST_GUEST, Readiness::read));
  }

  void write(ByteWriter out) {
    signed.write(out);
    out.number(seatsMade);
    out.list(ready, Readiness::write);
  }
}
