package repmesh.mesh.replication;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.mesh.membership.Quorums;

/** Says whether the seats that have not answered an author could be hiding a stored page of it. */
final class RecoveryQuorum {
  private static final int MOST_NAMES = 10;

  /** The witnesses of so many earlier rosters are waited for. Each is more work for every tick. */
  private static final int MOST_EARLIER_CELLS = 8;

  private RecoveryQuorum() {}

  /** So many of the others include more holders of each stored page than there can be liars. */
  static int answersNeeded(int seats) {
    return seats - (seats / 2 + 1) + Roster.liarsAmong(seats) + 1;
  }

  /**
   * For whom the author waits, in words for an operator, or null. The count must be met in every
   * roster under which it may have written, since a majority of five seats is lost among thirty.
   */
  static @Nullable String shortfall(
      Directory directory, Roster roster, Reporter author, RosterAge since, IntPredicate answered) {
    List<Reporter> silent = silent(roster.seats(), author, answered);
    if (others(roster, author) - silent.size() < answersNeeded(roster.seatCount())) {
      return describe("the seats", silent);
    }
    List<Reporter> witnesses = missingWitnesses(roster, directory, author, answered);
    if (!witnesses.isEmpty()) {
      return describe("its log's witnesses", witnesses);
    }
    long[] joins =
        LongStream.concat(
                roster.seats().stream().mapToLong(Reporter::countsFromMillis),
                LongStream.of(RosterAge.of(roster).newestSeatMillis() + 1))
            .filter(millis -> millis > since.newestSeatMillis())
            .sorted()
            .distinct()
            .toArray();
    int retiredSince = Math.max(0, RosterAge.of(roster).retiredKeys() - since.retiredKeys());
    for (int i = 0; i < joins.length; i++) {
      long millis = joins[i];
      Roster then = roster.at(millis - 1);
      // A retired key cannot answer, so the rest make up for it, as far as liars cannot stop that.
      long retired =
          then.rows().stream().filter(it -> it.retired() && it.countsFromMillis() < millis).count();
      int needed =
          Math.min(
              answersNeeded(then.seatCount() + (int) Math.min(retired, retiredSince)),
              others(then, author) - then.liarsAtMost());
      silent = silent(then.seats(), author, answered);
      if (others(then, author) - silent.size() < needed) {
        return describe("the seats of an earlier roster", silent);
      }
      witnesses =
          i < MOST_EARLIER_CELLS ? missingWitnesses(then, directory, author, answered) : List.of();
      if (!witnesses.isEmpty()) {
        return describe("its log's witnesses in an earlier roster", witnesses);
      }
    }
    return null;
  }

  static String names(List<Reporter> seats) {
    String first = String.join(", ", seats.stream().limit(MOST_NAMES).map(Reporter::name).toList());
    return seats.size() > MOST_NAMES
        ? first + " and " + (seats.size() - MOST_NAMES) + " more"
        : first;
  }

  /**
   * The witnesses can be a small minority of the seats. So the silent ones must be too few to have
   * stored a page, even with a liar in the largest of the other cells.
   */
  private static List<Reporter> missingWitnesses(
      Roster roster, Directory directory, Reporter author, IntPredicate answered) {
    var cells = new Cells(roster, directory.profile());
    List<Reporter> witnesses =
        IntStream.range(0, cells.count())
            .mapToObj(cell -> roster.rows().get(cells.witness(cell, author.number())))
            .toList();
    boolean isSeated = others(roster, author) < roster.seatCount();
    int ownCell = isSeated ? cells.cellOf(author) : -1;
    int hiding = 0;
    int largestAnswer = 0;
    for (int cell = 0; cell < cells.count(); cell++) {
      int size = cells.members(cell).size();
      if (cell != ownCell && answered.test(witnesses.get(cell).number())) {
        largestAnswer = Math.max(largestAnswer, size);
      } else {
        hiding += size;
      }
    }
    return hiding + (roster.liarsAtMost() > 0 ? largestAnswer : 0) >= Quorums.majority(roster)
        ? silent(witnesses, author, answered)
        : List.of();
  }

  private static int others(Roster roster, Reporter author) {
    return silent(roster.seats(), author, _ -> false).size();
  }

  private static List<Reporter> silent(
      List<Reporter> seats, Reporter author, IntPredicate answered) {
    return seats.stream()
        .filter(seat -> seat.number() != author.number() && !answered.test(seat.number()))
        .toList();
  }

  private static String describe(String group, List<Reporter> silent) {
    return "it may have been put back to an earlier state, and too few of %s have said where its log ends; it waits for %s"
        .formatted(group, names(silent));
  }
}
