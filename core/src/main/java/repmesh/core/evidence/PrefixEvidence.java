package repmesh.core.evidence;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Evidence;

/**
 * The verdicts on one prefix, as of the time they were read. It adds them up in integers and by
 * their stamps, so that their order of arrival is lost. A seat counts once, at its highest
 * confidence.
 */
public final class PrefixEvidence {
  private static final int WATCH_SITES = 3;

  /** A verdict holds a run (its stance, then its reporter), a time and a confidence. */
  private static final int CONFIDENCE_BITS = 7;

  private static final int TIME_BITS = 35;
  private static final int REPORTER_BITS = 20;
  private static final int RUN_SHIFT = CONFIDENCE_BITS + TIME_BITS;

  /** A step holds a time, then a change of the tally that is shifted to be positive. */
  private static final int CHANGE_BITS = 25;

  private static final long NO_CHANGE = 1L << (CHANGE_BITS - 1);

  /** The time that verdicts and steps give the present, so that every time is positive. */
  private static final long PRESENT = 1L << (TIME_BITS - 1);

  private final long lifeMillis;
  private final Scales scales;
  private final LongArrayList verdicts = new LongArrayList();
  private final LongArrayList steps = new LongArrayList();
  private final RadixSort sorter = new RadixSort();
  private final BitSet sites = new BitSet();
  private int[] contenders = {};
  private int attacks;
  private long nowMillis;

  PrefixEvidence(Rules rules, Scales scales) {
    this.lifeMillis = rules.lifeMillis();
    this.scales = scales;
  }

  void reset(long atMillis) {
    nowMillis = atMillis;
    verdicts.clear();
    attacks = 0;
  }

  /** Verdicts must come in order of stance, then reporter, then stamp. */
  void append(Stance stance, int reporter, int confidence, long stampMillis) {
    long run = (long) stance.ordinal() << REPORTER_BITS | reporter;
    verdicts.add(
        run << RUN_SHIFT | (stampMillis - nowMillis + PRESENT) << CONFIDENCE_BITS | confidence);
    attacks += stance == Stance.ATTACK ? 1 : 0;
  }

  /** How many verdicts there are, which is what a tally costs. */
  public int size() {
    return verdicts.size();
  }

  /** The tally of the verdicts that are alive, on the current weights. */
  public long live(Stance stance) {
    return since(stance, scales.current(), nowMillis - lifeMillis + 1);
  }

  /** The tally of all verdicts from {@code sinceMillis} on, however far apart they are. */
  public long since(Stance stance, Scale scale, long sinceMillis) {
    long sum = scale.granted();
    int lastSeat = -1;
    int highest = 0;
    for (int i = start(stance), end = end(stance); i < end; i++) {
      int seat = reporter(i);
      int counted = seat == lastSeat ? highest : 0;
      highest = Math.max(counted, millis(i) >= sinceMillis ? confidence(i) : 0);
      sum += (long) scale.of(seat) * (highest - counted);
      lastSeat = seat;
    }
    return sum;
  }

  /** The highest tally of the verdicts stamped within one life, from any time after that one. */
  public long peak(Stance stance, Scale scale, long afterMillis) {
    long[] sorted = sortSteps(stance, scale, afterMillis);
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
  public long quorumMillis(Stance stance, Scale scale, long bar, long afterMillis) {
    if (since(stance, scale, afterMillis + 1) < bar) {
      return NEVER;
    }
    long[] sorted = sortSteps(stance, scale, afterMillis);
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

  /** How many sites have a live accuser of some weight. */
  public int liveSites() {
    return countLiveSites(Integer.MAX_VALUE);
  }

  /** Visits guests' verdicts too. A repeat that no tally needs may be left out. */
  public void forEachVerdict(Evidence.Visitor visitor) {
    for (int i = 0; i < size(); i++) {
      visitor.verdict(reporter(i), i < attacks, confidence(i), millis(i));
    }
  }

  boolean deservesWatch() {
    return live(Stance.ATTACK) >= scales.seats().onePoint()
        && countLiveSites(WATCH_SITES) == WATCH_SITES;
  }

  private int countLiveSites(int most) {
    sites.clear();
    int count = 0;
    for (int i = 0; i < attacks && count < most; i++) {
      int seat = reporter(i);
      if (millis(i) > nowMillis - lifeMillis
          && scales.current().of(seat) * confidence(i) > 0
          && !sites.get(scales.seats().siteOf(seat))) {
        sites.set(scales.seats().siteOf(seat));
        count++;
      }
    }
    return count;
  }

  private long[] sortSteps(Stance stance, Scale scale, long afterMillis) {
    steps.clear();
    for (int from = start(stance), end = end(stance), to; from < end; from = to) {
      to = from + 1;
      while (to < end && reporter(to) == reporter(from)) {
        to++;
      }
      int weight = scale.of(reporter(from));
      if (weight > 0 && to - from > 1) {
        addSteps(from, to, weight, afterMillis);
      } else if (weight > 0) {
        long change = (long) weight * confidence(from);
        addStep(millis(from), change, afterMillis);
        addStep(millis(from) - lifeMillis, -change, afterMillis);
      }
    }
    sorter.sort(steps, CHANGE_BITS);
    return steps.elements();
  }

  /**
   * Slides a window of one life back over a seat's verdicts, and notes each change of the highest
   * confidence in it. The contenders are the verdicts in the window that no older one outdoes.
   */
  private void addSteps(int from, int to, int weight, long afterMillis) {
    contenders = contenders.length < to - from ? new int[to - from] : contenders;
    int end = 0;
    int best = 0;
    int counted = 0;
    for (int next = to - 1; ; ) {
      long enters = next >= from ? millis(next) : NEVER;
      long leaves = best < end ? millis(contenders[best]) - lifeMillis : NEVER;
      long millis = Math.max(enters, leaves);
      if (millis <= Math.max(afterMillis, NEVER)) {
        return;
      }
      if (leaves >= enters) {
        best++;
      } else {
        while (best < end && confidence(contenders[end - 1]) <= confidence(next)) {
          end--;
        }
        contenders[end++] = next--;
      }
      int highest = best < end ? confidence(contenders[best]) : 0;
      if (highest != counted) {
        addStep(millis, (long) (highest - counted) * weight, afterMillis);
        counted = highest;
      }
    }
  }

  private void addStep(long millis, long change, long afterMillis) {
    if (millis > afterMillis) {
      steps.add((millis - nowMillis + PRESENT) << CHANGE_BITS | (change + NO_CHANGE));
    }
  }

  private static long changeOf(long step) {
    return (step & (2 * NO_CHANGE - 1)) - NO_CHANGE;
  }

  private int start(Stance stance) {
    return stance == Stance.ATTACK ? 0 : attacks;
  }

  private int end(Stance stance) {
    return stance == Stance.ATTACK ? attacks : size();
  }

  private int reporter(int index) {
    return (int) (verdicts.getLong(index) >>> RUN_SHIFT) & ((1 << REPORTER_BITS) - 1);
  }

  private int confidence(int index) {
    return (int) verdicts.getLong(index) & ((1 << CONFIDENCE_BITS) - 1);
  }

  private long millis(int index) {
    long time = (verdicts.getLong(index) >>> CONFIDENCE_BITS) & ((1L << TIME_BITS) - 1);
    return nowMillis + time - PRESENT;
  }
}
