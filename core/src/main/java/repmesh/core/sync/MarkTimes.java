package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import repmesh.core.host.Timing;

/** When this seat's marks moved in the last 10 s. A receipt is never beyond its mark. */
final class MarkTimes {
  /** Picks out pages. */
  interface PageTest {
    boolean test(int log, long page);
  }

  /** The mark was still below that page at that time. */
  private record Move(int log, long page, long afterMillis) {}

  /** Oldest first. */
  private final Deque<Move> recent = new ArrayDeque<>();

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
        recent.add(new Move(log, marks[log], notedMillis));
      }
    }
    notedMillis = nowMillis;
    settle(nowMillis - Timing.PROMISE_MILLIS);
  }

  /** Forgets the times up to that one, so that those marks count as older than any. */
  void settle(long millis) {
    while (!recent.isEmpty() && recent.element().afterMillis <= millis) {
      Move old = recent.remove();
      settled[old.log] = old.page;
    }
  }

  long notedMillis() {
    return notedMillis;
  }

  /** Until then it had marked no such page, or NEVER if it did so long ago. */
  long noneUntilMillis(PageTest such) {
    for (int log = 0; log < settled.length; log++) {
      if (such.test(log, settled[log])) {
        return NEVER;
      }
    }
    for (Move move : recent) {
      if (such.test(move.log, move.page)) {
        return move.afterMillis;
      }
    }
    return notedMillis;
  }
}
