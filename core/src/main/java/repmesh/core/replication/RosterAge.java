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

  /** That roster, less the seats that were added after the reporter's key. */
  static RosterAge asOfKey(Roster roster, int reporter) {
    RosterAge now = of(roster);
    long newestMillis =
        roster.rows().stream()
            .limit(reporter + 1L)
            .mapToLong(Reporter::countsFromMillis)
            .max()
            .orElse(0);
    return new RosterAge(Math.min(newestMillis, now.newestSeatMillis), now.retiredKeys, now.rows);
  }

  RosterAge withRetired(int keys) {
    return new RosterAge(newestSeatMillis, Math.max(retiredKeys, keys), rows);
  }

  RosterAge notBefore(RosterAge other) {
    return new RosterAge(Math.max(newestSeatMillis, other.newestSeatMillis), retiredKeys, rows);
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
