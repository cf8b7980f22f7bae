package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;

/** Whom this node sends its own items to, and whom it relays to. */
final class Routes {
  /** A witness whose link is not up this long after it was chosen gives way to a stand-in. */
  private static final long DIAL_MILLIS = 1_000;

  private static final int STARTING_REDIALS = 6;

  private final Peers peers;
  private final Supplier<Directory> directory;
  private final IntPredicate isHeard;
  private final RandomGenerator random;
  private final Every redial = new Every(DIAL_MILLIS);

  /** Seats whose link dropped or never came up, until it does. */
  private final IntSet unreachable = new IntOpenHashSet();

  /** By cell, the seat that has replaced a witness that did not pass this node's pages on. */
  private final Int2IntMap standIns = new Int2IntOpenHashMap();

  private boolean hasNewLinks;
  private long redials;
  private IntList dialled = IntList.of();
  private @Nullable IntList witnesses;
  private @Nullable Cells witnessed;
  private @Nullable IntList cell;

  /**
   * @param isHeard whether a seat has signed anything lately. A paused one keeps its links
   */
  Routes(Peers peers, Supplier<Directory> directory, IntPredicate isHeard, RandomGenerator random) {
    this.peers = peers;
    this.directory = directory;
    this.isHeard = isHeard;
    this.random = random;
  }

  /** Never this node itself, so a cell in which it is alone has none. */
  IntList witnesses() {
    return IntArrayList.toList(byCell().intStream().filter(seat -> seat != peers.self()));
  }

  int witnessIn(int cell) {
    return byCell().getInt(cell);
  }

  @SuppressWarnings("ReferenceEquality")
  private IntList byCell() {
    Cells cells = directory.get().cells();
    if (witnesses == null || witnessed != cells) {
      witnessed = cells;
      witnesses =
          IntArrayList.toList(IntStream.range(0, cells.count()).map(it -> witnessIn(cells, it)));
    }
    return witnesses;
  }

  /** The other seats of this node's cell, and the guests and waiting seats that have dialled it. */
  IntList cell() {
    if (cell == null) {
      Directory known = directory.get();
      int own = ownCell();
      cell =
          IntList.of(
              known.reporters().stream()
                  .filter(other -> known.admits(other) && known.cells().cellOf(other) == own)
                  .filter(other -> other.isSeated() || peers.isUp(other.number()))
                  .mapToInt(Reporter::number)
                  .filter(other -> other != peers.self())
                  .toArray());
    }
    return cell;
  }

  boolean isSeatOfOwnCell(int peer) {
    return directory.get().cellOfSeat(peer) == ownCell();
  }

  /** Whether no other seat will give this node's own items to its cell. */
  boolean isOwnWitness() {
    return witnessIn(directory.get().cells(), ownCell()) == peers.self();
  }

  /** Whether this node is a log's author, or its witness among the cell's seats that it reaches. */
  boolean actsFor(int log) {
    return log == peers.self() || nextInLine(log, _ -> true) == peers.self();
  }

  /** The first such live seat in the line of this node's cell for a log, or -1. */
  int nextInLine(int log, IntPredicate such) {
    IntPredicate isAble =
        such.and(seat -> seat == peers.self() || (peers.isUp(seat) && isHeard.test(seat)));
    Cells cells = directory.get().cells();
    int usual = cells.witness(ownCell(), log);
    return isAble.test(usual) ? usual : cells.firstInLine(ownCell(), log, isAble);
  }

  IntList nextHops(int author, int peer) {
    if (author != peers.self()) {
      return author == peer ? cell() : IntList.of();
    }
    var hops = new IntArrayList();
    for (int index = 0; index < byCell().size(); index++) {
      int hop = hasStandIn(index) ? standIns.get(index) : witnessIn(index);
      if (hop != peers.self()) {
        hops.add(hop);
      }
    }
    if (isOwnWitness()) {
      hops.addAll(cell());
    }
    return hops;
  }

  /** The witness is not dialled then: its link would only be closed as idle, again and again. */
  private boolean hasStandIn(int cell) {
    int standIn = standIns.getOrDefault(cell, -1);
    return standIn >= 0 && peers.isUp(standIn);
  }

  void setStandIn(int cell, int seat) {
    standIns.put(cell, seat);
  }

  void linkUp(int peer) {
    hasNewLinks = true;
    unreachable.remove(peer);
    forget();
  }

  void linkDown(int peer) {
    unreachable.add(peer);
    forget();
  }

  void tick(long uptimeMillis) {
    if (redial.isDue(uptimeMillis)) {
      // At a start the dials wait for each other, and stand-ins would only add to them.
      if (++redials > STARTING_REDIALS || !hasNewLinks) {
        dialled.intStream().filter(seat -> !peers.isUp(seat)).forEach(unreachable::add);
      }
      hasNewLinks = false;
      forget();
      dialled = witnesses();
      dialled.removeIf((int seat) -> hasStandIn(cellOf(seat)));
      dial();
    }
  }

  /** A random member of a cell with no link is tried too, which is how a lone bridge is found. */
  private void dial() {
    Cells cells = directory.get().cells();
    var wanted = new IntArrayList(cells.members(ownCell()));
    wanted.addAll(dialled);
    for (int index = 0; index < cells.count(); index++) {
      int first = cells.witness(index, peers.self());
      if (unreachable.contains(first) && !hasStandIn(index)) {
        wanted.add(first);
        IntList members = cells.members(index);
        if (!peers.isUp(witnessIn(cells, index))) {
          wanted.add(members.getInt(random.nextInt(members.size())));
        }
      }
    }
    wanted
        .intStream()
        .distinct()
        .filter(seat -> !peers.isUp(seat))
        .forEach(seat -> peers.send(seat, GossipMessage.Relay.EMPTY));
  }

  private int witnessIn(Cells cells, int index) {
    int self = peers.self();
    IntPredicate isReachable = seat -> !unreachable.contains(seat);
    int live =
        cells.firstInLine(index, self, isReachable.and(seat -> seat != self && isHeard.test(seat)));
    int untried = live >= 0 ? live : cells.firstInLine(index, self, isReachable);
    return untried >= 0 ? untried : cells.witness(index, self);
  }

  private int ownCell() {
    return cellOf(peers.self());
  }

  private int cellOf(int node) {
    return directory.get().cells().cellOf(directory.get().get(node));
  }

  private void forget() {
    witnesses = null;
    cell = null;
  }
}
