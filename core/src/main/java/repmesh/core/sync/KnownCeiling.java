package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import java.util.BitSet;
import repmesh.core.gossip.AwaitedPages;

/** How one ceiling stands to this node's pages and marks. */
final class KnownCeiling {
  private final Ceiling ceiling;
  private final BitSet namers = new BitSet();
  private long usedMillis;
  private long ownMillis = NEVER;

  /** Whether a mark has gone beyond it, so that its time can rise no more. */
  private boolean isPassed;

  /** No earlier move of a mark is beyond it. */
  private long firstMoveBeyond;

  /** The logs before this one have all their pages here. */
  private int heldLogs;

  private boolean canOthersHold = true;

  KnownCeiling(Ceiling ceiling) {
    this.ceiling = ceiling;
  }

  Ceiling ceiling() {
    return ceiling;
  }

  /** It has been made again, or this seat names it. A marked page may since have been given up. */
  void use(long nowMillis) {
    usedMillis = nowMillis;
    isPassed = false;
  }

  long usedMillis() {
    return usedMillis;
  }

  void namedBy(int seat) {
    namers.set(seat);
  }

  int namers() {
    return namers.cardinality();
  }

  /** This seat's {@link CeilingTime} for it, or NEVER. */
  CeilingTime ownTime() {
    return new CeilingTime(ceiling.hash(), ownMillis);
  }

  /** Whether this node has every page under it that it awaits. */
  boolean isHeld() {
    return heldLogs == ceiling.logs();
  }

  /** Whether it lists no more than this seat would have, when that had its pages. */
  boolean canOthersHold() {
    return canOthersHold;
  }

  void review(AwaitedPages pages, MarkTimes marks) {
    while (!isHeld() && pages.hasAllUpTo(heldLogs, ceiling.lastPage(heldLogs))) {
      canOthersHold &= ceiling.lastPage(heldLogs) <= pages.lastToList(heldLogs);
      heldLogs++;
    }
    if (!isPassed) {
      firstMoveBeyond = marks.firstBeyond(ceiling, firstMoveBeyond);
      long untilMillis =
          marks.noneUntilMillis(
              (log, page) ->
                  page > ceiling.lastPage(log)
                      && pages.lastThatCounts(log, page) > ceiling.lastPage(log),
              firstMoveBeyond);
      isPassed = untilMillis < marks.notedMillis();
      ownMillis = Math.max(ownMillis, untilMillis);
    }
  }
}
