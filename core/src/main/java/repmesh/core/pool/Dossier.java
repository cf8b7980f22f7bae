package repmesh.core.pool;

import java.util.Arrays;
import repmesh.core.roster.Reporter;

/**
 * All that is held about one prefix: verdicts and notices, one {@code long} each.
 *
 * <p>A mark is, from the top: its section (2 bits), the seat (20), the low bits of a time (35) and
 * a grade (7), which is a verdict's confidence or a notice's rank. Marks are sorted by section,
 * then seat, then time, so the marks of one seat form a run. Times are recovered from the present.
 */
final class Dossier {
  /** The grade of a notice. */
  static final int CALL = 1;

  /** The grade of a notice that seconds another. */
  static final int SECOND = 2;

  private static final int GRADE_BITS = 7;
  private static final int TIME_BITS = 35;
  private static final int SEAT_BITS = 20;
  private static final int RUN_SHIFT = GRADE_BITS + TIME_BITS;

  /** Whether the prefix shows as watched. */
  boolean watched;

  /** Whether the attack quorum leads, so that more accusations need no review. */
  boolean settled;

  /** Whether such accusations have come since the last review. */
  boolean renewed;

  /** Whether its case has been told of every verdict since the last review. */
  boolean tracked;

  private long[] marks = new long[1];
  private int size;
  private int attackBound;
  private int clearBound;

  /** The marks from {@code from} up to but not including {@code to}. */
  record Range(int from, int to) {
    int size() {
      return to - from;
    }

    boolean isEmpty() {
      return to == from;
    }
  }

  /**
   * Adds a verdict, and drops those of its seat that it makes redundant.
   *
   * @return the stamp of the seat's latest verdict before it that is at least as confident, if any
   */
  long addVerdict(
      Stance stance, int seat, int confidence, long stampMillis, long lifeMillis, long nowMillis) {
    int run = run(stance.ordinal(), seat);
    int from = firstOf(run);
    int at = from;
    int highest = 0;
    long repeatsMillis = Stance.NEVER;
    for (int i = from; i < size && runAt(i) == run; i++) {
      highest = Math.max(highest, grade(i));
      long millis = millis(i, nowMillis);
      if (millis <= stampMillis) {
        at = i + 1;
        repeatsMillis = grade(i) >= confidence ? millis : repeatsMillis;
      }
    }
    if (repeatsMillis == stampMillis) {
      return repeatsMillis;
    }
    if (confidence > highest) {
      raiseBound(stance, seat, confidence - highest);
    }
    int kept = at;
    while (kept > from
        && grade(kept - 1) <= confidence
        && isCovered(from, kept - 1, stampMillis, lifeMillis, nowMillis)) {
      kept--;
    }
    replace(kept, at, mark(run, stampMillis, confidence));
    return repeatsMillis;
  }

  /** Keeps a seat's latest notice and its latest second, and tells whether this is one. */
  boolean addNotice(Stance stance, int seat, int rank, long quorumMillis, long nowMillis) {
    int run = run(2 + stance.ordinal(), seat);
    int from = firstOf(run);
    int to = from;
    for (; to < size && runAt(to) == run; to++) {
      if (grade(to) >= rank && millis(to, nowMillis) >= quorumMillis) {
        return false;
      }
    }
    // What stays is a second that is older than this, or a call that is newer.
    from += from < to && grade(from) > rank ? 1 : 0;
    to -= from < to && millis(to - 1, nowMillis) > quorumMillis ? 1 : 0;
    replace(from, to, mark(run, quorumMillis, rank));
    return true;
  }

  /** Drops the marks from before the horizon. */
  void forget(long horizonMillis, long nowMillis) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (millis(i, nowMillis) >= horizonMillis) {
        marks[kept++] = marks[i];
      }
    }
    if (kept < size) {
      size = kept;
      marks = size * 3 / 2 < marks.length ? Arrays.copyOf(marks, size) : marks;
      attackBound = 0;
      clearBound = 0;
      recountBound(Stance.ATTACK);
      recountBound(Stance.CLEAR);
    }
  }

  /** Each seat's highest confidence, summed: no tally is higher, whatever the weights. */
  int bound(Stance stance) {
    return stance == Stance.ATTACK ? attackBound : clearBound;
  }

  int size() {
    return size;
  }

  boolean hasNotices() {
    return size > 0 && runAt(size - 1) >= run(2, 0);
  }

  Range verdicts(Stance stance) {
    return section(stance.ordinal());
  }

  Range notices(Stance stance) {
    return section(2 + stance.ordinal());
  }

  /** Where the run that includes this mark ends. */
  int endOfRun(int index) {
    int end = index + 1;
    while (end < size && runAt(end) == runAt(index)) {
      end++;
    }
    return end;
  }

  int seat(int index) {
    return runAt(index) & ((1 << SEAT_BITS) - 1);
  }

  int grade(int index) {
    return (int) marks[index] & ((1 << GRADE_BITS) - 1);
  }

  long millis(int index, long nowMillis) {
    int spare = Long.SIZE - TIME_BITS;
    return nowMillis + (((marks[index] >>> GRADE_BITS) - nowMillis) << spare >> spare);
  }

  /** The highest grade among those of the marks that are from {@code sinceMillis} or later. */
  int highestGrade(int from, int to, long sinceMillis, long nowMillis) {
    int highest = 0;
    for (int i = to - 1; i >= from && millis(i, nowMillis) >= sinceMillis; i--) {
      highest = Math.max(highest, grade(i));
    }
    return highest;
  }

  /**
   * A verdict is redundant between two that are as confident and at most a life apart, since any
   * window that holds it holds one of them. The later one alone will not do: a log that arrives
   * late may complete a quorum that had ended before it.
   */
  private boolean isCovered(int from, int index, long laterMillis, long lifeMillis, long now) {
    if (millis(index, now) == laterMillis) {
      return true;
    }
    for (int i = index - 1; i >= from; i--) {
      if (grade(i) >= grade(index)) {
        return laterMillis - millis(i, now) <= lifeMillis;
      }
    }
    return false;
  }

  private void recountBound(Stance stance) {
    Range range = verdicts(stance);
    for (int from = range.from(), to; from < range.to(); from = to) {
      to = endOfRun(from);
      raiseBound(stance, seat(from), highestGrade(from, to, Long.MIN_VALUE, 0));
    }
  }

  private void raiseBound(Stance stance, int seat, int confidence) {
    if (!Reporter.isGuest(seat)) {
      attackBound += stance == Stance.ATTACK ? confidence : 0;
      clearBound += stance == Stance.CLEAR ? confidence : 0;
    }
  }

  private void replace(int from, int to, long mark) {
    int newSize = size - (to - from) + 1;
    if (newSize > marks.length) {
      marks = Arrays.copyOf(marks, newSize + newSize / 4);
    }
    if (to != from + 1) {
      System.arraycopy(marks, to, marks, from + 1, size - to);
    }
    marks[from] = mark;
    size = newSize;
  }

  private Range section(int section) {
    return new Range(firstOf(run(section, 0)), firstOf(run(section + 1, 0)));
  }

  private int firstOf(int run) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (runAt(middle) < run) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int runAt(int index) {
    return (int) (marks[index] >>> RUN_SHIFT);
  }

  private static int run(int section, int seat) {
    return section << SEAT_BITS | seat;
  }

  private static long mark(int run, long millis, int grade) {
    return (long) run << RUN_SHIFT | (millis & ((1L << TIME_BITS) - 1)) << GRADE_BITS | grade;
  }
}
