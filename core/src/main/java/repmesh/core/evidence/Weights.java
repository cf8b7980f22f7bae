package repmesh.core.evidence;

import java.util.Arrays;
import java.util.TreeMap;
import repmesh.core.log.entry.Entry;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * What each key weighs, and the bars to meet, under one roster. Immutable. A tally is a sum of
 * weight times confidence in whole numbers, so every node gets the same.
 */
public final class Weights {
  /** The weight of a seat in full credit. */
  public static final int FULL = 1 << 16;

  static final long FULL_VOTE = (long) FULL * Entry.CERTAIN;

  /** More than all seats together can give. */
  static final long ANY_TALLY = 2 * FULL_VOTE * Reporter.FIRST_GUEST;

  /** A watch needs accusers at so many sites. */
  public static final int WATCH_SITES = 3;

  private static final int POINT = 100;

  private final Roster roster;
  private final int[] byKey;
  private final int[] siteByKey;
  private final int siteCount;
  private final int seatCount;
  private final int mostWithoutNews;
  private final long thresholdBasisPoints;
  private final long findBar;
  private final long watchBar;

  /** {@code byKey} is by reporter number, and must be 0 for any key that does not count. */
  public Weights(Roster roster, double threshold, int[] byKey) {
    this.roster = roster;
    this.byKey = byKey.clone();
    this.thresholdBasisPoints = Math.round(threshold * 10_000);
    var sites = new TreeMap<String, Integer>();
    roster.rows().forEach(row -> sites.putIfAbsent(row.site(), sites.size()));
    siteByKey = roster.rows().stream().mapToInt(row -> sites.getOrDefault(row.site(), 0)).toArray();
    siteCount = sites.size();
    seatCount = roster.seatCount();
    findBar = bar(thresholdBasisPoints);
    watchBar = bar(POINT);
    long underWatch = Math.max(WATCH_SITES - 1, (watchBar() - 1) / FULL_VOTE);
    mostWithoutNews = (int) Math.min((findBar() - 1) / FULL_VOTE, underWatch);
  }

  public Roster roster() {
    return roster;
  }

  /** From 0 to {@link #FULL}. */
  public int of(int reporter) {
    return reporter < byKey.length ? byKey[reporter] : 0;
  }

  /** 21%: a node finds a quorum here. */
  public long findBar() {
    return findBar;
  }

  /** 20%: it bears out another's finding here. Liars alone never reach this. */
  public long bearOutBar() {
    return bar(thresholdBasisPoints - POINT);
  }

  /** 21% and f seats more: the honest are a quorum by themselves. */
  public long withoutLiarsBar() {
    return findBar() + roster.liarsAtMost() * FULL_VOTE;
  }

  /** Whether keys of that weight together hold 20% of what all seats can. */
  public boolean isAFifth(long weight) {
    return 5 * weight >= (long) roster.seatCount() * FULL;
  }

  /** 1%. */
  public long watchBar() {
    return watchBar;
  }

  long leastBar() {
    return Math.min(findBar, watchBar);
  }

  /** For explaining: tallies are in integers. */
  public boolean isWatch(double support, int sites) {
    // A sum of shares is off by its roundings.
    return Math.round(support * roster.seatCount() * FULL_VOTE) >= watchBar()
        && sites >= WATCH_SITES;
  }

  public double share(long tally) {
    return (double) tally / (roster.seatCount() * FULL_VOTE);
  }

  /** Whether every tally and bar is the same under both. */
  public boolean tallyAs(Weights other) {
    return roster.seatCount() == other.roster.seatCount() && Arrays.equals(byKey, other.byKey);
  }

  /** So many verdicts make neither a quorum nor a watch, whatever their reporters weigh. */
  int mostWithoutNews() {
    return mostWithoutNews;
  }

  /** For loops over many verdicts. Not to be changed. */
  int[] byKey() {
    return byKey;
  }

  public int siteOf(int reporter) {
    return siteByKey[reporter];
  }

  int seatCount() {
    return seatCount;
  }

  public int siteCount() {
    return siteCount;
  }

  /**
   * The most by which a tally can be nearer to its bar than under the other weights. There is no
   * telling if the bars differ, or a site may have come to count.
   */
  public long mostGainedSince(Weights other) {
    if (findBar() != other.findBar() || !Arrays.equals(siteByKey, other.siteByKey)) {
      return ANY_TALLY;
    }
    long gained = 0;
    for (int key = 0; key < byKey.length; key++) {
      if (byKey[key] > 0 && other.of(key) == 0) {
        return ANY_TALLY;
      }
      gained += (long) Math.max(0, byKey[key] - other.of(key)) * Entry.CERTAIN;
    }
    return gained;
  }

  private long bar(long basisPoints) {
    return Math.ceilDiv(basisPoints * roster.seatCount() * FULL_VOTE, 10_000);
  }
}
