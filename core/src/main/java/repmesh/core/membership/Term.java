package repmesh.core.membership;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Names a roster as it counts at some date. The seats come first in the order, or a few captured
 * founders could put the newest roster in force as of the day on which only they counted.
 *
 * @param seatsMade how many seats have begun to count, retired ones too
 */
record Term(int seatsMade, long version) {
  static final Term NONE = new Term(0, 0);

  boolean isAfter(Term other) {
    return seatsMade != other.seatsMade ? seatsMade > other.seatsMade : version > other.version;
  }

  /** This term, or if it is none, the due one if that is of a mesh's first roster. */
  Term orFounding(Term due) {
    return equals(NONE) && due.version == 1 ? due : this;
  }

  /** Grows with each later term. */
  long rank() {
    return ((long) seatsMade << Integer.SIZE) + Math.min(version, Integer.MAX_VALUE);
  }

  /** That roster, with all seats waiting that are dated after those of this term. */
  Roster applyTo(Roster signed) {
    return signed.at(dateMillisIn(signed));
  }

  /** The date of its newest seat. */
  long dateMillisIn(Roster signed) {
    return signed.rows().stream()
        .filter(row -> row.seat() == row.number())
        .mapToLong(Reporter::countsFromMillis)
        .sorted()
        .limit(seatsMade)
        .max()
        .orElse(0);
  }

  static Term read(ByteReader in) {
    return new Term(in.upTo(Reporter.FIRST_GUEST), in.number());
  }

  void write(ByteWriter out) {
    out.number(seatsMade);
    out.number(version);
  }
}
