package repmesh.core.evidence;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import repmesh.core.evidence.Dossier.Range;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;

/** Adds up verdicts, in integers and by their stamps, so that their order of arrival is lost. */
public final class Tally {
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

  public Tally(Rules rules, Scales scales) {
    this.lifeMillis = rules.lifeMillis();
    this.scales = scales;
  }

  /** The tally of the verdicts that are alive. */
  public long live(Dossier dossier, Stance stance, long nowMillis) {
    return since(dossier, stance, scales.current(), nowMillis - lifeMillis + 1, nowMillis);
  }

  /** The tally of all verdicts from {@code sinceMillis} on, however far apart they are. */
  public long since(Dossier dossier, Stance stance, Scale scale, long sinceMillis, long nowMillis) {
    Range range = dossier.verdicts(stance);
    long sum = scale.granted();
    int lastSeat = -1;
    int highest = 0;
    for (int i = range.from(); i < range.to(); i++) {
      int seat = dossier.seat(i);
      int counted = seat == lastSeat ? highest : 0;
      highest =
          Math.max(counted, dossier.millis(i, nowMillis) >= sinceMillis ? dossier.grade(i) : 0);
      sum += (long) scale.of(seat) * (highest - counted);
      lastSeat = seat;
    }
    return sum;
  }

  /** The sites that have a live accuser of some weight. It is good until the next call. */
  public BitSet liveSites(Dossier dossier, long nowMillis) {
    surveySites(dossier, Long.MAX_VALUE, nowMillis);
    return sites;
  }

  boolean isWatched(Dossier dossier, long nowMillis) {
    return dossier.size() >= WATCH_SITES
        && surveySites(dossier, scales.seats().onePoint(), nowMillis);
  }

  /**
   * A time until which a watch will last if nothing more is heard, give or take a tenth of a life.
   */
  long watchedUntilMillis(Dossier dossier, long nowMillis) {
    long aheadMillis = lifeMillis * 4 / 5;
    while (aheadMillis > lifeMillis / 10 && !isWatched(dossier, nowMillis + aheadMillis)) {
      aheadMillis /= 2;
    }
    return nowMillis + aheadMillis;
  }

  /** The highest tally of the verdicts stamped within one life, from any time after that one. */
  public long peak(Dossier dossier, Stance stance, Scale scale, long afterMillis, long nowMillis) {
    long[] sorted = sortSteps(dossier, stance, scale, afterMillis, nowMillis);
    long sum = scale.granted();
    long peak = sum;
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += changeOf(sorted[i]);
      peak = Math.max(peak, sum);
    }
    return peak;
  }

  /**
   * The latest time after {@code afterMillis} such that the verdicts stamped within one life from
   * then reach the bar, or {@link Stance#NEVER}.
   */
  public long quorumMillis(
      Dossier dossier, Stance stance, Scale scale, long bar, long afterMillis, long nowMillis) {
    if (since(dossier, stance, scale, afterMillis + 1, nowMillis) < bar) {
      return NEVER;
    }
    long[] sorted = sortSteps(dossier, stance, scale, afterMillis, nowMillis);
    long sum = scale.granted();
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += changeOf(sorted[i]);
      long time = sorted[i] >> CHANGE_BITS;
      if (sum >= bar && (i == 0 || sorted[i - 1] >> CHANGE_BITS != time)) {
        return nowMillis + time - PRESENT;
      }
    }
    return NEVER;
  }

  private long[] sortSteps(
      Dossier dossier, Stance stance, Scale scale, long afterMillis, long nowMillis) {
    steps.clear();
    Range range = dossier.verdicts(stance);
    for (int from = range.from(), to; from < range.to(); from = to) {
      to = dossier.endOfRun(from);
      int weight = scale.of(dossier.seat(from));
      if (weight > 0 && to - from > 1) {
        addSteps(dossier, new Range(from, to), weight, afterMillis, nowMillis);
      } else if (weight > 0) {
        long millis = dossier.millis(from, nowMillis);
        long change = (long) weight * dossier.grade(from);
        addStep(millis, change, afterMillis, nowMillis);
        addStep(millis - lifeMillis, -change, afterMillis, nowMillis);
      }
    }
    sorter.sort(steps, CHANGE_BITS);
    return steps.elements();
  }

  private void addStep(long millis, long change, long afterMillis, long nowMillis) {
    if (millis > afterMillis) {
      steps.add((millis - nowMillis + PRESENT) << CHANGE_BITS | (change + NO_CHANGE));
    }
  }

  private static long changeOf(long step) {
    return (step & (2 * NO_CHANGE - 1)) - NO_CHANGE;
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
        addStep(millis, (long) (highest - counted) * weight, afterMillis, nowMillis);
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
