package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The scores that one prefix has given, so that judging it again adds only what is new. A claim is
 * a seat's word on one side. It is scored once for as long as its minute stays open, however often
 * it is repeated, and a seat that takes both sides is scored on both.
 */
final class Marks {
  /** Minutes are kept modulo this, which is far longer than a mark matters. */
  private static final int MINUTES = 1 << 9;

  private static final int CLAIM_SHIFT = 10;
  private static final int WRONG = 1;
  private static final int NO_MARK = -1;

  /** Sorted. Each is a claim, a minute and whether the claim was wrong. */
  private int[] marks = {};

  /** What one hearing found, in any order. */
  static final class Findings {
    private final IntArrayList found = new IntArrayList();
    private final int firstOpen;

    /** Whether they rest only on confirmations from before the node caught up. */
    private final boolean areOld;

    Findings(int firstOpen, boolean areOld) {
      this.areOld = areOld;
      this.firstOpen = firstOpen;
    }

    void add(int seat, boolean attack, long stampMillis, boolean wrong) {
      int openMinute = Minutes.of(stampMillis) - firstOpen;
      if (openMinute >= 0 && openMinute < Minutes.OPEN) {
        found.add(pack(2 * seat + (attack ? 1 : 0), openMinute, wrong));
      }
    }
  }

  /** Enters in the ledger the findings that are new. Of a claim's repeats, the earliest counts. */
  void enter(Findings findings, Ledger ledger) {
    int[] found = findings.found.toIntArray();
    Arrays.sort(found);
    var next = new IntArrayList(Math.max(marks.length, found.length));
    int old = 0;
    for (int i = 0; i < found.length; ) {
      int claim = claim(found[i]);
      while (old < marks.length && claim(marks[old]) < claim) {
        next.add(marks[old++]);
      }
      int mark = old < marks.length && claim(marks[old]) == claim ? marks[old++] : NO_MARK;
      for (; i < found.length && claim(found[i]) == claim; i++) {
        mark = enter(mark, found[i], findings, ledger);
      }
      next.add(mark);
    }
    next.addElements(next.size(), marks, old, marks.length - old);
    marks = next.toIntArray();
  }

  boolean isAnyWrong() {
    return Arrays.stream(marks).anyMatch(Marks::isWrong);
  }

  /** Returns the claim's mark after a finding. A quorum that arrives late may yet bear it out. */
  private static int enter(int mark, int finding, Findings findings, Ledger ledger) {
    int seat = claim(finding) / 2;
    int minute = findings.firstOpen + minute(finding);
    if (mark != NO_MARK) {
      int since = Math.floorMod(minute - minute(mark) + Minutes.OPEN, MINUTES) - Minutes.OPEN;
      if (since == 0 && isWrong(mark) && !isWrong(finding)) {
        ledger.add(seat, minute, true, -1);
      } else if (since < Minutes.OPEN) {
        return mark;
      }
    }
    if (findings.areOld) {
      ledger.addOld(seat, minute, isWrong(finding));
    } else {
      ledger.add(seat, minute, isWrong(finding), 1);
    }
    return pack(claim(finding), minute, isWrong(finding));
  }

  private static int pack(int claim, int minute, boolean wrong) {
    return claim << CLAIM_SHIFT | (minute % MINUTES) << 1 | (wrong ? WRONG : 0);
  }

  private static int claim(int mark) {
    return mark >>> CLAIM_SHIFT;
  }

  private static int minute(int mark) {
    return (mark >>> 1) % MINUTES;
  }

  private static boolean isWrong(int mark) {
    return (mark & WRONG) != 0;
  }
}
