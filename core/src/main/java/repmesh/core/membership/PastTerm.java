package repmesh.core.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  /**
   * The terms that a guess stands for, by the record of the seat's former key: the one that it went
   * by, and those from which it had yet to take over. None if that record is of other rosters.
   */
  public static List<PastTerm> ofFormerKey(byte[] record, Roster newest) {
    var in = new ByteReader(record);
    TermProof last = TermProof.read(in);
    if (!Terms.leadsTo(last, newest) || in.remaining() == 0) {
      return List.of();
    }
    in.number();
    if (in.remaining() == 0) {
      return List.of();
    }
    var terms = new ArrayList<>(in.list(in.remaining(), PastTerm::read));
    terms.add(of(last.roster(), last.term()));
    return terms;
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
