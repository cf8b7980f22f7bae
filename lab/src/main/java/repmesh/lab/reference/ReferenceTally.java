package repmesh.lab.reference;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The verdicts of one stance on one prefix. A reporter counts once, at its highest confidence. */
final class ReferenceTally {
  static final long NEVER = -1;

  private final Bar bar;

  /** Stamp, confidence and sensor, packed in that order: a large run has a hundred million. */
  private final LongArrayList verdicts = new LongArrayList(1);

  /** The support cannot be above this, so below the bar there is no need to count. */
  private double atMostHundredths;

  private int lastSensor;
  private int sizeAfterCount;
  private long quorumMillis = NEVER;

  ReferenceTally(Bar bar) {
    this.bar = bar;
  }

  void add(int sensor, int confidence, long stampMillis, long nowMillis) {
    verdicts.add(stampMillis << 28 | (long) confidence << 20 | sensor);
    lastSensor = Math.max(lastSensor, sensor);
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
    long[] byAge = verdicts.elements();
    int size = verdicts.size();
    sortTail(byAge, sizeAfterCount, size);
    var highest = new byte[lastSensor + 1];
    double sum = 0;
    int firstKept = size;
    for (int i = size - 1; i >= 0; i--) {
      long verdict = byAge[i];
      long stampMillis = verdict >>> 28;
      int confidence = (int) (verdict >>> 20 & 0xff);
      int sensor = (int) (verdict & 0xfffff);
      if (stampMillis + bar.lifeMillis() > nowMillis && confidence > highest[sensor]) {
        sum += (confidence - highest[sensor]) * bar.weights().of(sensor, nowMillis);
        highest[sensor] = (byte) confidence;
        byAge[--firstKept] = verdict;
        if (sum >= bar.hundredths()) {
          quorumMillis = Math.max(quorumMillis, stampMillis);
        }
      }
    }
    verdicts.removeElements(0, firstKept);
    sizeAfterCount = verdicts.size();
    atMostHundredths = sum;
  }

  /** The first so many are in order already, and the others mostly belong after them. */
  private static void sortTail(long[] values, int inOrder, int size) {
    long least = Arrays.stream(values, inOrder, size).min().orElse(Long.MAX_VALUE);
    int found = Arrays.binarySearch(values, 0, inOrder, least);
    Arrays.sort(values, found >= 0 ? found : -found - 1, size);
  }
}
