package repmesh.core.membership;

import java.util.BitSet;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Roster;

/**
 * The seats of an earlier term. A majority of them may have acknowledged pages that no majority of
 * the present seats has marked.
 *
 * @param endedBy the {@linkplain Membership#term term} that replaced it
 * @param seats never changed
 * @param closed the keys that had been retired before it, and so wrote nothing in it. Never changed
 * @param isGuessed whether it stands for all the terms that this node has no record of
 */
public record PastTerm(long endedBy, BitSet seats, BitSet closed, boolean isGuessed) {
  static PastTerm of(Roster outgoing, Term next) {
    var seats = new BitSet();
    outgoing.seats().forEach(seat -> seats.set(seat.number()));
    var closed = new BitSet();
    outgoing.rows().forEach(row -> closed.set(row.number(), row.retired()));
    return new PastTerm(next.rank(), seats, closed, false);
  }

  /**
   * For a node that knows of no earlier term: any key that is retired may have had a seat in it.
   */
  static PastTerm before(TermProof first) {
    PastTerm past = of(first.roster(), first.term());
    past.seats.or(past.closed);
    return new PastTerm(past.endedBy, past.seats, new BitSet(), true);
  }

  static PastTerm read(ByteReader in) {
    return new PastTerm(
        in.number(), BitSet.valueOf(in.bytes()), BitSet.valueOf(in.bytes()), in.flag());
  }

  void write(ByteWriter out) {
    out.number(endedBy);
    out.bytes(seats.toByteArray());
    out.bytes(closed.toByteArray());
    out.flag(isGuessed);
  }
}
