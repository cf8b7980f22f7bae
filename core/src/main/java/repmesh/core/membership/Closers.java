package repmesh.core.membership;

import repmesh.core.roster.Roster;

/**
 * Whose signatures close a term.
 *
 * @param areOldSeats if not, they are the next term's own, and what only others had is lost
 */
public record Closers(Roster roster, int needed, boolean areOldSeats) {
  static Closers ofOldSeats(Roster inForce) {
    return new Closers(inForce, Quorums.wide(inForce), true);
  }

  /** No term has run, so there is nothing to lose. */
  static Closers ofFounders(Roster first) {
    return new Closers(first, Quorums.wide(first), false);
  }

  /** As many as can be asked for, since any one of them may have the last copy of something. */
  static Closers ofSurvivors(Roster forced) {
    return new Closers(forced, forced.seatCount() - forced.liarsAtMost(), false);
  }
}
