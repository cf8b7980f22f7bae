package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Reporter;

/**
 * All that is held about one prefix: its {@link Mark}s, sorted by run and then by time.
 *
 * <p>If its marks are on the disk as well, it may be <i>shelved</i>: it then keeps only its flags,
 * and bounds that every further verdict raises.
 */
public final class Dossier {
  /** The object, its array's header and its place in a table. */
  private static final int OVERHEAD_BYTES = 72;

  /** More than all seats can give, and far from overflow. */
  static final int MAX_BOUND = 1 << 30;

  /** A run with no more marks than this is quicker to walk than to search. */
  private static final int SHORT_RUN = 4;

  private static final long[] NO_MARKS = {};

  /** Whether its marks are on the disk. */
  public boolean spilled;

  /** Where on the disk they are, or null for a {@link Cellar}, which then keeps its watch too. */
  @Nullable Folder folder;

  /** Whether the prefix shows as watched. */
  public boolean watched;

  /** Whether the attack quorum leads, so that more accusations need no review. */
  public boolean settled;

  /** Whether such accusations have come since the last review. */
  public boolean renewed;

  /** Whether its case has been told of every verdict since the last review. */
  public boolean tracked;

  /** Whether its case is to be reviewed as soon as the node has caught up. */
  public boolean deferred;

  private boolean shelved;
  private boolean hadNotices;
  private long[] marks = NO_MARKS;
  private int size;
  private int attackBound;
  private int clearBound;

  /** The marks from {@code from} up to but not including {@code to}. */
  public record Range(int from, int to) {
    public int size() {
      return to - from;
    }

    public boolean isEmpty() {
      return to == from;
    }
  }

  /** A dossier of which only an upper bound is known. */
  static Dossier shelved(int bound, boolean hasNotices) {
    var dossier = new Dossier();
    dossier.spilled = true;
    dossier.shelved = true;
    dossier.hadNotices = hasNotices;
    dossier.attackBound = bound;
    dossier.clearBound = bound;
    return dossier;
  }

  /**
   * Adds a mark unless it is redundant, and drops those of its run that it makes so. A run thus
   * holds at most two verdicts of each confidence in any one life.
   *
   * @return false if it surely makes no new quorum: a notice that is known, or a repeat of a
   *     verdict that outlives all there are so far
   */
  boolean add(long mark, long lifeMillis, long nowMillis, Spares spares) {
    if (shelved) {
      hadNotices |= Mark.isNotice(mark);
      raiseBound(Mark.stance(mark), Mark.seat(mark), Mark.isNotice(mark) ? 0 : Mark.grade(mark));
      return true;
    }
    if (size == marks.length) {
      move(size + 1, spares);
    }
    if (Mark.isNotice(mark)) {
      return addNotice(mark, nowMillis);
    }
    long repeatsMillis = addVerdict(mark, lifeMillis, nowMillis);
    return repeatsMillis == Stance.NEVER
        || repeatsMillis + lifeMillis <= nowMillis + Mark.AHEAD_MILLIS;
  }

  void shelve(Spares spares) {
    hadNotices = hasNotices();
    shelved = true;
    spares.give(marks);
    marks = NO_MARKS;
    size = 0;
  }

  /** Takes the place of all its marks with these, which are best sorted by run and time. */
  void unshelve(LongArrayList read, long lifeMillis, long nowMillis, Spares spares) {
    shelved = false;
    marks = spares.take(read.size());
    size = 0;
    attackBound = 0;
    clearBound = 0;
    for (int i = 0; i < read.size(); i++) {
      add(read.getLong(i), lifeMillis, nowMillis, spares);
    }
    shrink(spares);
  }

  public boolean isShelved() {
    return shelved;
  }

  /** What it takes of the memory for marks. */
  long bytes() {
    return shelved ? 0 : OVERHEAD_BYTES + (long) Long.BYTES * marks.length;
  }

  boolean isInCellar() {
    return spilled && folder == null;
  }

  void copy(int from, long[] into, int at, int count) {
    System.arraycopy(marks, from, into, at, count);
  }

  long mark(int index) {
    return marks[index];
  }

  /** Drops the marks from before the horizon. */
  void forget(long horizonMillis, long nowMillis, Spares spares) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (millis(i, nowMillis) >= horizonMillis) {
        marks[kept++] = marks[i];
      }
    }
    if (kept < size) {
      size = kept;
      shrink(spares);
      attackBound = 0;
      clearBound = 0;
      recountBound(Stance.ATTACK);
      recountBound(Stance.CLEAR);
    }
  }

  /** Each seat's highest confidence, summed: no tally is higher, whatever the weights. */
  public int bound(Stance stance) {
    return stance == Stance.ATTACK ? attackBound : clearBound;
  }

  public int size() {
    return size;
  }

  public boolean hasNotices() {
    return shelved ? hadNotices : size > 0 && Mark.isNotice(marks[size - 1]);
  }

  public Range verdicts(Stance stance) {
    return section(stance.ordinal());
  }

  public Range notices(Stance stance) {
    return section(Mark.FIRST_NOTICES + stance.ordinal());
  }

  /** Where the run that includes this mark ends. */
  int endOfRun(int index) {
    int end = index + 1;
    while (end < size && runAt(end) == runAt(index)) {
      end++;
    }
    return end;
  }

  public int seat(int index) {
    return Mark.seat(marks[index]);
  }

  public int grade(int index) {
    return Mark.grade(marks[index]);
  }

  public long millis(int index, long nowMillis) {
    return Mark.millis(marks[index], nowMillis);
  }

  /** The highest grade among those of the marks that are from {@code sinceMillis} or later. */
  int highestGrade(int from, int to, long sinceMillis, long nowMillis) {
    int highest = 0;
    for (int i = to - 1; i >= from && millis(i, nowMillis) >= sinceMillis; i--) {
      highest = Math.max(highest, grade(i));
    }
    return highest;
  }

  /** Returns the stamp of the seat's latest verdict before it that is as confident, if any. */
  private long addVerdict(long mark, long lifeMillis, long nowMillis) {
    int run = Mark.run(mark);
    int confidence = Mark.grade(mark);
    long stampMillis = Mark.millis(mark, nowMillis);
    int from = firstOf(run);
    boolean isLong = from + SHORT_RUN < size && runAt(from + SHORT_RUN) == run;
    int runEnd = isLong ? firstOf(run + 1) : from;
    while (runEnd < size && runAt(runEnd) == run) {
      runEnd++;
    }
    int at = firstAfter(stampMillis, from, runEnd, nowMillis);
    int repeated = at - 1;
    while (repeated >= from && grade(repeated) < confidence) {
      repeated--;
    }
    long repeatsMillis = repeated < from ? Stance.NEVER : millis(repeated, nowMillis);
    if (repeatsMillis == stampMillis
        || isCoveredAfter(repeatsMillis, confidence, at, runEnd, lifeMillis, nowMillis)) {
      return repeatsMillis;
    }
    int highest =
        repeated < from ? highestGrade(from, runEnd, Long.MIN_VALUE, nowMillis) : confidence;
    if (confidence > highest) {
      raiseBound(Mark.stance(mark), Mark.seat(mark), confidence - highest);
    }
    int kept = at;
    while (kept > from
        && grade(kept - 1) <= confidence
        && isCovered(from, kept - 1, stampMillis, lifeMillis, nowMillis)) {
      kept--;
    }
    // A reporter chooses the ages of its accusations, so they can come in any order of time.
    int next = at;
    while (next < runEnd
        && grade(next) <= confidence
        && isCoveredAfter(stampMillis, grade(next), next + 1, runEnd, lifeMillis, nowMillis)) {
      next++;
    }
    replace(kept, next, mark);
    return repeatsMillis;
  }

  /** Keeps a seat's latest notice and its latest second, and tells whether this is one. */
  private boolean addNotice(long mark, long nowMillis) {
    int run = Mark.run(mark);
    int rank = Mark.grade(mark);
    long quorumMillis = Mark.millis(mark, nowMillis);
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
    replace(from, to, mark);
    return true;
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

  /** Whether a verdict of this grade is redundant between an earlier one and one of these marks. */
  private boolean isCoveredAfter(
      long earlierMillis, int grade, int from, int to, long lifeMillis, long nowMillis) {
    for (int i = from; i < to; i++) {
      if (grade(i) >= grade) {
        return earlierMillis >= millis(i, nowMillis) - lifeMillis;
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
      attackBound = Math.min(MAX_BOUND, attackBound + (stance == Stance.ATTACK ? confidence : 0));
      clearBound = Math.min(MAX_BOUND, clearBound + (stance == Stance.CLEAR ? confidence : 0));
    }
  }

  private void replace(int from, int to, long mark) {
    int newSize = size - (to - from) + 1;

    if (to != from + 1) {
      System.arraycopy(marks, to, marks, from + 1, size - to);
    }
    marks[from] = mark;
    size = newSize;
  }

  private Range section(int section) {
    return new Range(firstOf(Mark.run(section, 0)), firstOf(Mark.run(section + 1, 0)));
  }

  private int firstOf(int run) {
    // Marks that are read back come in order, so their run is the last or a new one.
    if (size == 0
        || (runAt(size - 1) <= run && (size <= SHORT_RUN || runAt(size - 1 - SHORT_RUN) < run))) {
      int first = size;
      while (first > 0 && runAt(first - 1) == run) {
        first--;
      }
      return first;
    }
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

  /** The first of these marks of one run that is later than that time, or {@code to}. */
  private int firstAfter(long stampMillis, int from, int to, long nowMillis) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (millis(middle, nowMillis) <= stampMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void shrink(Spares spares) {
    if (2 * size < marks.length) {
      move(size, spares);
    }
  }

  private void move(int length, Spares spares) {
    long[] moved = spares.take(length);
    System.arraycopy(marks, 0, moved, 0, size);
    spares.give(marks);
    marks = moved;
  }

  private int runAt(int index) {
    return Mark.run(marks[index]);
  }
}
