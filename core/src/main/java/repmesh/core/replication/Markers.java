package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import repmesh.core.membership.LogQuorums;
import repmesh.core.roster.Holders;

/** Whom this node asks to mark its pages, and whose marks are enough. Every seat counts. */
final class Markers {
  /** Of {@link #costOf}. */
  private static final int COSTS = 16;

  private final IntList order;
  private final LogQuorums quorums;

  /** Seats that have let a page wait, and have given no receipt since. */
  private final IntSet slow = new IntOpenHashSet();

  /** For each seat that has had a standing question, the last page that it is taken to cover. */
  private final Int2LongMap standsThrough = new Int2LongOpenHashMap();

  /** {@code order} has every seat. */
  Markers(IntList order) {
    this.order = order;
    quorums = new LogQuorums(order.size());
  }

  /** Whether those marks are enough for a page to be stored. */
  boolean isEnough(IntSet marked) {
    int needed = quorums.toProve();
    return marked.size() >= needed && order.intStream().filter(marked::contains).count() >= needed;
  }

  /** Those whose marks are likely to acknowledge a page, and cost least. */
  IntList likeliest(IntSet holders, long page, IntPredicate isLinked) {
    List<IntArrayList> byCost = Stream.generate(IntArrayList::new).limit(COSTS).toList();
    order.forEach((int seat) -> byCost.get(costOf(seat, holders, page, isLinked)).add(seat));
    return IntArrayList.toList(
        byCost.stream()
            .flatMapToInt(IntList::intStream)
            .limit(Holders.withSpares(quorums.toAcknowledge())));
  }

  /** Whether the seat has let a page wait, and has given no receipt since. */
  boolean isSlow(int seat) {
    return slow.contains(seat);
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

  /** Holders cost least, then those that need no question, then those that need no new link. */
  private int costOf(int seat, IntSet holders, long page, IntPredicate isLinked) {
    return (slow.contains(seat) ? 8 : 0)
        + (holders.contains(seat) ? 0 : 4)
        + (owes(seat, page) ? 0 : 2)
        + (isLinked.test(seat) ? 0 : 1);
  }
}
