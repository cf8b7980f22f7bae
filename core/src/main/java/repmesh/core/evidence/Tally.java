package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Adds up the verdicts of one key at a time. A reporter counts once, at its highest confidence. */
final class Tally {
  private static final int NOBODY = -1;
  private static final int AGE_BUCKETS = 128;

  /**
   * @param millis the quorum's time, or NEVER
   * @param peak if there is none, no life of the verdicts comes to more than this
   */
  record Quorum(long millis, long peak) {}

  /**
   * Live verdicts. Of their sites, so many as a watch needs stay until {@code sitesUntilMillis}.
   *
   * @param verdicts how many were added up
   */
  record Live(long sum, int sites, long sitesUntilMillis, int verdicts) {}

  private final SortedVerdicts.Reader reader;
  private final SortedVerdicts held;
  private final long lifeMillis;
  private VerdictBuffer verdicts = new VerdictBuffer();

  // By reporter. Between tallies the first is all zeros.
  private byte[] highest = {};
  private int[] front = {};
  private int[] back = {};

  // By verdict.
  private int[] gains = {};
  private int[] older = {};
  private int[] newer = {};

  private long[] newestBySite = {};
  private int counted;
  private long sum;
  private final long[] gainByAge = new long[AGE_BUCKETS];
  private final long[] oldestByAge = new long[AGE_BUCKETS];

  Tally(SortedVerdicts held, long lifeMillis) {
    this.held = held;
    this.reader = held.new Reader();
    this.lifeMillis = lifeMillis;
  }

  long verdictsRead() {
    return reader.verdictsRead();
  }

  /** The newest quorum whose time is {@code fromMillis} or later. */
  Quorum quorum(int record, long fromMillis, Weights weights, long bar) {
    open(record, weights);
    int tooFew = 0;
    while (sum < bar && reader.readMore(fromMillis)) {
      tooFew = counted;
      countNew(weights);
    }
    if (sum < bar || counted == 0) {
      return new Quorum(NEVER, sum);
    }
    long oldestMillis = Long.MAX_VALUE;
    for (int i = 0; i < counted; i++) {
      oldestMillis = Math.min(oldestMillis, verdicts.stampMillis(i));
    }
    // If what has been read is a quorum, nothing older than it can matter.
    boolean isOneLife = held.newestMillis(record) < oldestMillis + lifeMillis;
    reader.readRest(isOneLife ? oldestMillis : fromMillis);
    close();
    if (isOneLife) {
      return withinOneLife(tooFew, weights, bar);
    }
    verdicts.sortNewestFirst();
    return slide(0, 1, weights, bar);
  }

  /**
   * After {@link #quorum} has found none: no life that a verdict from that time on can join comes
   * to more than this.
   */
  long mostWith(long millis, Weights weights) {
    close();
    long total = 0;
    for (int i = 0, from = 0; i <= verdicts.size(); i++) {
      if (i == verdicts.size() || verdicts.stampMillis(i) <= millis - lifeMillis) {
        total += count(from, i, weights);
        from = i + 1;
      }
    }
    return total;
  }

  /** Whether there is such a quorum. It mostly takes no sorting. */
  boolean hasQuorum(int record, long fromMillis, Weights weights, long bar) {
    if (held.newestMillis(record) >= fromMillis + lifeMillis) {
      return quorum(record, fromMillis, weights, bar).millis() != NEVER;
    }
    open(record, weights);
    while (sum < bar && reader.readMore(fromMillis)) {
      countNew(weights);
    }
    return sum >= bar && counted > 0;
  }

  /**
   * As {@link #quorum}, of the verdicts stamped up to {@code untilMillis}. It reads all since the
   * former.
   */
  Quorum quorumBetween(int record, long fromMillis, long untilMillis, Weights weights, long bar) {
    open(record, weights);
    reader.readRest(fromMillis);
    verdicts.sortNewestFirst();
    int first = 0;
    while (first < verdicts.size() && verdicts.stampMillis(first) > untilMillis) {
      first++;
    }
    return slide(first, 1, weights, bar);
  }

  /** The stamp at which the verdicts from {@code fromMillis} on first were a quorum, or NEVER. */
  long completedMillis(int record, long fromMillis, Weights weights, long bar) {
    open(record, weights);
    reader.readRest(fromMillis);
    verdicts.sortNewestFirst();
    return slide(verdicts.size() - 1, -1, weights, bar).millis();
  }

  /** Whether that stamp is {@code untilMillis} at the latest. It mostly takes no sorting. */
  boolean isCompleteBy(int record, long fromMillis, long untilMillis, Weights weights, long bar) {
    if (untilMillis - fromMillis >= lifeMillis) {
      long completedMillis = completedMillis(record, fromMillis, weights, bar);
      return completedMillis != NEVER && completedMillis <= untilMillis;
    }
    open(record, weights);
    while (sum < bar && reader.readMore(fromMillis)) {
      verdicts.dropAfter(untilMillis, counted);
      countNew(weights);
    }
    return sum >= bar && counted > 0;
  }

  /** Stops reading once it has {@code enough}, from as many sites as a watch needs. */
  Live live(int record, long nowMillis, Weights weights, long enough) {
    open(record, weights);
    newestBySite = LongArrays.grow(newestBySite, weights.siteCount(), 0);
    Arrays.fill(newestBySite, NEVER);
    int sites = 0;
    while ((sum < enough || sites < Weights.WATCH_SITES)
        && reader.readMore(nowMillis - lifeMillis + 1)) {
      for (int i = counted; i < verdicts.size(); i++) {
        if (weights.of(verdicts.reporter(i)) > 0) {
          int site = weights.siteOf(verdicts.reporter(i));
          sites += newestBySite[site] == NEVER ? 1 : 0;
          newestBySite[site] = Math.max(newestBySite[site], verdicts.stampMillis(i));
        }
      }
      countNew(weights);
    }
    return new Live(sum, sites, thirdHighest(newestBySite) + lifeMillis, counted);
  }

  /** After {@link #live}: a time to come, before which its sum stays at the target or over. */
  long lastsUntilMillis(long target, long nowMillis) {
    int shift = Long.SIZE - Long.numberOfLeadingZeros(lifeMillis / AGE_BUCKETS);
    Arrays.fill(gainByAge, 0);
    Arrays.fill(oldestByAge, nowMillis);
    for (int i = 0; i < counted; i++) {
      if (gains[i] > 0) {
        int age = (int) (Math.max(0, nowMillis - verdicts.stampMillis(i)) >> shift);
        gainByAge[age] += gains[i];
        oldestByAge[age] = Math.min(oldestByAge[age], verdicts.stampMillis(i));
      }
    }
    int age = 0;
    for (long reached = gainByAge[0]; reached < target; ) {
      reached += gainByAge[++age];
    }
    return oldestByAge[age] + lifeMillis;
  }

  /**
   * The verdicts are a quorum, and so many of the first are not. The first that are newer than all
   * the rest are then needed in any order, so only the others are sorted.
   */
  private Quorum withinOneLife(int tooFew, Weights weights, long bar) {
    long latestMillis = NEVER;
    for (int i = tooFew; i < verdicts.size(); i++) {
      latestMillis = Math.max(latestMillis, verdicts.stampMillis(i));
    }
    int first = 0;
    while (verdicts.stampMillis(first) > latestMillis) {
      first++;
    }
    long total = count(0, first, weights);
    verdicts.dropFirst(first);
    verdicts.sortNewestFirst();
    int needed = 0;
    while (total < bar) {
      total += count(needed, needed + 1, weights);
      needed++;
    }
    return new Quorum(verdicts.stampMillis(needed - 1), total);
  }

  /** Returns what those verdicts add to the ones counted so far. */
  private long count(int from, int to, Weights weights) {
    gains = IntArrays.grow(gains, to);
    int[] gained = gains;
    int[] votes = verdicts.votes();
    int[] byKey = weights.byKey();
    byte[] best = highest;
    long total = 0;
    for (int i = from; i < to; i++) {
      int reporter = votes[i] >>> VerdictBuffer.CONFIDENCE_BITS;
      int gain = 0;
      if (reporter < byKey.length) {
        int rise = (votes[i] & ((1 << VerdictBuffer.CONFIDENCE_BITS) - 1)) - best[reporter];
        // A branch here would be mispredicted for every other repeat.
        rise &= ~(rise >> (Integer.SIZE - 1));
        best[reporter] += (byte) rise;
        gain = byKey[reporter] * rise;
      }
      gained[i] = gain;
      total += gain;
    }
    return total;
  }

  /** As many as {@link Weights#WATCH_SITES}. */
  private static long thirdHighest(long[] values) {
    long first = NEVER;
    long second = NEVER;
    long third = NEVER;
    for (long value : values) {
      third = Math.max(third, Math.min(second, value));
      second = Math.max(second, Math.min(first, value));
      first = Math.max(first, value);
    }
    return third;
  }

  private void open(int record, Weights weights) {
    close();
    verdicts = reader.open(record);
    int rows = weights.byKey().length;
    if (highest.length < rows) {
      highest = new byte[rows];
      front = new int[rows];
      back = new int[rows];
    }
  }

  private void close() {
    Arrays.fill(highest, (byte) 0);
    counted = 0;
    sum = 0;
  }

  private void countNew(Weights weights) {
    sum += count(counted, verdicts.size(), weights);
    counted = verdicts.size();
  }

  /**
   * Slides a window of one life over the verdicts, which are newest first, until it has a quorum.
   * Each reporter has a queue of those of its verdicts in the window that are more confident than
   * any that entered later, so the front counts.
   */
  private Quorum slide(int first, int step, Weights weights, long bar) {
    if (older.length < verdicts.size()) {
      older = new int[2 * verdicts.size()];
      newer = new int[older.length];
    }
    Arrays.fill(front, NOBODY);
    long total = 0;
    long peak = 0;
    for (int i = first, leaving = first; 0 <= i && i < verdicts.size(); i += step) {
      while (step * (verdicts.stampMillis(leaving) - verdicts.stampMillis(i)) >= lifeMillis) {
        total -= leave(leaving, weights);
        leaving += step;
      }
      total += enter(i, weights);
      if (total >= bar) {
        return new Quorum(verdicts.stampMillis(i), total);
      }
      peak = Math.max(peak, total);
    }
    return new Quorum(NEVER, peak);
  }

  private long enter(int verdict, Weights weights) {
    int reporter = verdicts.reporter(verdict);
    long weight = weights.of(reporter);
    if (weight == 0) {
      return 0;
    }
    int rise = verdicts.confidence(verdict) - confidenceOf(front[reporter]);
    if (rise >= 0) {
      front[reporter] = verdict;
    } else {
      int kept = back[reporter];
      while (verdicts.confidence(kept) <= verdicts.confidence(verdict)) {
        kept = newer[kept];
      }
      older[kept] = verdict;
      newer[verdict] = kept;
    }
    older[verdict] = NOBODY;
    back[reporter] = verdict;
    return weight * Math.max(0, rise);
  }

  private long leave(int verdict, Weights weights) {
    int reporter = verdicts.reporter(verdict);
    long weight = weights.of(reporter);
    if (weight == 0 || front[reporter] != verdict) {
      return 0;
    }
    front[reporter] = older[verdict];
    return weight * (verdicts.confidence(verdict) - confidenceOf(older[verdict]));
  }

  private int confidenceOf(int verdict) {
    return verdict == NOBODY ? 0 : verdicts.confidence(verdict);
  }
}
