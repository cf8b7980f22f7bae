package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Says whether the seats that have not answered an author could be hiding a page of its log. It
 * never asks whether the author's disk looks sound: an old copy can look just like that, and so can
 * a lost disk after one more restart.
 */
final class RecoveryQuorum {
  private static final int MOST_NAMES = 10;

  private RecoveryQuorum() {}

  /** A group of seats of which too few have answered. */
  record Shortfall(String group, List<Reporter> silent) {
    /** For an operator. */
    String describe() {
      String names =
          silent.stream().limit(MOST_NAMES).map(Reporter::name).collect(Collectors.joining(", "));
      return "too few of %s have answered; it waits for %s%s"
          .formatted(
              group,
              names,
              silent.size() > MOST_NAMES ? " and " + (silent.size() - MOST_NAMES) + " more" : "");
    }
  }

  /**
   * Where every seat is a witness, more than half of them held each sealed page, and this many
   * answers from others include more of those than there can be liars.
   */
  static int answersNeeded(int seats) {
    return seats - (seats / 2 + 1) + Roster.liarsAmong(seats) + 1;
  }

  /**
   * Null if enough have answered.
   *
   * @param counts whether a seat has answered, and names no roster newer than this one
   * @param answered whether it has answered at all
   */
  static @Nullable Shortfall shortfall(
      Directory directory,
      Reporter author,
      SealingRoster since,
      IntPredicate counts,
      IntPredicate answered) {
    Roster roster = directory.roster();
    List<Reporter> others =
        roster.seats().stream().filter(seat -> seat.number() != author.number()).toList();
    List<Reporter> silent = others.stream().filter(seat -> !counts.test(seat.number())).toList();
    if (others.size() - silent.size() < answersNeeded(roster.seatCount())) {
      return new Shortfall("the seats", silent);
    }
    Shortfall earlier = ofEarlierRosters(roster, author, since, answered);
    return earlier == null ? ofWitnesses(directory, author, answered) : earlier;
  }

  /**
   * The count must be met in every roster under which the author may have sealed, since a majority
   * of five seats is lost among thirty. A retired key cannot answer, so the seats that are left
   * make up for it, as far as silent liars could not then stop the author.
   */
  private static @Nullable Shortfall ofEarlierRosters(
      Roster roster, Reporter author, SealingRoster since, IntPredicate answered) {
    var rowsByJoining = new TreeMap<Long, List<Reporter>>();
    for (Reporter row : roster.rows()) {
      rowsByJoining.computeIfAbsent(row.countsFromMillis(), _ -> new ArrayList<>()).add(row);
    }
    int retiredSince = Math.max(0, SealingRoster.of(roster).retiredKeys() - since.retiredKeys());
    var silent = new ArrayList<Reporter>();
    int seats = 0;
    int others = 0;
    int retired = 0;
    for (var joined : rowsByJoining.entrySet()) {
      for (Reporter row : joined.getValue()) {
        retired += row.retired() ? 1 : 0;
        seats += row.isSeated() ? 1 : 0;
        if (row.isSeated() && row.number() != author.number()) {
          others++;
          if (!answered.test(row.number())) {
            silent.add(row);
          }
        }
      }
      int needed =
          Math.min(
              answersNeeded(seats + Math.min(retired, retiredSince)),
              others - Roster.liarsAmong(seats));
      if (joined.getKey() >= since.newestSeatMillis() && others - silent.size() < needed) {
        return new Shortfall("the seats of an earlier roster", silent);
      }
    }
    return null;
  }

  /** Above 16 seats the witnesses are a small minority that can seal a page by itself. */
  private static @Nullable Shortfall ofWitnesses(
      Directory directory, Reporter author, IntPredicate answered) {
    Cells cells = directory.cells();
    if (!cells.areMostWitnesses(author, answered.negate())) {
      return null;
    }
    return new Shortfall(
        "its log's witnesses",
        IntStream.range(0, cells.count())
            .map(cell -> cells.witness(cell, author.number()))
            .filter(witness -> witness != author.number() && !answered.test(witness))
            .mapToObj(directory::get)
            .toList());
  }
}
