package repmesh.core.pool;

import static repmesh.core.pool.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import repmesh.core.pool.Dossier.Range;

/** Adds up verdicts, in integers and by their stamps, so that their order of arrival is lost. */
final class Tally {
  private static final int WATCH_SITES = 3;

  /** A step holds a time, then a change of the tally that is shifted to be positive. */
  private static final int CHANGE_BITS = 25;

  private static final long NO_CHANGE = 1L << (CHANGE_BITS - 1);

  /** The time that a step gives the present, so that every time is positive. */
  private static final long PRESENT = 1L << 37;

  private final long lifeMillis;
  private final Scales scales;
  private final LongArrayList steps = new LongArrayList();
  private int[] contenders = {};
  private final RadixSort sorter = new RadixSort();
  private final BitSet sites = new BitSet();

  Tally(Rules rules, Scales scales) {
    this.lifeMillis = rules.lifeMillis();
    this.scales = scales;
  }

  /** The tally of the verdicts that are alive. */
  long live(Dossier dossier, Stance stance, long nowMillis) {
    return since(dossier, stance, scales.current(), nowMillis - lifeMillis + 1, nowMillis);
  }

  /** The tally of all verdicts from {@code sinceMillis} on, however far apart they are. */
  long since(Dossier dossier, Stance stance, Scale scale, long sinceMillis, long nowMillis) {
    Range range = dossier.verdicts(stance);
    long sum = scale.granted();
    for (int from = range.from(), to; from < range.to(); from = to) {
      to = dossier.endOfRun(from);
      sum +=
          (long) scale.of(dossier.seat(from))
              * dossier.highestGrade(from, to, sinceMillis, nowMillis);
    }
    return sum;
  }

  /** The sites that have a live accuser of some weight. It is good until the next call. */
  BitSet liveSites(Dossier dossier, long nowMillis) {
    surveySites(dossier, Long.MAX_VALUE, nowMillis);
    return sites;
  }

  boolean isWatched(Dossier dossier, long nowMillis) {
    return dossier.size() >= WATCH_SITES
        && surveySites(dossier, scales.seats().onePoint(), nowMillis);
  }

  /**
   * The latest time after {@code afterMillis} such that the verdicts stamped within one life from
   * then reach the bar, or {@link Stance#NEVER}.
   */
  long quorumMillis(
      Dossier dossier, Stance stance, Scale scale, long bar, long afterMillis, long nowMillis) {
    if (since(dossier, stance, scale, afterMillis + 1, nowMillis) < bar) {
      return NEVER;
    }
    steps.clear();
    Range range = dossier.verdicts(stance);
    for (int from = range.from(), to; from < range.to(); from = to) {
      to = dossier.endOfRun(from);
      int weight = scale.of(dossier.seat(from));
      if (weight > 0) {
        addSteps(dossier, new Range(from, to), weight, afterMillis, nowMillis);
      }
    }
    long[] sorted = steps.elements();
    sorter.sort(steps, CHANGE_BITS);
    long sum = scale.granted();
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += (sorted[i] & (2 * NO_CHANGE - 1)) - NO_CHANGE;
      long time = sorted[i] >> CHANGE_BITS;
      if (sum >= bar && (i == 0 || sorted[i - 1] >> CHANGE_BITS != time)) {
        return nowMillis + time - PRESENT;
      }
    }
    return NEVER;
  }

  /**
   * Slides a window of one life back over a seat's verdicts, and notes each change of the highest
   * confidence in it. The contenders are the verdicts in the window that no older one outdoes.
   */
  private void addSteps(Dossier dossier, Range run, int weight, long afterMillis, long nowMillis) {
    contenders = contenders.length < run.size() ? new int[run.size()] : contenders;
    int end = 0;
    int best = 0;
    int counted = 0;
    for (int next = run.to() - 1; ; ) {
      long enters = next >= run.from() ? dossier.millis(next, nowMillis) : NEVER;
      long leaves = best < end ? dossier.millis(contenders[best], nowMillis) - lifeMillis : NEVER;
      long millis = Math.max(enters, leaves);
      if (millis <= afterMillis) {
        return;
      }
      if (leaves >= enters) {
        best++;
      } else {
        while (best < end && dossier.grade(contenders[end - 1]) <= dossier.grade(next)) {
          end--;
        }
        contenders[end++] = next--;
      }
      int highest = best < end ? dossier.grade(contenders[best]) : 0;
      if (highest != counted) {
        long change = (long) (highest - counted) * weight;
        steps.add((millis - nowMillis + PRESENT) << CHANGE_BITS | (change + NO_CHANGE));
        counted = highest;
      }
    }
  }

  /** Collects the sites of live accusers, and stops once they and the bar make a watch. */
  private boolean surveySites(Dossier dossier, long bar, long nowMillis) {
    sites.clear();
    Range range = dossier.verdicts(Stance.ATTACK);
    long sum = 0;
    for (int from = range.from(), to; from < range.to(); from = to) {
      to = dossier.endOfRun(from);
      int seat = dossier.seat(from);
      int confidence = dossier.highestGrade(from, to, nowMillis - lifeMillis + 1, nowMillis);
      long part = (long) scales.current().of(seat) * confidence;
      if (part > 0) {
        sum += part;
        sites.set(scales.seats().siteOf(seat));
        if (sum >= bar && sites.cardinality() >= WATCH_SITES) {
          return true;
        }
      }
    }
    return false;
  }
}
