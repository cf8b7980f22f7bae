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
import repmesh.core.bytes.Hash;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Who holds this node's pages, and which receipts make one stored: the marks of most of its sample,
 * its own copy, copies in cells that have over half the seats, and proof of two honest ones besides
 * its own. Where each seat is a cell, that comes to a majority and f + 3.
 */
final class Placement {
  static final int COPIES = 3;

  private final Peers peers;
  private final Membership membership;
  private final Hash secret;

  /** Seats that have let a page wait, and have given no receipt since. */
  private final IntSet passedOver = new IntOpenHashSet();

  /** Witnesses that have failed their spot checks. */
  private final IntSet doubted = new IntOpenHashSet();

  private Layout layout;

  /** {@code lines} has each cell's seats that count, in the order in which they stand in. */
  private record Layout(
      Roster roster,
      RosterAge age,
      Cells cells,
      List<IntList> lines,
      Int2IntMap lineOfSeat,
      Keepers keepers,
      IntList order,
      PrivateSample sample) {}

  Placement(Peers peers, Signatures signatures, Membership membership) {
    this.peers = peers;
    this.membership = membership;
    // The same key draws the same keepers after each start, so a restart gives liars no new chance.
    secret = Hash.of(signatures.signer().sign(Domain.SAMPLE.message(signatures.mesh(), _ -> {})));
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
      line.intStream()
          .filter(seat -> !passedOver.contains(seat) && !doubted.contains(seat))
          .findFirst()
          .ifPresent(seats::add);
    }
    return seats;
  }

  RosterAge rosterAge() {
    return layout().age;
  }

  IntList keepers() {
    return layout().keepers.seats();
  }

  /** Every seat, in the private order. */
  IntList order() {
    return layout().order;
  }

  /** Every seat, those first that are likeliest to know of a page: witnesses, then the sample. */
  IntList likelyHolders() {
    IntSet seats = new IntLinkedOpenHashSet();
    layout().lines.forEach(line -> seats.add(line.getInt(0)));
    seats.addAll(order());
    return new IntArrayList(seats);
  }

  /** What the sample would be if those were the seats. */
  IntList sampleOf(IntSet seats) {
    return new PrivateSample(Keepers.inOrder(seats, secret)).seats();
  }

  PrivateSample sample() {
    return layout().sample;
  }

  /**
   * Whether this seat keeps that whole log in place of retired keepers. Only the author knew those,
   * and it may be gone too, so each seat decides by a private draw.
   */
  boolean volunteersFor(Reporter author) {
    Roster roster = membership.directory().roster();
    double retiredShare =
        author.retired()
            ? 1
            : (double) (roster.rows().size() - roster.listed().size()) / roster.seatCount();
    double draw = (Keepers.rank(secret, Reporter.LIMIT + author.number()) >>> 11) * 0x1p-53;
    return !Reporter.isGuest(peers.self()) && draw < layout().keepers.volunteerChance(retiredShare);
  }

  void doubt(int seat, boolean isDoubted) {
    if (isDoubted) {
      doubted.add(seat);
    } else {
      doubted.remove(seat);
    }
  }

  void passOver(int seat) {
    passedOver.add(seat);
  }

  void answered(int seat) {
    passedOver.remove(seat);
  }

  boolean provesCopies(IntSet receipts, int keepersAsked) {
    return receipts.contains(peers.self())
        && coversMostSeats(receipts)
        && seated(receipts).count() >= COPIES
        && layout().keepers.proveCopies(others(receipts), keepersAsked);
  }

  /** Without most cells the fault is an overload or this node's own, and more keepers add to it. */
  void resizeKeepers(IntSet receipts, int keepersAsked) {
    if (coversMostSeats(receipts)) {
      layout().keepers.resize(others(receipts), keepersAsked);
    }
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

  private IntSet others(IntSet receipts) {
    return IntOpenHashSet.toSet(seated(receipts).filter(seat -> seat != peers.self()));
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
    IntList order = Keepers.inOrder(candidates, secret);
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
        candidates.remove(line.getInt(0));
      }
    }
    candidates.remove(peers.self());
    var keepers = new Keepers(candidates, secret, roster.liarsAtMost(), lines.size());
    return new Layout(
        roster,
        RosterAge.of(roster),
        cells,
        lines,
        lineOfSeat,
        keepers,
        order,
        new PrivateSample(order));
  }
}
