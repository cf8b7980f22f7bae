package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.host.Peers;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Who holds this node's pages, and which receipts make one stored: enough marks, its own copy,
 * copies in cells that have over half the seats, and f + 2 copies besides its own.
 */
final class Placement {
  private final Peers peers;
  private final Membership membership;

  /** Seats that have let a page wait, and have given no receipt since. */
  private final IntSet passedOver = new IntOpenHashSet();

  private Layout layout;

  /** {@code lines} has each cell's seats that count, in the order in which they stand in. */
  private record Layout(
      Roster roster,
      Cells cells,
      List<IntList> lines,
      Int2IntMap lineOfSeat,
      Keepers keepers,
      IntList order,
      Markers markers) {}

  Placement(Peers peers, Membership membership) {
    this.peers = peers;
    this.membership = membership;
    layout = draw();
  }

  /** Each cell's witness, so that it is back in use once it recovers, and meanwhile a stand-in. */
  IntList witnesses() {
    var seats = new IntArrayList();
    for (IntList line : layout().lines) {
      seats.add(line.getInt(0));
      if (passedOver.containsAll(line)) {
        passedOver.removeAll(line.subList(1, line.size()));
      }
      line.intStream().filter(seat -> !passedOver.contains(seat)).findFirst().ifPresent(seats::add);
    }
    return seats;
  }

  Keepers keepers() {
    return layout().keepers;
  }

  /** Every seat, in the order of this node's log: those first that are likeliest to have a page. */
  IntList order() {
    return layout().order;
  }

  Markers markers() {
    return layout().markers;
  }

  void passOver(int seat) {
    passedOver.add(seat);
  }

  void answered(int seat) {
    passedOver.remove(seat);
    keepers().answered(seat);
  }

  /** A guest's own copy is on no seat, and is not counted among the three. */
  boolean isStored(IntSet marks, IntSet copies) {
    int needed = Holders.copiesNeeded(layout().roster);
    // It is asked at every receipt, so the quick tests come first.
    return copies.size() >= needed
        && copies.contains(peers.self())
        && markers().isEnough(marks)
        && seated(copies).count() >= Holders.HONEST_COPIES
        && seated(copies).filter(seat -> seat != peers.self()).count() >= needed - 1
        && coversMostSeats(copies);
  }

  private boolean coversMostSeats(IntSet receipts) {
    Layout now = layout();
    int covered =
        seated(receipts).map(now.lineOfSeat).distinct().map(it -> now.lines.get(it).size()).sum();
    return covered >= Quorums.majority(now.roster);
  }

  private IntStream seated(IntSet receipts) {
    return receipts.intStream().filter(layout().lineOfSeat::containsKey);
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
    Cells cells = membership.directory().cells();
    IntSet candidates = IntOpenHashSet.toSet(roster.seats().stream().mapToInt(Reporter::number));
    Holders holders = membership.directory().holders();
    IntSet inOrder = new IntLinkedOpenHashSet(holders.order(peers.self()));
    inOrder.retainAll(candidates);
    // The roster in force may still have keys that the directory has retired.
    roster.seats().forEach(seat -> inOrder.add(seat.number()));
    var order = new IntArrayList(inOrder);
    var lines = new ArrayList<IntList>();
    var lineOfSeat = new Int2IntOpenHashMap();
    IntPredicate isUnplaced = seat -> candidates.contains(seat) && !lineOfSeat.containsKey(seat);
    for (int cell = 0; cell < cells.count(); cell++) {
      var line = new IntArrayList();
      for (int seat; (seat = cells.firstInLine(cell, peers.self(), isUnplaced)) >= 0; ) {
        line.add(seat);
        lineOfSeat.put(seat, lines.size());
      }
      if (!line.isEmpty()) {
        lines.add(line);
      }
    }
    var keepers = new Keepers(roster, order, holders.of(peers.self()));
    return new Layout(roster, cells, lines, lineOfSeat, keepers, order, new Markers(order));
  }
}
