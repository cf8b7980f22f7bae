package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;

/**
 * The seats that stand for the mesh in all that concerns the end of this node's log: the first of a
 * private order, and so in all but the largest meshes every seat. Most of them mark each page
 * before it is acknowledged. A silent one is never replaced, or any island could be a majority.
 * Unless they are so many that the mesh's majority is beyond doubt, that is counted too.
 */
final class PrivateSample {
  /** With 40% of a large mesh down, most of so many are still up for all but 1 in 2,000 nodes. */
  static final int MOST = 256;

  /**
   * One more than a majority is asked for each so many of it, so that few slow ones cost nothing.
   */
  private static final int SEATS_PER_SPARE = 8;

  /** Half the seats of any mesh include so many of a sample at odds of under 1 in 10^10. */
  static final int BEYOND_DOUBT = 180;

  private final IntList order;
  private final IntList seats;

  /** Seats that have let a page wait, and have given no receipt since. */
  private final IntSet slow = new IntOpenHashSet();

  /** For each seat that has had a standing question, the last page that it is taken to cover. */
  private final Int2LongMap standsThrough = new Int2LongOpenHashMap();

  PrivateSample(IntList order) {
    this.order = order;
    seats = order.subList(0, Math.min(MOST, order.size()));
  }

  IntList seats() {
    return seats;
  }

  boolean isMostlyAmong(IntSet marked) {
    return marked.size() >= majority()
        && seats.intStream().filter(marked::contains).count() >= majority();
  }

  /** Whether those marks acknowledge a page. */
  boolean isEnough(IntSet marked) {
    return isMostlyAmong(marked)
        && (seats.intStream().filter(marked::contains).count() >= BEYOND_DOUBT
            || (2 * marked.size() > order.size()
                && 2 * order.intStream().filter(marked::contains).count() > order.size()));
  }

  /**
   * Those whose marks are likely to be enough, and cost least: holders, then those that need no
   * question, then those that need no new link.
   */
  IntList likeliest(IntSet holders, long page, IntPredicate isLinked) {
    var cheapest = new IntArrayList(seats);
    cheapest.sort(
        IntComparator.comparingInt(seat ->
            (slow.contains(seat) ? 8 : 0)
                + (holders.contains(seat) ? 0 : 4)
                + (owes(seat, page) ? 0 : 2)
                + (isLinked.test(seat) ? 0 : 1)));
    int needed = Math.min(BEYOND_DOUBT, order.size() / 2 + 1);
    return cheapest.subList(0, Math.min(cheapest.size(), needed + needed / SEATS_PER_SPARE));
  }

  void asked(int seat, long lastPage) {
    standsThrough.put(seat, lastPage);
  }

  boolean owes(int seat, long page) {
    return standsThrough.get(seat) >= page;
  }

  boolean mayOwe(int seat) {
    return standsThrough.containsKey(seat);
  }

  /** The seat may have lost its standing question. */
  void askAgain(int seat) {
    standsThrough.replace(seat, 0);
  }

  void passOver(int seat) {
    askAgain(seat);
    slow.add(seat);
  }

  void answered(int seat) {
    slow.remove(seat);
  }

  private int majority() {
    return seats.size() / 2 + 1;
  }
}
