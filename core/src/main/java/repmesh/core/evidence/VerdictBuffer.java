package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;

/** Verdicts of one key, unpacked for a tally. A vote is a reporter and a confidence. */
final class VerdictBuffer {
  static final int CONFIDENCE_BITS = 7;

  private static final int DIGIT_BITS = 7;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private long[] stamps = new long[16];
  private int[] votes = new int[stamps.length];
  private long[] spareStamps = {};
  private int[] spareVotes = {};
  private final int[] places = new int[DIGITS];
  private int size;

  static int vote(int reporter, int confidence) {
    return reporter << CONFIDENCE_BITS | confidence;
  }

  static int confidenceOf(int vote) {
    return vote & ((1 << CONFIDENCE_BITS) - 1);
  }

  int size() {
    return size;
  }

  long stampMillis(int index) {
    return stamps[index];
  }

  int reporter(int index) {
    return votes[index] >>> CONFIDENCE_BITS;
  }

  int confidence(int index) {
    return votes[index] & ((1 << CONFIDENCE_BITS) - 1);
  }

  /** For loops over many verdicts. It is replaced as the buffer grows or is sorted. */
  long[] stamps() {
    return stamps;
  }

  /** Likewise. */
  int[] votes() {
    return votes;
  }

  void dropFirst(int count) {
    size -= count;
    System.arraycopy(stamps, count, stamps, 0, size);
    System.arraycopy(votes, count, votes, 0, size);
  }

  /** Drops those that are stamped after that time, but for so many of the first. */
  void dropAfter(long millis, int first) {
    int kept = first;
    for (int i = first; i < size; i++) {
      stamps[kept] = stamps[i];
      votes[kept] = votes[i];
      kept += stamps[i] <= millis ? 1 : 0;
    }
    size = kept;
  }

  void resize(int next) {
    size = next;
  }

  void clear() {
    size = 0;
  }

  void makeRoomFor(int more) {
    if (size + more > stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * (size + more));
      votes = Arrays.copyOf(votes, stamps.length);
    }
  }

  /** A radix sort, so that no choice of stamps makes it slow. */
  void sortNewestFirst() {
    long newest = NEVER;
    long oldest = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      newest = Math.max(newest, stamps[i]);
      oldest = Math.min(oldest, stamps[i]);
    }
    makeSpares();
    for (int shift = 0; (newest - oldest) >> shift > 0; shift += DIGIT_BITS) {
      sortByDigitOfAge(newest, shift);
    }
  }

  private void makeSpares() {
    if (spareStamps.length < stamps.length) {
      spareStamps = new long[stamps.length];
      spareVotes = new int[stamps.length];
    }
  }

  private void sortByDigitOfAge(long newest, int shift) {
    long[] fromStamps = stamps;
    int[] fromVotes = votes;
    stamps = spareStamps;
    votes = spareVotes;
    spareStamps = fromStamps;
    spareVotes = fromVotes;
    Arrays.fill(places, 0);
    for (int i = 0; i < size; i++) {
      places[(int) ((newest - fromStamps[i]) >> shift) & (DIGITS - 1)]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      places[digit] += places[digit - 1];
    }
    for (int i = size - 1; i >= 0; i--) {
      int place = --places[(int) ((newest - fromStamps[i]) >> shift) & (DIGITS - 1)];
      stamps[place] = fromStamps[i];
      votes[place] = fromVotes[i];
    }
  }
}
