package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import repmesh.core.log.Allowance;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * New seats can be most of a mesh and hold nothing yet, so their word that a log goes no further
 * says nothing of what was sealed before they came.
 */
final class EarlierRosters {
  private EarlierRosters() {}

  /**
   * Whether the silent seats of some earlier roster, with its liars and one lost disk, could be all
   * who hold a page that the author sealed after {@code stampMillis}.
   */
  static boolean mayHidePages(
      Roster roster, Reporter author, long stampMillis, IntPredicate answered) {
    var seatsByJoining = new TreeMap<Long, List<Reporter>>();
    for (Reporter seat : roster.seats()) {
      seatsByJoining.computeIfAbsent(seat.countsFromMillis(), _ -> new ArrayList<>()).add(seat);
    }
    long knownMillis =
        Math.max(
            stampMillis - Allowance.ROSTER_GRACE_MILLIS,
            SealingRoster.earliestFor(author, roster).newestSeatMillis());
    int seats = 0;
    long silent = 0;
    for (var joined : seatsByJoining.entrySet()) {
      int holders = Math.max(seats / 2 + 1, Math.min(seats, Round.COPIES));
      if (joined.getKey() > knownMillis
          && silent > 0
          && silent + Roster.liarsAmong(seats) + 1 >= holders) {
        return true;
      }
      seats += joined.getValue().size();
      silent += joined.getValue().stream().filter(seat -> !answered.test(seat.number())).count();
    }
    return false;
  }
}
