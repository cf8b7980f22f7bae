package repmesh.mesh.replication;

import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Enough to find a roster again among the rows of any later one. */
record RosterAge(long newestSeatMillis, int retiredKeys) {
  static RosterAge of(Roster roster) {
    return new RosterAge(
        roster.seats().stream().mapToLong(Reporter::countsFromMillis).max().orElse(0),
        (int) roster.rows().stream().filter(Reporter::retired).count());
  }

  /** The oldest under which the reporter can have written. */
  static RosterAge before(Reporter author) {
    return new RosterAge(Math.max(0, author.countsFromMillis() - 1), 0);
  }
}
