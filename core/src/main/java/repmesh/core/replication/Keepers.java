package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Roster;

/**
 * The seats that get this node's pages besides its witnesses: its other holders, and the next seats
 * of its log's order in place of the silent ones. See journal/public-holders.md.
 */
final class Keepers {
  private final Roster roster;
  private final IntList order;
  private final IntSet holders;

  /** Seats that have let a page wait though the mesh was quick, and have stored none since. */
  private final IntSet silent = new IntOpenHashSet();

  Keepers(Roster roster, IntList order, IntList holders) {
    this.roster = roster;
    this.order = order;
    this.holders = new IntOpenHashSet(holders);
  }

  /**
   * Every holder, so that it is back in use once it recovers, and enough stand-ins.
   *
   * @param sent those that the page has gone to already
   * @param isOverdue whether stand-ins have failed too. Liars can be next in the order as well, so
   *     f more are then asked
   */
  IntList seats(IntSet sent, boolean isOverdue, IntPredicate mayStandIn) {
    long lacking =
        Holders.withSpares(Holders.copiesNeeded(roster))
            + (isOverdue ? roster.liarsAtMost() : 0L)
            - order
                .intStream()
                .filter(it -> (holders.contains(it) || sent.contains(it)) && !silent.contains(it))
                .count();
    var seats = new IntArrayList();
    for (int seat : order) {
      if (holders.contains(seat)) {
        seats.add(seat);
      } else if (lacking > 0 && !sent.contains(seat) && mayStandIn.test(seat)) {
        if (!silent.contains(seat)) {
          seats.add(seat);
          lacking--;
        } else if (isOverdue) {
          seats.add(seat);
        }
      }
    }
    return seats;
  }

  void passOver(int seat) {
    silent.add(seat);
  }

  void answered(int seat) {
    silent.remove(seat);
  }
}
