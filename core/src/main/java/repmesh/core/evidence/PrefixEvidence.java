package repmesh.core.evidence;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Evidence;
import repmesh.core.trust.Weights;

/**
 * The verdicts on one prefix, as of the time they were read. It adds them up in integers and by
 * their stamps, so that their order of arrival is lost. A seat counts once, at its highest
 * confidence.
 */
public final class PrefixEvidence {
  private static final int WATCH_SITES = 3;

  /** A step holds a time, then a change of the tally that is shifted to be positive. */
  private static final int CHANGE_BITS = 25;

  private static final long NO_CHANGE = 1L << (CHANGE_BITS - 1);

  private final long lifeMillis;
  private final long memoryMillis;
  private final Scales scales;
  private final VerdictList verdicts;
  private final RadixSort sorter;
  private final LongArrayList steps = new LongArrayList();
  private final BitSet sites = new BitSet();
  private int[] contenders = {};

  /** Hears of the tally of the verdicts that are stamped within one life from that time. */
  public interface PeakVisitor {
    void peak(long fromMillis, long tally);
  }

  /** A view of whatever the list holds. */
  PrefixEvidence(Rules rules, Scales scales, VerdictList verdicts, RadixSort sorter) {
    this.lifeMillis = rules.lifeMillis();
    this.memoryMillis = rules.memoryMillis();
    this.scales = scales;
    this.verdicts = verdicts;
    this.sorter = sorter;
  }

  /** How many verdicts there are, which is what a tally costs. */
  public int size() {
    return verdicts.size();
  }

  /** The tally of the verdicts that are alive, on the current weights. */
  public long live(Stance stance) {
    return since(stance, scales.current(), aliveSinceMillis());
  }

  /** The tally of all verdicts from {@code sinceMillis} on, however far apart they are. */
  public long since(Stance stance, Scale scale, long sinceMillis) {
    return sumUpTo(Long.MAX_VALUE, stance, scale, sinceMillis);
  }

  /** The highest tally of the verdicts stamped within one life, from any time after that one. */
  public long peak(Stance stance, Scale scale, long afterMillis) {
    if (spanMillis(stance) < lifeMillis) {
      return since(stance, scale, afterMillis + 1);
    }
    long[] sorted = sortSteps(stance, scale, afterMillis);
    long sum = scale.granted();
    long peak = sum;
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += changeOf(sorted[i]);
      peak = isLastOfItsTime(sorted, i) ? Math.max(peak, sum) : peak;
    }
    return peak;
  }

  /**
   * The latest time after {@code afterMillis} such that the verdicts stamped within one life from
   * then reach the bar, or {@link Stance#NEVER}.
   */
  public long quorumMillis(Stance stance, Scale scale, long bar, long afterMillis) {
    if (sumUpTo(bar, stance, scale, afterMillis + 1) < bar) {
      return NEVER;
    }
    long[] sorted = sortSteps(stance, scale, afterMillis);
    long sum = scale.granted();
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += changeOf(sorted[i]);
      if (sum >= bar && isLastOfItsTime(sorted, i)) {
        return verdicts.horizonMillis() + (sorted[i] >> CHANGE_BITS);
      }
    }
    return NEVER;
  }

  /**
   * The same, but verdicts that have expired must have reached the bar by then. They gain nothing
   * from a weight that has risen since, a seat that has joined, or a roster that has shrunk.
   */
  public long quorumOfItsTimeMillis(Stance stance, Scale scale, long bar, long afterMillis) {
    long millis = quorumMillis(stance, scale, bar, afterMillis);
    // No earlier time has a higher weight or a lower bar, so none that would do is passed over.
    while (millis != NEVER && scales.hasExpired(millis)) {
      long thenMillis =
          quorumMillis(
              stance, scales.asOf(millis, scale), scales.barAsOf(millis, bar), afterMillis);
      if (thenMillis >= millis) {
        break;
      }
      millis = thenMillis;
    }
    return millis;
  }

  /** Goes back to {@code afterMillis}, and visits each life whose tally outdoes all later ones. */
  public void forEachPeak(Stance stance, Scale scale, long afterMillis, PeakVisitor visitor) {
    long[] sorted = sortSteps(stance, scale, afterMillis);
    long sum = scale.granted();
    long peak = sum;
    for (int i = steps.size() - 1; i >= 0; i--) {
      sum += changeOf(sorted[i]);
      if (sum > peak && isLastOfItsTime(sorted, i)) {
        peak = sum;
        visitor.peak(verdicts.horizonMillis() + (sorted[i] >> CHANGE_BITS), sum);
      }
    }
  }

  /** The stamp of the newest verdict of a seat, or {@link Stance#NEVER}. */
  public long newestMillis(Stance stance) {
    long newest = NEVER;
    for (int i = start(stance), end = end(stance); i < end; i++) {
      newest = scales.seats().has(reporter(i)) ? Math.max(newest, millis(i)) : newest;
    }
    return newest;
  }

  /**
   * A time before which the verdicts after {@code afterMillis} had not reached this bound, or
   * {@link Stance#NEVER}. A seat counts from its oldest verdict, since repeats may have been
   * dropped.
   */
  public long firstReachedMillis(Stance stance, int bound, long afterMillis) {
    steps.clear();
    for (int from = start(stance), end = end(stance), to; from < end; from = to) {
      int highest = 0;
      for (to = from; to < end && reporter(to) == reporter(from); to++) {
        highest = Math.max(highest, millis(to) > afterMillis ? confidence(to) : 0);
      }
      addStep(millis(from), scales.seats().has(reporter(from)) ? highest : 0, NEVER);
    }
    sorter.sort(steps, CHANGE_BITS);
    long sum = 0;
    for (int i = 0; i < steps.size(); i++) {
      sum += changeOf(steps.getLong(i));
      if (sum >= bound) {
        return verdicts.horizonMillis() + (steps.getLong(i) >> CHANGE_BITS);
      }
    }
    return NEVER;
  }

  /** The scale must be the highest on which any tally is made. */
  public CountedVoters voters(Stance stance, Scale scale) {
    long floor = scales.seats().floor();
    long cutMillis = lastReachingMillis(stance, scale, floor);
    var voters = new BitSet();
    var confidences = new byte[end(stance) - start(stance)];
    int last = -1;
    for (int i = start(stance), end = end(stance); i < end; i++) {
      if (millis(i) > cutMillis && !Reporter.isGuest(reporter(i))) {
        last += voters.get(reporter(i)) ? 0 : 1;
        voters.set(reporter(i));
        confidences[last] = (byte) Math.max(confidences[last], confidence(i));
      }
    }
    // A repeat that is dated back may fall into a life that its voter's other verdict is not in.
    boolean datesMatter = cutMillis != NEVER && spanMillis(stance) >= lifeMillis;
    return new CountedVoters(
        voters.toLongArray(),
        Arrays.copyOf(confidences, last + 1),
        datesMatter ? newestMillis(stance) : NEVER,
        scales.rise() + floor - since(stance, scale, cutMillis + 1),
        cutMillis == NEVER ? verdicts.bound(stance) : Integer.MAX_VALUE);
  }

  /** How many sites have a live accuser of some weight. */
  public int liveSites() {
    return countLiveSites(Integer.MAX_VALUE);
  }

  /** Visits guests' verdicts too. A repeat that no tally needs may be left out. */
  public void forEachVerdict(Evidence.Visitor visitor) {
    for (int i = 0; i < size(); i++) {
      visitor.verdict(reporter(i), i < verdicts.attacks(), confidence(i), millis(i));
    }
  }

  boolean deservesWatch() {
    long bar = scales.seats().onePoint();
    return verdicts.attacks() >= WATCH_SITES
        && (long) verdicts.bound(Stance.ATTACK) * Weights.FULL >= bar
        && sumUpTo(bar, Stance.ATTACK, scales.current(), aliveSinceMillis()) >= bar
        && countLiveSites(WATCH_SITES) == WATCH_SITES;
  }

  /** As {@link #since}, but it stops once it has enough. */
  private long sumUpTo(long enough, Stance stance, Scale scale, long sinceMillis) {
    long sum = scale.granted();
    int lastSeat = -1;
    int highest = 0;
    for (int i = start(stance), end = end(stance); i < end && sum < enough; i++) {
      int seat = reporter(i);
      int counted = seat == lastSeat ? highest : 0;
      highest = Math.max(counted, millis(i) >= sinceMillis ? confidence(i) : 0);
      sum += (long) scale.of(seat) * (highest - counted);
      lastSeat = seat;
    }
    return sum;
  }

  /** The latest time {@link #since} which the bar is reached, or {@link Stance#NEVER}. */
  private long lastReachingMillis(Stance stance, Scale scale, long bar) {
    if (sumUpTo(bar, stance, scale, 0) < bar) {
      return NEVER;
    }
    long reaches = verdicts.horizonMillis();
    long fails = newestMillis(stance) + 1;
    while (fails - reaches > 1) {
      long middle = reaches + (fails - reaches) / 2;
      if (sumUpTo(bar, stance, scale, middle) < bar) {
        fails = middle;
      } else {
        reaches = middle;
      }
    }
    return reaches;
  }

  /** From the oldest verdict to the newest. */
  private long spanMillis(Stance stance) {
    long oldest = Long.MAX_VALUE;
    long newest = 0;
    for (int i = start(stance), end = end(stance); i < end; i++) {
      oldest = Math.min(oldest, PackedVerdict.time(verdicts.get(i)));
      newest = Math.max(newest, PackedVerdict.time(verdicts.get(i)));
    }
    return newest - oldest;
  }

  private int countLiveSites(int most) {
    sites.clear();
    int count = 0;
    for (int i = 0; i < verdicts.attacks() && count < most; i++) {
      int seat = reporter(i);
      if (millis(i) >= aliveSinceMillis()
          && scales.current().of(seat) * confidence(i) > 0
          && !sites.get(scales.seats().siteOf(seat))) {
        sites.set(scales.seats().siteOf(seat));
        count++;
      }
    }
    return count;
  }

  private long[] sortSteps(Stance stance, Scale scale, long wantedAfterMillis) {
    // A window that starts before the oldest verdict holds no more than the one that starts there.
    long afterMillis = Math.max(wantedAfterMillis, verdicts.horizonMillis() - 1);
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
    if (contenders.length < to - from) {
      contenders = new int[to - from];
    }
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
      steps.add((millis - verdicts.horizonMillis()) << CHANGE_BITS | (change + NO_CHANGE));
    }
  }

  /** Steps are taken from the end, and a sum counts only with all the steps of one time in it. */
  private static boolean isLastOfItsTime(long[] sorted, int index) {
    return index == 0 || sorted[index - 1] >> CHANGE_BITS != sorted[index] >> CHANGE_BITS;
  }

  private static long changeOf(long step) {
    return (step & (2 * NO_CHANGE - 1)) - NO_CHANGE;
  }

  private int start(Stance stance) {
    return stance == Stance.ATTACK ? 0 : verdicts.attacks();
  }

  private int end(Stance stance) {
    return stance == Stance.ATTACK ? verdicts.attacks() : size();
  }

  private long aliveSinceMillis() {
    return verdicts.horizonMillis() + memoryMillis - lifeMillis + 1;
  }

  private int reporter(int index) {
    return PackedVerdict.reporter(verdicts.get(index));
  }

  private int confidence(int index) {
    return PackedVerdict.confidence(verdicts.get(index));
  }

  private long millis(int index) {
    return verdicts.stampMillis(index);
  }
}
