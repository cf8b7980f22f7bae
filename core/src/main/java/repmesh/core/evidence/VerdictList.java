package repmesh.core.evidence;

import static repmesh.core.evidence.PackedVerdict.confidence;
import static repmesh.core.evidence.PackedVerdict.time;
import static repmesh.core.evidence.PackedVerdict.voter;

import java.util.Arrays;

/** The {@link PackedVerdict}s of one prefix, while they are tallied or rewritten. It is reused. */
final class VerdictList {
  private final long lifeMillis;
  private long[] verdicts = new long[16];
  private long[] spare = {};
  private int[] stack = {};
  private int size;
  private int attacks;
  private int repeats;
  private int attackBound;
  private int clearBound;
  private long horizonMillis;

  VerdictList(long lifeMillis) {
    this.lifeMillis = lifeMillis;
  }

  void reset(long newHorizonMillis) {
    horizonMillis = newHorizonMillis;
    size = 0;
    attacks = 0;
    repeats = 0;
    attackBound = 0;
    clearBound = 0;
  }

  /** Leaves out what has expired. */
  void add(int voter, int confidence, long stampMillis) {
    if (PackedVerdict.isInRange(stampMillis - horizonMillis)) {
      // Storing a reference costs a memory fence in the collector's barrier, even if it is the
      // same.
      if (size == verdicts.length) {
        verdicts = Arrays.copyOf(verdicts, 2 * size);
      }
      verdicts[size++] = PackedVerdict.of(voter, stampMillis - horizonMillis, confidence);
    }
  }

  /**
   * Sorts the verdicts, drops those that no tally needs, and works out the bounds.
   *
   * @param unsorted how many came first, in any order. The rest came sorted.
   */
  void finish(int unsorted) {
    if (unsorted > 0 && size > 1) {
      merge(unsorted);
    }
    dropNeedless();
    countBounds();
  }

  /** Takes a reporter's verdicts after that time out of a finished list. */
  void forgetBetween(int reporter, long afterMillis, long untilMillis) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (PackedVerdict.reporter(verdicts[i]) != reporter
          || stampMillis(i) <= afterMillis
          || stampMillis(i) > untilMillis) {
        verdicts[kept++] = verdicts[i];
      }
    }
    size = kept;
    repeats = 0;
    finish(0);
  }

  int size() {
    return size;
  }

  /** How many are accusations. They come first. */
  int attacks() {
    return attacks;
  }

  /** How many are beyond their voters' second. Each takes several times as long to read. */
  int repeats() {
    return repeats;
  }

  /** Each seat's highest confidence, summed. */
  int bound(Stance stance) {
    return stance == Stance.ATTACK ? attackBound : clearBound;
  }

  long get(int index) {
    return verdicts[index];
  }

  /** The index of the first verdict of a higher voter, or else the size. */
  int firstAfter(int voter) {
    // No verdict has this confidence, so it is never found.
    return ~Arrays.binarySearch(verdicts, 0, size, PackedVerdict.of(voter + 1, 0, 0) - 1);
  }

  long stampMillis(int index) {
    return horizonMillis + time(verdicts[index]);
  }

  long horizonMillis() {
    return horizonMillis;
  }

  /** Two verdicts of one voter are common, and never worth the search. */
  private void dropNeedless() {
    int kept = 0;
    for (int from = 0; from < size; ) {
      int voter = voter(verdicts[from]);
      if (from + 2 < size && voter(verdicts[from + 2]) == voter) {
        int to = from + 3;
        while (to < size && voter(verdicts[to]) == voter) {
          to++;
        }
        int end = keepNeeded(from, to, kept);
        repeats += Math.max(0, end - kept - 2);
        kept = end;
        from = to;
      } else {
        verdicts[kept++] = verdicts[from++];
      }
    }
    size = kept;
  }

  private void countBounds() {
    attacks = size;
    while (attacks > 0 && !PackedVerdict.isAttack(verdicts[attacks - 1])) {
      attacks--;
    }
    attackBound = boundOf(0, attacks);
    clearBound = boundOf(attacks, size);
  }

  private int boundOf(int from, int to) {
    int sum = 0;
    int lastVoter = -1;
    int highest = 0;
    for (int i = from; i < to; i++) {
      // Repeats come at random, so a branch on them would often be mispredicted.
      int counted = highest & ((voter(verdicts[i]) - lastVoter - 1) >> (Integer.SIZE - 1));
      highest = Math.max(counted, PackedVerdict.bound(verdicts[i]));
      sum += highest - counted;
      lastVoter = voter(verdicts[i]);
    }
    return sum;
  }

  private void merge(int unsorted) {
    Arrays.sort(verdicts, 0, unsorted);
    reserve(unsorted);
    System.arraycopy(verdicts, 0, spare, 0, unsorted);
    int sorted = unsorted;
    int to = 0;
    for (int i = 0; i < unsorted; i++) {
      while (sorted < size && verdicts[sorted] < spare[i]) {
        verdicts[to++] = verdicts[sorted++];
      }
      verdicts[to++] = spare[i];
    }
  }

  /**
   * Moves one voter's verdicts down to {@code start}, and returns where they then end. A verdict is
   * dropped between two that are as confident and at most a life apart, since any window that holds
   * it holds one of them. The later one alone will not do: a log that arrives late may complete a
   * quorum that had ended before it. So at most two of each confidence stay in any one life.
   */
  private int keepNeeded(int from, int to, int start) {
    reserve(to - from);
    // First the time of the next verdict that is as confident as each.
    int depth = 0;
    for (int i = to - 1; i >= from; i--) {
      depth = popLessConfident(depth, verdicts[i]);
      spare[i - from] = depth == 0 ? Long.MAX_VALUE : time(verdicts[stack[depth - 1]]);
      stack[depth++] = i;
    }
    int end = start;
    depth = 0;
    for (int i = from; i < to; i++) {
      long verdict = verdicts[i];
      long nextTime = spare[i - from];
      depth = popLessConfident(depth, verdict);
      boolean isCovered = depth > 0 && nextTime - time(verdicts[stack[depth - 1]]) <= lifeMillis;
      if (!isCovered && nextTime != time(verdict)) {
        verdicts[end] = verdict;
        stack[depth++] = end++;
      }
    }
    return end;
  }

  private void reserve(int length) {
    if (spare.length < length) {
      spare = new long[2 * length];
      stack = new int[2 * length];
    }
  }

  private int popLessConfident(int depth, long verdict) {
    while (depth > 0 && confidence(verdicts[stack[depth - 1]]) < confidence(verdict)) {
      depth--;
    }
    return depth;
  }
}
