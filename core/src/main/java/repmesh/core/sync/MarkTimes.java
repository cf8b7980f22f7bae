package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;
import repmesh.core.host.Timing;

/**
 * When this seat's marks moved in the last 10 s. A receipt is never beyond its mark. The moves are
 * numbered in the order of their times.
 */
final class MarkTimes {
  /** Picks out pages. */
  interface PageTest {
    boolean test(int log, long page);
  }

  // A ring of moves, whose length is a power of two. The mark was below the page at that time.
  private int[] logs = new int[16];
  private long[] pages = new long[logs.length];
  private long[] afterMillis = new long[logs.length];
  private long first;
  private long next;

  // By log: the highest mark, and the highest whose time is not kept.
  private long[] highest = {};
  private long[] settled = {};

  private long notedMillis = NEVER;

  /** Takes each log's mark as it is now. */
  void note(long[] marks, long nowMillis) {
    if (marks.length > highest.length) {
      highest = Arrays.copyOf(highest, marks.length);
      settled = Arrays.copyOf(settled, marks.length);
    }
    for (int log = 0; log < marks.length; log++) {
      if (marks[log] > highest[log]) {
        highest[log] = marks[log];
        add(log, marks[log]);
      }
    }
    notedMillis = nowMillis;
    settle(nowMillis - Timing.PROMISE_MILLIS);
  }

  /** Forgets the times up to that one, so that those marks count as older than any. */
  void settle(long millis) {
    for (; first < next && afterMillis[placeOf(first)] <= millis; first++) {
      settled[logs[placeOf(first)]] = pages[placeOf(first)];
    }
  }

  long notedMillis() {
    return notedMillis;
  }

  /** The first move from that one on that is beyond the ceiling, or else the next to come. */
  long firstBeyond(Ceiling ceiling, long fromMove) {
    long move = Math.max(first, fromMove);
    while (move < next && pages[placeOf(move)] <= ceiling.lastPage(logs[placeOf(move)])) {
      move++;
    }
    return move;
  }

  /**
   * Until then it had marked no such page, or NEVER if it did so long ago.
   *
   * @param fromMove no earlier move is of such a page
   */
  long noneUntilMillis(PageTest such, long fromMove) {
    for (int log = 0; log < settled.length; log++) {
      if (such.test(log, settled[log])) {
        return NEVER;
      }
    }
    for (long move = Math.max(first, fromMove); move < next; move++) {
      if (such.test(logs[placeOf(move)], pages[placeOf(move)])) {
        return afterMillis[placeOf(move)];
      }
    }
    return notedMillis;
  }

  private void add(int log, long page) {
    if (next - first == logs.length) {
      grow();
    }
    int place = placeOf(next++);
    logs[place] = log;
    pages[place] = page;
    afterMillis[place] = notedMillis;
  }

  /** Each move's new place is its old one in either half. */
  private void grow() {
    int length = logs.length;
    logs = Arrays.copyOf(logs, 2 * length);
    pages = Arrays.copyOf(pages, 2 * length);
    afterMillis = Arrays.copyOf(afterMillis, 2 * length);
    System.arraycopy(logs, 0, logs, length, length);
    System.arraycopy(pages, 0, pages, length, length);
    System.arraycopy(afterMillis, 0, afterMillis, length, length);
  }

  private int placeOf(long move) {
    return (int) move & (logs.length - 1);
  }
}
