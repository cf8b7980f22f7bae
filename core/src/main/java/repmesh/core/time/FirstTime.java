package repmesh.core.time;

import static repmesh.core.time.TimeReadings.AGREEMENT_MILLIS;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * Finds the time for a node that starts. Seats that keep it outrank all clocks. A time that is
 * ahead ends blocks and cannot be taken back, so in a dispute between clocks the earlier one wins.
 */
final class FirstTime {
  /** Clocks that no time service has set can be this far apart, and still start a mesh. */
  static final long ROUGH_MILLIS = 60_000;

  /** How long after its start a node waits for seats that could overturn a majority. */
  private static final long LATECOMERS_MILLIS = Timing.PROMISE_MILLIS;

  /** Fewer clocks than a wide majority are believed that so much time has passed, and no more. */
  private static final long USUAL_OUTAGE_MILLIS = 20 * 60_000;

  private final long startedMillis;

  /** What this node's disk proves the time to have reached by its start, or NEVER. */
  private long savedMillis;

  private boolean needsMoreClocks;
  private long majoritySinceMillis = Long.MAX_VALUE;

  /** An offset within the range of the honest seats', and what it rests on. */
  record Step(Certainty certainty, long offset) {}

  FirstTime(long uptimeMillis, long savedMillis) {
    startedMillis = uptimeMillis;
    this.savedMillis = savedMillis;
  }

  /** Whether most seats have long answered, and their clocks are too few to be believed. */
  boolean needsMoreClocks(long uptimeMillis) {
    return needsMoreClocks && uptimeMillis - LATECOMERS_MILLIS >= majoritySinceMillis;
  }

  /** The disk has a certificate of that time. */
  void certified(long millis) {
    savedMillis = Math.max(savedMillis, millis);
  }

  long savedMillis() {
    return savedMillis;
  }

  /**
   * The latest time on an honest disk, or NEVER. This node may have stopped long before the rest.
   */
  long savedMillis(TimeReadings answers, LiarBound liars) {
    return liars.isExceededBy(answers)
        ? Math.max(savedMillis, liars.highest(answers, it -> it.echo().savedMillis()))
        : savedMillis;
  }

  /** Null while the readings of all seats allow no step. */
  @Nullable Step next(
      Certainty certainty,
      TimeReadings readings,
      Roster roster,
      long term,
      LiarBound liars,
      long uptimeMillis) {
    TimeReadings keepers = readings.keepersSince(term);
    if (liars.isExceededBy(keepers)) {
      // Among fewer than 2f + 1 keepers this may be a liar's, however far behind.
      long offset = liars.highest(keepers);
      if (liars.lowest(keepers, TimeReading::offset) <= offset + AGREEMENT_MILLIS) {
        if (!mayHaveSlept(keepers, liars, ROUGH_MILLIS)) {
          return new Step(Certainty.KEPT, offset);
        }
        OptionalLong clocks = byClocks(readings.ofClocks(), roster, liars, uptimeMillis);
        return clocks.isPresent()
            ? new Step(
                Certainty.KEPT, Math.clamp(clocks.getAsLong(), offset, offset + ROUGH_MILLIS))
            : null;
      }
    }
    if (certainty == Certainty.GUESSED) {
      OptionalLong offset = byClocks(readings, roster, liars, uptimeMillis);
      return offset.isPresent() ? new Step(Certainty.PROPOSED, offset.getAsLong()) : null;
    }
    return byProposals(readings.where(it -> it.echo().certainty() != Certainty.GUESSED), liars);
  }

  /**
   * Keepers who are too few to settle a doubt cannot tell a suspension from a step of all clocks.
   * The clocks are believed only as far as they may be wrong at any start of all.
   */
  static boolean mayHaveSlept(TimeReadings keepers, LiarBound liars, long mostMillis) {
    TimeReadings sure =
        keepers.where(it ->
            it.echo().certainty() == Certainty.KEPT
                || it.echo().wallMillis() - it.echo().timeMillis() <= AGREEMENT_MILLIS
                || it.echo().wallMillis() - it.echo().timeMillis() > mostMillis);
    return !keepers.areMost() && !liars.isExceededBy(sure);
  }

  /**
   * Liars can have each node propose another time. This is approximate agreement: whatever they
   * say, each round about halves the range of the honest proposals.
   */
  private static @Nullable Step byProposals(TimeReadings proposals, LiarBound liars) {
    if (!proposals.areMost() || !liars.isExceededBy(proposals)) {
      return null;
    }
    long highest = liars.highest(proposals);
    long spread = highest - liars.lowest(proposals, TimeReading::latestOffset);
    return spread <= AGREEMENT_MILLIS
        ? new Step(Certainty.KEPT, highest)
        : new Step(Certainty.PROPOSED, highest - spread / 2);
  }

  private OptionalLong byClocks(
      TimeReadings answers, Roster roster, LiarBound liars, long uptimeMillis) {
    if (!answers.areMost() || !liars.isExceededBy(answers)) {
      majoritySinceMillis = Long.MAX_VALUE;
      return OptionalLong.empty();
    }
    majoritySinceMillis = Math.min(majoritySinceMillis, uptimeMillis);
    TimeReadings readings = byTheDisks(answers, liars);
    // What W have reached, most honest seats have. But the lowest few may be the liars'.
    long offset =
        Math.min(
            liars.highest(readings),
            readings.reachedBy(Math.min(Quorums.wide(roster), readings.count() - liars.seats())));
    long waitMillis = waitMillis(readings, roster, offset);
    needsMoreClocks =
        waitMillis > 0
            && (isTheFewsTime(readings, roster, offset) || isALeap(answers, liars, offset));
    return haveReached(readings, readings.majority(), offset)
            && !needsMoreClocks
            && uptimeMillis - majoritySinceMillis >= waitMillis
        ? OptionalLong.of(offset)
        : OptionalLong.empty();
  }

  /**
   * No time is before what an honest seat's disk proves. A clock that its own disk refutes has no
   * say, so its seat goes along with the others' clocks.
   */
  private static TimeReadings byTheDisks(TimeReadings answers, LiarBound liars) {
    TimeReadings readings = answers;
    // If most are a little behind their disks, it is the mesh's time that was ahead.
    boolean areMostSound =
        2 * answers.where(it -> it.slowMillis() <= AGREEMENT_MILLIS).count() > answers.count();
    long slackMillis = areMostSound ? AGREEMENT_MILLIS : ROUGH_MILLIS;
    TimeReadings clocks = answers.where(it -> it.slowMillis() <= slackMillis);
    if (liars.isExceededBy(clocks)) {
      long offset =
          Math.min(liars.highest(clocks), clocks.reachedBy(wideOf(clocks.count(), liars)));
      readings = readings.raised(it -> it.slowMillis() > slackMillis, offset);
    }
    OptionalLong proved = provedOffset(answers, liars);
    return proved.isPresent() ? readings.raised(_ -> true, proved.getAsLong()) : readings;
  }

  private static OptionalLong provedOffset(TimeReadings answers, LiarBound liars) {
    TimeReadings disks = answers.where(it -> it.slowMillis() > 0);
    return liars.isExceededBy(disks) ? OptionalLong.of(liars.highest(disks)) : OptionalLong.empty();
  }

  private static int wideOf(int seats, LiarBound liars) {
    return (seats + liars.seats()) / 2 + 1;
  }

  /** Whether it is far beyond the disks, and the silent seats' clocks could still refute that. */
  private boolean isALeap(TimeReadings answers, LiarBound liars, long offset) {
    long disksMillis = savedMillis(answers, liars);
    long provedOffset =
        Math.max(disksMillis - startedMillis, provedOffset(answers, liars).orElse(Long.MIN_VALUE));
    TimeReadings clocks = answers.where(it -> it.slowMillis() <= ROUGH_MILLIS);
    int silent = answers.seats() - answers.count();
    return disksMillis != Timing.NEVER
        && offset > provedOffset + USUAL_OUTAGE_MILLIS
        && !haveReached(clocks, wideOf(clocks.count() + silent, liars), offset);
  }

  /** Whether half the clocks are far beyond it, and the silent seats' could bear those out. */
  private static boolean isTheFewsTime(TimeReadings readings, Roster roster, long offset) {
    return mayBeBehind(readings, roster, offset)
        && readings.reachedBy(Math.ceilDiv(readings.count(), 2)) > offset + ROUGH_MILLIS;
  }

  private static boolean mayBeBehind(TimeReadings readings, Roster roster, long offset) {
    int silent = readings.seats() - readings.count();
    return readings.reachedBy(Math.max(roster.liarsAtMost() + 1, Quorums.wide(roster) - silent))
        > offset + ROUGH_MILLIS;
  }

  private long waitMillis(TimeReadings readings, Roster roster, long offset) {
    // A mesh that has never run has no block to end or to bring back.
    if (readings.count() == readings.seats()
        || (roster.version() == 1 && readings.where(it -> it.echo().hasRun()).count() == 0)) {
      return 0;
    }
    // Even if no clock could overturn it, seats that keep the time may be about to answer.
    return mayBeBehind(readings, roster, offset)
            || !haveReached(readings, Quorums.wide(roster), offset)
        ? Math.max(Timing.SPREAD_MILLIS, startedMillis + LATECOMERS_MILLIS - majoritySinceMillis)
        : Timing.SPREAD_MILLIS;
  }

  private static boolean haveReached(TimeReadings readings, int count, long offset) {
    return readings.count() >= count && readings.reachedBy(count) >= offset - ROUGH_MILLIS;
  }
}
