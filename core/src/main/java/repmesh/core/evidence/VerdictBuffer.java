package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import repmesh.core.roster.Reporter;

/** Verdicts of one chain, unpacked for a tally. A vote is a reporter and a confidence. */
final class VerdictBuffer {
  static final int CONFIDENCE_BITS = 7;

  private static final int DIGIT_BITS = 7;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private long[] stamps = new long[16];
  private int[] votes = new int[stamps.length];
  private long[] spareStamps = {};
  private int[] spareVotes = {};
  private final int[] places = new int[DIGITS];
  private int[] oldestOfSeat = {};
  private int size;

  static int vote(int reporter, int confidence) {
    return reporter << CONFIDENCE_BITS | confidence;
  }

  static int reporterOf(int vote) {
    return vote >>> CONFIDENCE_BITS;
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

  int voteAt(int index) {
    return votes[index];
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

  void resize(int next) {
    size = next;
  }

  void retainFrom(int first, IntPredicate isKept) {
    int before = size;
    size = first;
    for (int i = first; i < before; i++) {
      if (isKept.test(i)) {
        add(stamps[i], votes[i]);
      }
    }
  }

  void clear() {
    size = 0;
  }

  /** Comes before {@link #add}. */
  void makeRoomFor(int more) {
    if (size + more > stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * (size + more));
      votes = Arrays.copyOf(votes, stamps.length);
    }
  }

  void add(long stampMillis, int vote) {
    stamps[size] = stampMillis;
    votes[size++] = vote;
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

  /**
   * Drops each verdict that lies between two of its reporter's that are at least as confident and
   * at most a life apart. Any life that has it has one of those, so no tally changes, past or
   * future. Each reporter's are left newest first, as they mostly come.
   */
  void dropRepeats(long lifeMillis) {
    if (!dropRepeatsInOrder(lifeMillis)) {
      sortNewestFirst();
      dropRepeatsInOrder(lifeMillis);
    }
  }

  /** Stops at a verdict that is newer than its reporter's last, and tells whether it met none. */
  private boolean dropRepeatsInOrder(long lifeMillis) {
    var ofGuests = new Int2IntOpenHashMap(0);
    makeSpares();
    int[] newer = spareVotes;
    boolean isInOrder = true;
    for (int i = 0; i < size; i++) {
      int middle = noteOldest(i, ofGuests);
      if (middle >= 0 && stamps[middle] < stamps[i]) {
        isInOrder = false;
        break;
      }
      while (middle >= 0
          && newer[middle] >= 0
          && confidence(middle) <= Math.min(confidence(i), confidence(newer[middle]))
          && stamps[newer[middle]] - stamps[i] <= lifeMillis) {
        votes[middle] = 0;
        middle = newer[middle];
      }
      newer[i] = middle;
    }
    Arrays.fill(oldestOfSeat, 0);
    int before = size;
    clear();
    for (int i = 0; i < before; i++) {
      stamps[size] = stamps[i];
      votes[size] = votes[i];
      size += Integer.signum(votes[i]);
    }
    return isInOrder;
  }

  private void makeSpares() {
    if (spareStamps.length < stamps.length) {
      spareStamps = new long[stamps.length];
      spareVotes = new int[stamps.length];
    }
  }

  /** Returns the verdict that was its reporter's oldest until now, or -1. Both tables add one. */
  private int noteOldest(int verdict, Int2IntOpenHashMap ofGuests) {
    int reporter = reporter(verdict);
    if (Reporter.isGuest(reporter)) {
      return ofGuests.put(reporter, verdict + 1) - 1;
    }
    oldestOfSeat = IntArrays.grow(oldestOfSeat, reporter + 1);
    int before = oldestOfSeat[reporter] - 1;
    oldestOfSeat[reporter] = verdict + 1;
    return before;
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
