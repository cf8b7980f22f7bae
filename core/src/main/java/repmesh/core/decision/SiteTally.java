package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;

/** Adds up a prefix's accusations site by site. Each seat counts once. */
final class SiteTally {
  /**
   * So many sites have their share.
   *
   * @param newestMillis of their verdicts
   * @param oldestMillis of those that count. The sites keep their shares for as long as it lives
   */
  record Result(int sites, long newestMillis, long oldestMillis, boolean makesAWatch) {}

  private @Nullable Weights counted;
  private byte[] highest = {};
  private long[] highestMillis = {};
  private final IntArrayList accusers = new IntArrayList();
  private int[] seats = {};
  private long[] sums = {};
  private long[] newestMillis = {};
  private long verdictsRead;

  long verdictsRead() {
    return verdictsRead;
  }

  /** {@code counts} picks the verdicts by their stamps. */
  Result of(
      Prefix prefix, EvidenceStore evidence, Weights weights, double share, LongPredicate counts) {
    countSeats(weights);
    Arrays.fill(highest, (byte) 0);
    accusers.clear();
    Arrays.fill(sums, 0);
    Arrays.fill(newestMillis, 0);
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, confidence, stampMillis) -> {
          verdictsRead++;
          if (stance == Stance.ATTACK && weights.of(reporter) > 0 && counts.test(stampMillis)) {
            int site = weights.siteOf(reporter);
            int rise = Math.max(0, confidence - highest[reporter]);
            if (rise > 0 && highest[reporter] == 0) {
              accusers.add(reporter);
            }
            if (rise > 0
                || (confidence == highest[reporter] && stampMillis > highestMillis[reporter])) {
              highestMillis[reporter] = stampMillis;
            }
            highest[reporter] += (byte) rise;
            sums[site] += (long) rise * weights.of(reporter);
            newestMillis[site] = Math.max(newestMillis[site], stampMillis);
          }
        });
    long barPerSeat = Math.round(share * Entry.CERTAIN * Weights.FULL);
    int sites = 0;
    long newest = 0;
    int accusing = 0;
    long sum = 0;
    for (int site = 0; site < seats.length; site++) {
      accusing += newestMillis[site] > 0 ? 1 : 0;
      sum += sums[site];
      if (sums[site] >= barPerSeat * Math.max(1, seats[site])) {
        sites++;
        newest = Math.max(newest, newestMillis[site]);
      }
    }
    long oldest = newest;
    for (int i = 0; i < accusers.size(); i++) {
      int site = weights.siteOf(accusers.getInt(i));
      if (sums[site] >= barPerSeat * Math.max(1, seats[site])) {
        oldest = Math.min(oldest, highestMillis[accusers.getInt(i)]);
      }
    }
    return new Result(
        sites, newest, oldest, accusing >= Weights.WATCH_SITES && sum >= weights.watchBar());
  }

  /** Seats and not their weights, or a site of discredited liars would still be a whole site. */
  private void countSeats(Weights weights) {
    if (!weights.equals(counted)) {
      counted = weights;
      highest = new byte[weights.roster().rows().size()];
      highestMillis = new long[highest.length];
      seats = new int[weights.siteCount()];
      sums = new long[seats.length];
      newestMillis = new long[seats.length];
      weights.roster().seats().forEach(seat -> seats[weights.siteOf(seat.number())]++);
    }
  }
}
