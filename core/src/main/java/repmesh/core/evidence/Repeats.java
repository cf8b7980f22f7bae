package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import repmesh.core.roster.Reporter;

/**
 * Drops each verdict that lies between two of its reporter's that are at least as confident and at
 * most a life apart. Any life that has it has one of those, so no tally changes, past or future.
 */
final class Repeats {
  private final PageTable pages;
  private final long lifeMillis;
  private long[] rows = {};
  private int[] older = {};
  private int[] newestOfSeat = {};

  Repeats(PageTable pages, long lifeMillis) {
    this.pages = pages;
    this.lifeMillis = lifeMillis;
  }

  /** Of the packed verdicts in that range, which stay in order. Returns where they end now. */
  int drop(int[] verdicts, int first, int end) {
    int count = end - first;
    rows = LongArrays.grow(rows, count, 0);
    older = IntArrays.grow(older, count, 0);
    int seats = 0;
    pages.rowsOf(verdicts, first, count, rows, 0);
    for (int i = 0; i < count; i++) {
      seats |= PageTable.reporterIn(rows[i]);
    }
    newestOfSeat = IntArrays.grow(newestOfSeat, seats % Reporter.FIRST_GUEST + 1, 0);
    // A refill leaves a few out of order, and a sort costs far more than to keep them.
    if (mark(verdicts, first, count, IntArrays.EMPTY_ARRAY) > count / 2) {
      int[] byStamp = new int[count];
      Arrays.setAll(byStamp, i -> i);
      LongArrays.radixSortIndirect(byStamp, rows, 0, count, true);
      var _ = mark(verdicts, first, count, byStamp);
    }
    int kept = first;
    for (int at = first; at < end; at++) {
      verdicts[kept] = verdicts[at];
      kept += verdicts[at] == 0 ? 0 : 1;
    }
    return kept;
  }

  /** It passes over each verdict that is older than its reporter's last, and returns how many. */
  private int mark(int[] verdicts, int first, int count, int[] order) {
    int passed = 0;
    var ofGuests = new Int2IntOpenHashMap(0);
    Arrays.fill(newestOfSeat, 0);
    for (int step = 0; step < count; step++) {
      int i = order.length == 0 ? step : order[step];
      int confidence = VerdictBuffer.confidenceOf(verdicts[first + i]);
      if (confidence == 0) {
        continue;
      }
      int reporter = PageTable.sourceIn(rows[i]);
      boolean isGuest = Reporter.isGuest(reporter);
      // Both tables add one.
      int middle = (isGuest ? ofGuests.get(reporter) : newestOfSeat[reporter]) - 1;
      if (middle >= 0 && rows[middle] > rows[i]) {
        passed++;
        continue;
      }
      if (isGuest) {
        ofGuests.put(reporter, i + 1);
      } else {
        newestOfSeat[reporter] = i + 1;
      }
      while (middle >= 0
          && older[middle] >= 0
          && VerdictBuffer.confidenceOf(verdicts[first + middle])
              <= Math.min(confidence, VerdictBuffer.confidenceOf(verdicts[first + older[middle]]))
          && PageTable.stampMillisIn(rows[i] - rows[older[middle]]) <= lifeMillis) {
        verdicts[first + middle] = 0;
        middle = older[middle];
      }
      older[i] = middle;
    }
    return passed;
  }
}
