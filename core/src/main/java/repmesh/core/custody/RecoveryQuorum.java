package repmesh.core.custody;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Says whether the seats that have not answered an author could be hiding a page of its log. A disk
 * that looks sound excuses no answer, since an old copy can look just like that. One that is known
 * to be behind needs more of them.
 */
final class RecoveryQuorum {
  private static final int MOST_NAMES = 10;

  /** How long an author may go on writing without the newest roster while its pages are heard. */
  private static final long ROSTER_LAG_MILLIS = 60_000;

  /** Each is more work for every tick, and another group of seats to depend on. */
  private static final int MOST_EARLIER_ROSTERS = 8;

  private RecoveryQuorum() {}

  /** Which of those who have answered may be hiding a page. */
  enum Doubt {
    NONE,
    /** As many as may lie. */
    LIARS,
    /** The same, and more of the witnesses: the author's disk is known to have lost pages. */
    LIARS_AND_OWN_DISK;

    static Doubt ofLiars(boolean diskIsBehind) {
      return diskIsBehind ? LIARS_AND_OWN_DISK : LIARS;
    }

    /** By how many the answers may fall short of those that allow for liars. */
    int spared(int seats) {
      return this == NONE ? Roster.liarsAmong(seats) : 0;
    }
  }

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
   * Whether so many of the author's sample hold a draft that some are among any who can {@link
   * #speakForAll speak for all}.
   */
  static boolean wouldFind(Sample sample, IntPredicate holds) {
    return sample.isEverySeat()
        || 4 * sample.seats().intStream().filter(holds).count() >= sample.size();
  }

  /**
   * Whether the sample's answers stand for the count of all seats. They do if this is the only
   * roster under which the author may have sealed, since the same key then drew the same sample,
   * and left its copies there. The share is so large that a cut which would stop the count gets
   * past it less than once in a million times.
   */
  static boolean speakForAll(
      Sample sample, Roster roster, SealingRoster since, IntPredicate counts) {
    return !sample.isEverySeat()
        && since.equals(SealingRoster.of(roster))
        && 9 * sample.seats().intStream().filter(counts).count() >= 8L * sample.size();
  }

  /**
   * Null if enough have answered.
   *
   * @param bySample whether the sample {@link #speakForAll speaks for all}
   * @param lastStampMillis of the last page that has been found
   * @param counts whether a seat has answered, and names no roster newer than this one
   * @param answered whether it has answered at all
   */
  static @Nullable Shortfall shortfall(
      Directory directory,
      Reporter author,
      SealingRoster since,
      long lastStampMillis,
      Doubt doubt,
      boolean bySample,
      IntPredicate counts,
      IntPredicate answered) {
    Roster roster = directory.roster();
    List<Reporter> others =
        roster.seats().stream().filter(seat -> seat.number() != author.number()).toList();
    List<Reporter> silent = others.stream().filter(seat -> !counts.test(seat.number())).toList();
    int needed = answersNeeded(roster.seatCount()) - doubt.spared(roster.seatCount());
    if (!bySample && others.size() - silent.size() < needed) {
      return new Shortfall("the seats", silent);
    }
    Shortfall earlier = bySample ? null : ofEarlierRosters(roster, author, since, doubt, answered);
    if (earlier != null) {
      return earlier;
    }
    Shortfall witnesses = ofWitnesses(roster, directory.witnessGroups(), author, doubt, answered);
    long sinceMillis = Math.max(since.newestSeatMillis(), lastStampMillis - ROSTER_LAG_MILLIS);
    return witnesses == null
        ? ofEarlierWitnesses(directory, sinceMillis, author, doubt, answered)
        : witnesses;
  }

  /** A new seat moves the cells, and a hidden page is with those who were its witnesses then. */
  private static @Nullable Shortfall ofEarlierWitnesses(
      Directory directory, long sinceMillis, Reporter author, Doubt doubt, IntPredicate answered) {
    Roster roster = directory.roster();
    long[] changes =
        roster.seats().stream()
            .mapToLong(Reporter::countsFromMillis)
            .filter(millis -> millis > sinceMillis)
            .sorted()
            .distinct()
            .limit(MOST_EARLIER_ROSTERS)
            .toArray();
    for (long millis : changes) {
      Roster then = roster.at(millis - 1);
      var cells = new Cells(then, directory.profile());
      Reporter authorThen = author.isGuest() ? author : then.rows().get(author.number());
      Shortfall shortfall = ofWitnesses(then, cells, authorThen, doubt, answered);
      if (shortfall != null) {
        return new Shortfall("its log's witnesses in an earlier roster", shortfall.silent());
      }
    }
    return null;
  }

  /**
   * The count must be met in every roster under which the author may have sealed, since a majority
   * of five seats is lost among thirty. A retired key cannot answer, so the seats that are left
   * make up for it, as far as silent liars could not then stop the author.
   */
  private static @Nullable Shortfall ofEarlierRosters(
      Roster roster, Reporter author, SealingRoster since, Doubt doubt, IntPredicate answered) {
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
              answersNeeded(seats + Math.min(retired, retiredSince)) - doubt.spared(seats),
              others - Roster.liarsAmong(seats));
      if (joined.getKey() >= since.newestSeatMillis() && others - silent.size() < needed) {
        return new Shortfall("the seats of an earlier roster", silent);
      }
    }
    return null;
  }

  /**
   * Above 16 seats the witnesses are a small minority that can seal a page by itself. So the silent
   * ones must be too few for that even with liars among the others, wherever those weigh most.
   */
  private static @Nullable Shortfall ofWitnesses(
      Roster roster, Cells cells, Reporter author, Doubt doubt, IntPredicate answered) {
    IntUnaryOperator witnessOf = cell -> cells.witness(cell, author.number());
    List<Reporter> silent =
        IntStream.range(0, cells.count())
            .map(witnessOf)
            .filter(witness -> witness != author.number() && !answered.test(witness))
            .mapToObj(roster.rows()::get)
            .toList();
    Set<Integer> liars =
        IntStream.range(0, cells.count())
            .filter(cell -> !(author.isSeated() && cell == cells.cellOf(author)))
            .filter(cell -> answered.test(witnessOf.applyAsInt(cell)))
            .boxed()
            .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
            .limit(liarsAllowedFor(roster, cells.count(), silent.size(), doubt))
            .map(witnessOf::applyAsInt)
            .collect(Collectors.toSet());
    return cells.areMostWitnesses(author, answered.negate().or(liars::contains))
        ? new Shortfall("its log's witnesses", silent)
        : null;
  }

  /**
   * Each liar allowed for is one witness fewer that may be down. A fifth of the witnesses would
   * hold up too many plain restarts, so that is for a disk which is known to have lost pages. And
   * even that one must get past a quarter who are dead, or who lie by saying nothing.
   */
  private static int liarsAllowedFor(Roster roster, int witnesses, int silent, Doubt doubt) {
    if (doubt == Doubt.NONE) {
      return 0;
    }
    boolean diskIsBehind = doubt == Doubt.LIARS_AND_OWN_DISK;
    int wanted = diskIsBehind && 4 * silent > witnesses ? Roster.liarsAmong(witnesses) : 1;
    return Math.min(wanted, roster.liarsAtMost());
  }
}
