package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.host.Peers;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Who keeps this node's pages, and which receipts make one stored: W marks, its own copy, copies in
 * cells that have over half the seats, and f + 2 copies besides its own.
 */
final class Placement {
  private static final int NO_CELL = -1;

  private final Peers peers;
  private final Membership membership;

  /** Seats that have let a page wait though the mesh was quick, and have kept none since. */
  private final IntSet passedOver = new IntOpenHashSet();

  private Layout layout;

  /** {@code cellOf} has the seats that count and are in a cell. */
  private record Layout(
      Roster roster, Cells cells, IntList order, IntSet holders, Int2IntMap cellOf) {}

  Placement(Peers peers, Membership membership) {
    this.peers = peers;
    this.membership = membership;
    layout = draw();
  }

  /** Every seat, in the order of this node's log: those first that are likeliest to have a page. */
  IntList order() {
    return layout().order;
  }

  /** They get each page from its author, with its request keys. */
  IntStream witnesses() {
    Cells cells = layout().cells;
    return IntStream.range(0, cells.count()).map(cell -> cells.witness(cell, peers.self()));
  }

  /** They keep each page that is relayed to them, unasked. */
  IntSet holders() {
    return layout().holders;
  }

  /**
   * The next seats of the order in place of the keepers that have failed, and one in each cell that
   * has none left. See journal/public-holders.md.
   *
   * @param asked the seats that are to keep the page already
   * @param isOverdue whether stand-ins have failed too. Liars can be next in the order as well, so
   *     f more are then asked
   */
  IntList standIns(IntSet asked, boolean isOverdue, IntPredicate isLive) {
    Layout now = layout();
    var covered = new BitSet();
    long lacking =
        Holders.withSpares(Holders.copiesNeeded(now.roster))
            + (isOverdue ? now.roster.liarsAtMost() : 0L);
    for (int seat : now.order) {
      if (asked.contains(seat) && isLive.test(seat) && !passedOver.contains(seat)) {
        covered.set(now.cellOf.get(seat) + 1);
        lacking--;
      }
    }
    var seats = new IntArrayList();
    for (int seat : now.order) {
      int cell = now.cellOf.get(seat) + 1;
      if ((lacking > 0 || !covered.get(cell)) && !asked.contains(seat) && isLive.test(seat)) {
        if (!passedOver.contains(seat)) {
          seats.add(seat);
          covered.set(cell);
          lacking--;
        } else if (isOverdue) {
          seats.add(seat);
        }
      }
    }
    return seats;
  }

  void passOver(int seat) {
    passedOver.add(seat);
  }

  void kept(int seat) {
    passedOver.remove(seat);
  }

  boolean isMarked(IntSet marks) {
    return isMarked(marks, order());
  }

  static boolean isMarked(IntSet marks, IntList seats) {
    int needed = new LogQuorums(seats.size()).toProve();
    return marks.size() >= needed && seats.intStream().filter(marks::contains).count() >= needed;
  }

  /** A guest's own copy is on no seat, and is not counted among the three. */
  boolean isStored(IntSet marks, IntSet copies) {
    int needed = Holders.copiesNeeded(layout().roster);
    return copies.size() >= needed
        && copies.contains(peers.self())
        && isMarked(marks)
        && seated(copies).count() >= Holders.HONEST_COPIES
        && seated(copies).filter(seat -> seat != peers.self()).count() >= needed - 1
        && coversMostSeats(copies);
  }

  private boolean coversMostSeats(IntSet copies) {
    Layout now = layout();
    IntSet cells = IntOpenHashSet.toSet(seated(copies).map(now.cellOf));
    return now.cellOf.values().intStream().filter(cells::contains).count()
        >= Quorums.majority(now.roster);
  }

  private IntStream seated(IntSet receipts) {
    return receipts.intStream().filter(layout().cellOf::containsKey);
  }

  @SuppressWarnings("ReferenceEquality")
  private Layout layout() {
    if (layout.roster != membership.inForce() || layout.cells != membership.directory().cells()) {
      layout = draw();
    }
    return layout;
  }

  private Layout draw() {
    Roster roster = membership.inForce();
    Directory directory = membership.directory();
    IntSet order = new IntLinkedOpenHashSet(directory.holders().order(peers.self()));
    order.retainAll(IntOpenHashSet.toSet(roster.seats().stream().mapToInt(Reporter::number)));
    var cellOf = new Int2IntOpenHashMap();
    cellOf.defaultReturnValue(NO_CELL);
    order.forEach((int seat) -> cellOf.put(seat, directory.cells().cellOf(directory.get(seat))));
    // The roster in force may still have keys that the directory has retired.
    roster.seats().forEach(seat -> order.add(seat.number()));
    return new Layout(
        roster,
        directory.cells(),
        new IntArrayList(order),
        new IntOpenHashSet(directory.holders().of(peers.self())),
        cellOf);
  }
}
