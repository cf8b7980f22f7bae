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
 */
final class PrivateSample {
  /** With 40% of a large mesh down, most of so many are still up for all but 1 in 2,000 nodes. */
  static final int MOST = 256;

  /**
   * One more than a majority is asked for each so many of it, so that few slow ones cost nothing.
   */
  private static final int SEATS_PER_SPARE = 8;

  private final IntList seats;

  /** Seats that have let a page wait, and have given no receipt since. */
  private final IntSet slow = new IntOpenHashSet();

  /** For each seat that has had a standing question, the last page that it is taken to cover. */
  private final Int2LongMap standsThrough = new Int2LongOpenHashMap();

  PrivateSample(IntList order) {
    seats = order.subList(0, Math.min(MOST, order.size()));
  }

  IntList seats() {
    return seats;
  }

  boolean isMostlyAmong(IntSet marked) {
    return marked.size() >= majority()
        && seats.intStream().filter(marked::contains).count() >= majority();
  }

  /**
   * Those whose marks are likely to be enough, and cost least: holders, then those that need no
   * question, then those that need no new link.
   */
  IntList likeliest(IntSet holders, long page, IntPredicate isLinked) {
    var order = new IntArrayList(seats);
    order.sort(
        IntComparator.comparingInt(seat ->
            (slow.contains(seat) ? 8 : 0)
                + (holders.contains(seat) ? 0 : 4)
                + (owes(seat, page) ? 0 : 2)
                + (isLinked.test(seat) ? 0 : 1)));
    return order.subList(0, Math.min(order.size(), majority() + majority() / SEATS_PER_SPARE));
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
