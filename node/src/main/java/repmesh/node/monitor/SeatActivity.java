package repmesh.node.monitor;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** What one seat has said lately, from a private sample of each period. */
final class SeatActivity {
  /** By each period. Of 10 s, that forgets in about 10 minutes, and a peak in about an hour. */
  private static final double DECAY = 1 - 1 / 60.0;

  private static final double PEAK_DECAY = 1 - 1 / 360.0;
  private static final int CLEARS_KEPT = 16;
  private static final int EXAMPLES_KEPT = 8;

  /** An estimate of how many verdicts were of some sort, and the newest that were sampled. */
  static final class Estimate {
    private final List<Prefix> examples = new ArrayList<>();
    private double verdicts;
    private double variance;

    double verdicts() {
      return verdicts;
    }

    /** Less three standard errors, so that few of thousands of seats pass it by chance. */
    double leastVerdicts() {
      return verdicts - 3 * Math.sqrt(variance);
    }

    Prefix example() {
      return examples.getLast();
    }

    /** A seat that was only the first to say so is no outlier. */
    void forgetUnless(Predicate<Prefix> stillHolds) {
      if (2 * examples.stream().filter(stillHolds).count() < examples.size()) {
        examples.clear();
        verdicts = 0;
        variance = 0;
      }
    }

    private void add(List<Prefix> found, double weight) {
      verdicts = verdicts * DECAY + found.size() * weight;
      variance = variance * DECAY * DECAY + found.size() * weight * weight;
      examples.addAll(found);
      examples.subList(0, Math.max(0, examples.size() - EXAMPLES_KEPT)).clear();
    }
  }

  private static final class Period {
    final List<Entry> sample = new ArrayList<>();
    final List<Prefix> clearedBlocks = new ArrayList<>();
    long entries;
    long clearsOfBlocks;
  }

  private final Estimate unshared = new Estimate();
  private final Estimate clears = new Estimate();
  private Period open = new Period();
  private Period closed = new Period();
  private double peak;

  Estimate unshared() {
    return unshared;
  }

  Estimate clears() {
    return clears;
  }

  long openEntries() {
    return open.entries;
  }

  long closedEntries() {
    return closed.entries;
  }

  /** The most entries of one period, before the closed one. */
  double peak() {
    return peak;
  }

  void heard(
      PackedEntries page, int sampleSize, RandomGenerator random, Predicate<Prefix> isBlocked) {
    boolean isFirst = open.entries == 0;
    open.entries += page.size();
    for (int slot = 0; slot < (isFirst ? sampleSize : open.sample.size()); slot++) {
      long drawn = random.nextLong(open.entries);
      if (isFirst) {
        open.sample.add(page.get((int) drawn));
      } else if (drawn < page.size()) {
        open.sample.set(slot, page.get((int) drawn));
      }
    }
    for (int i = 0; i < page.size(); i++) {
      Kind kind = page.kind(i);
      if ((kind == Kind.CLEAR || kind == Kind.CONFIRM_BENIGN)
          && isBlocked.test(page.prefix(i))
          && open.clearsOfBlocks++ < CLEARS_KEPT) {
        open.clearedBlocks.add(page.prefix(i));
      }
    }
  }

  /** Comes a while after the period has closed, so that others have had time to agree. */
  void checkClosed(Predicate<Prefix> isUnshared, Predicate<Prefix> isBlocked) {
    // A period with fewer entries than the sample has only so many to tell of.
    List<Entry> sample =
        closed.sample.subList(0, (int) Math.min(closed.entries, closed.sample.size()));
    unshared.add(
        sample.stream()
            .filter(it -> it.kind() == Kind.ATTACK)
            .map(Entry::prefix)
            .filter(isUnshared)
            .toList(),
        (double) closed.entries / Math.max(1, sample.size()));
    clears.add(
        closed.clearedBlocks.stream().filter(isBlocked).toList(),
        (double) closed.clearsOfBlocks / Math.max(1, closed.clearedBlocks.size()));
  }

  void close() {
    peak = Math.max(peak * PEAK_DECAY, (double) closed.entries);
    closed = open;
    open = new Period();
  }
}
