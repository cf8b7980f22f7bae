package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import repmesh.core.roster.Roster;

/**
 * Who besides the seats in force has a say in where a log ends, after a change of roster.
 *
 * @param term the one in force
 * @param pasts the earlier terms from which this node has yet to take the log over
 * @param newest the seats of the newest roster, if this node has yet to learn the log. Or none
 */
record Succession(long term, List<Past> pasts, IntList newest) {
  /**
   * One earlier term.
   *
   * @param heirs the present keys of its seats. A new key may have its seat's disk
   * @param nextKeys for each of its keys that has been replaced, the one that came after it, unless
   *     that is among its seats too
   * @param toEnd the word of so many of its seats ends the log
   * @param needed so many heirs must have their keys or their disks of that term, or else all the
   *     honest holders of a page may be gone
   */
  record Past(IntList seats, IntList heirs, Int2IntMap nextKeys, int toEnd, int needed) {
    /**
     * How many marks of a page can be passed over as lies: none if the keys that are left cannot
     * end the log without them, since one of those may then have the last copy of an acknowledged
     * page.
     */
    int doubtedMarks() {
      int liars = Roster.liarsAmong(seats.size());
      long left = heirs.intStream().filter(seats::contains).count();
      return left - liars >= toEnd ? liars : 0;
    }
  }

  IntList panel() {
    var panel = new IntArrayList(newest);
    pasts.forEach(past -> panel.addAll(past.heirs));
    return panel;
  }
}
