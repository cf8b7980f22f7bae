package repmesh.lab.reference;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;

/** The verdicts of one stance on one prefix. A reporter counts once, at its highest confidence. */
final class Tally {
  static final long NEVER = -1;

  private final Bar bar;

  /** Stamp, confidence and sensor, packed in that order: a large run has a hundred million. */
  private final LongArrayList verdicts = new LongArrayList(1);

  /** The support cannot be above this, so below the bar there is no need to count. */
  private double atMostHundredths;

  private int sizeAfterCount;
  private long quorumMillis = NEVER;

  Tally(Bar bar) {
    this.bar = bar;
  }

  void add(int sensor, int confidence, long stampMillis, long nowMillis) {
    verdicts.add(stampMillis << 28 | (long) confidence << 20 | sensor);
    atMostHundredths += confidence;
    boolean mayCross = quorumMillis == NEVER && atMostHundredths >= bar.hundredths();
    if (mayCross || verdicts.size() > 2 * Math.max(sizeAfterCount, bar.seats())) {
      count(nowMillis);
    }
  }

  boolean hasHadQuorum() {
    return quorumMillis != NEVER;
  }

  /** The latest t such that verdicts stamped t or later made a quorum, or {@link #NEVER}. */
  long quorumMillis(long nowMillis) {
    if (hasHadQuorum() && verdicts.size() > sizeAfterCount) {
      count(nowMillis);
    }
    return quorumMillis;
  }

  /** Adds up from the newest back, and forgets what has expired or adds nothing to a newer one. */
  private void count(long nowMillis) {
    verdicts.unstableSort(LongComparators.OPPOSITE_COMPARATOR);
    var highest = new Int2IntOpenHashMap();
    double sum = 0;
    int kept = 0;
    for (int i = 0; i < verdicts.size(); i++) {
      long verdict = verdicts.getLong(i);
      long stampMillis = verdict >>> 28;
      int confidence = (int) (verdict >>> 20 & 0xff);
      int sensor = (int) (verdict & 0xfffff);
      if (stampMillis + bar.lifeMillis() > nowMillis && confidence > highest.get(sensor)) {
        int before = highest.put(sensor, confidence);
        sum += (confidence - before) * bar.weights().of(sensor, nowMillis);
        verdicts.set(kept++, verdict);
        if (sum >= bar.hundredths()) {
          quorumMillis = Math.max(quorumMillis, stampMillis);
        }
      }
    }
    verdicts.size(kept);
    sizeAfterCount = kept;
    atMostHundredths = sum;
  }
}
