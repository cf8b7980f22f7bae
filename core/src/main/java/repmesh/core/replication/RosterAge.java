package repmesh.core.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Enough to find a roster again among the rows of any later one. */
record RosterAge(long newestSeatMillis, int retiredKeys, int rows) {
  static RosterAge of(Roster roster) {
    return new RosterAge(
        roster.seats().stream().mapToLong(Reporter::countsFromMillis).max().orElse(0),
        (int) roster.rows().stream().filter(Reporter::retired).count(),
        roster.rows().size());
  }

  /** The oldest under which the reporter can have written. */
  static RosterAge before(Reporter author) {
    return new RosterAge(Math.max(0, author.countsFromMillis() - 1), 0, author.number() + 1);
  }

  /** Whether the seat had another key then, whose receipts the present one knows nothing of. */
  boolean precedesKeyOf(Reporter seat) {
    return seat.number() >= rows && seat.number() != seat.seat();
  }

  static RosterAge read(ByteReader in) {
    return new RosterAge(in.number(), in.integer(), in.integer());
  }

  void write(ByteWriter out) {
    out.number(newestSeatMillis);
    out.number(retiredKeys);
    out.number(rows);
  }
}
