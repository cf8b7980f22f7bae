package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The scores that one prefix has given, so that judging it again adds only what is new. A seat is
 * scored once for as long as a minute stays open, however often it repeats itself.
 */
final class Marks {
  /** Minutes are kept modulo this, which is far longer than a mark matters. */
  private static final int MINUTES = 1 << 10;

  private static final int SEAT_SHIFT = 11;
  private static final int WRONG = 1;

  /** Sorted. Each is a seat, a minute and whether the claim was wrong. */
  private int[] marks = {};

  /** The claims of one hearing, each wrong or right, in any order. */
  static final class Findings {
    private final IntArrayList found = new IntArrayList();
    private final int firstOpen;

    Findings(int firstOpen) {
      this.firstOpen = firstOpen;
    }

    void add(int seat, int minute, boolean wrong) {
      if (minute >= firstOpen && minute < firstOpen + Minutes.OPEN) {
        found.add(seat << SEAT_SHIFT | (minute - firstOpen) << 1 | (wrong ? WRONG : 0));
      }
    }
  }

  /** Enters in the ledger the findings that are new. Of a seat's claims, the earliest counts. */
  void enter(Findings findings, Ledger ledger) {
    int[] found = findings.found.toIntArray();
    Arrays.sort(found);
    var next = new IntArrayList(Math.max(marks.length, found.length));
    int old = 0;
    for (int i = 0; i < found.length; ) {
      int seat = seat(found[i]);
      while (old < marks.length && seat(marks[old]) < seat) {
        next.add(marks[old++]);
      }
      int mark = old < marks.length && seat(marks[old]) == seat ? marks[old++] : -1;
      for (; i < found.length && seat(found[i]) == seat; i++) {
        mark = enter(mark, found[i], findings.firstOpen, ledger);
      }
      next.add(mark);
    }
    next.addElements(next.size(), marks, old, marks.length - old);
    marks = next.toIntArray();
  }

  /** Returns the seat's mark after a finding. A claim of the same minute may change its score. */
  private static int enter(int mark, int finding, int firstOpen, Ledger ledger) {
    int seat = seat(finding);
    int minute = firstOpen + minute(finding);
    if (mark >= 0) {
      int since = Math.floorMod(minute - minute(mark) + Minutes.OPEN, MINUTES) - Minutes.OPEN;
      if (since == 0 && isWrong(mark) && !isWrong(finding)) {
        ledger.add(seat, minute, true, -1);
      } else if (since < Minutes.OPEN) {
        return mark;
      }
    }
    ledger.add(seat, minute, isWrong(finding), 1);
    return seat << SEAT_SHIFT | (minute % MINUTES) << 1 | (finding & WRONG);
  }

  private static int seat(int mark) {
    return mark >>> SEAT_SHIFT;
  }

  private static int minute(int mark) {
    return (mark >>> 1) % MINUTES;
  }

  private static boolean isWrong(int mark) {
    return (mark & WRONG) != 0;
  }
}
