package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Says whether the seats that have not answered an author could be hiding a stored page of it. */
final class RecoveryQuorum {
  private static final int MOST_NAMES = 10;

  private RecoveryQuorum() {}

  /**
   * For whom the author waits, in words for an operator, or null. The count must be met in every
   * roster under which it may have written, since three of five seats are lost among thirty.
   *
   * @param order every seat
   * @param needed how many must answer, of so many seats
   */
  static @Nullable String shortfall(
      Roster roster,
      int author,
      RosterAge since,
      IntList order,
      IntUnaryOperator needed,
      IntPredicate answered) {
    var retiredByJoining = new TreeMap<Long, Integer>();
    for (Reporter row : roster.rows()) {
      long millis = Math.max(row.countsFromMillis(), since.newestSeatMillis());
      retiredByJoining.merge(millis, row.retired() ? 1 : 0, Integer::sum);
    }
    RosterAge now = RosterAge.of(roster);
    int liars = Roster.liarsAmong(order.size());
    int retired = now.retiredKeys();
    int retiredSince = Math.max(0, retired - since.retiredKeys());
    for (Map.Entry<Long, Integer> joining : retiredByJoining.descendingMap().entrySet()) {
      List<Reporter> listed =
          order
              .intStream()
              .mapToObj(roster.rows()::get)
              .filter(seat -> seat.countsFromMillis() <= joining.getKey())
              .toList();
      List<Reporter> missing =
          missing(listed, Math.min(retired, retiredSince), liars, author, needed, answered);
      if (!missing.isEmpty()) {
        return "it may have been put back to an earlier state, and too few of the seats%s have said where its log ends; it waits for %s. Start those, or see `repmesh recover --help` and `repmesh policy vouch --help`"
            .formatted(
                joining.getKey() < now.newestSeatMillis() ? " of an earlier roster" : "",
                names(missing));
      }
      retired -= joining.getValue();
    }
    return null;
  }

  static String names(List<Reporter> seats) {
    String first = String.join(", ", seats.stream().limit(MOST_NAMES).map(Reporter::name).toList());
    return seats.size() > MOST_NAMES
        ? first + " and " + (seats.size() - MOST_NAMES) + " more"
        : first;
  }

  /** A retired key cannot answer, so the rest make up for it, as far as liars cannot stop that. */
  private static List<Reporter> missing(
      List<Reporter> listed,
      int retired,
      int liars,
      int author,
      IntUnaryOperator needed,
      IntPredicate answered) {
    List<Reporter> others = listed.stream().filter(seat -> seat.number() != author).toList();
    List<Reporter> silent =
        others.stream()
            .filter(seat -> !answered.test(seat.number()))
            .sorted(Comparator.comparingInt(Reporter::number))
            .toList();
    int seats = listed.size() + (silent.size() > liars ? retired : 0);
    return others.size() - silent.size() < needed.applyAsInt(seats) ? silent : List.of();
  }
}
