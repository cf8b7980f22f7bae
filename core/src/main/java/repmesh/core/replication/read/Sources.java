package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;

/** Whom to ask about a log. */
final class Sources {
  /** Half of the time within which lost copies are repaired. */
  private static final long MOST_REFILL_MILLIS = 3 * Timing.PROMISE_MILLIS;

  private final int self;
  private final Peers peers;
  private final Membership membership;
  private final Gossip gossip;
  private final MeshClock clock;
  private final RandomGenerator random;

  Sources(
      Peers peers, Membership membership, Gossip gossip, MeshClock clock, RandomGenerator random) {
    this.self = peers.self();
    this.peers = peers;
    this.membership = membership;
    this.gossip = gossip;
    this.clock = clock;
    this.random = random;
  }

  /** See {@link Gossip#isBehind}. Upkeep also waits for the history, as the refill does. */
  boolean isBehind() {
    return gossip.isBehind() || gossip.isTakingHistory();
  }

  /**
   * A node that has yet to learn the time hears of no congestion, and may be one of many that
   * start.
   */
  boolean mayBeCongested() {
    return gossip.congestedGapMillis() > 0 || !clock.isKnown();
  }

  /**
   * Whether upkeep that has waited so long should leave those pages to the refill, which would
   * fetch them too. A thief can drag the refill of its log out, so the wait has an end.
   */
  boolean awaitsRefill(int log, long first, long last, long waitedMillis) {
    return waitedMillis < MOST_REFILL_MILLIS && gossip.isRefilling(log, first, last);
  }

  /** See {@link Gossip#refillsManyLogs}. */
  boolean refillsManyLogs() {
    return gossip.refillsManyLogs();
  }

  /** Whether answers would be read too late for a poll. */
  boolean isFarBehind() {
    return gossip.isFarBehind();
  }

  /** Whether this tick counts toward a timeout. A flood can keep a node behind for good. */
  boolean hasReadAnswers() {
    return !gossip.isBehind() || gossip.mayAsk();
  }

  IntList seats() {
    return IntArrayList.toList(membership.inForce().seats().stream().mapToInt(Reporter::number));
  }

  IntList witnesses(int log) {
    Cells cells = membership.directory().cells();
    return IntArrayList.toList(
        IntStream.range(0, cells.count()).map(cell -> cells.witness(cell, log)));
  }

  /** The log's witness in this node's cell, to which it has a link already. */
  int nearestWitness(int log) {
    Directory directory = membership.directory();
    return directory.cells().witness(directory.cells().cellOf(directory.get(self)), log);
  }

  /** Where the log ends by its author's newest heartbeat. */
  Head namedHead(int log) {
    Heartbeat newest = gossip.newest(log);
    return newest == null ? Head.NONE : newest.head();
  }

  /** Whether the node has been silent for so long that all that it sent has spread. */
  boolean isSilent(int node) {
    Heartbeat newest = gossip.newest(node);
    return newest != null && clock.nowMillis() - newest.stampMillis() > gossip.silentMillis();
  }

  boolean isInReach(int node) {
    return gossip.newest(node) != null && !isSilent(node);
  }

  int liars() {
    return membership.inForce().liarsAtMost();
  }

  /** Whether the key counts. */
  boolean isSeat(int node) {
    return membership.inForce().isSeated(node);
  }

  /**
   * Whether to stop waiting for pages that these nodes lack. A silent seat may have the last copy,
   * unless the author has made the pages up, and then it is one of the liars itself.
   */
  boolean leaveNoHope(int log, IntSet lacking) {
    long silent = seats().intStream().filter(it -> isSeat(it) && !lacking.contains(it)).count();
    long suspects = silent + (isSeat(log) && lacking.contains(log) ? 1 : 0);
    return silent == 0 || (log != self && suspects <= liars());
  }

  /** How many of the log's other witnesses have been heard of late. */
  long witnessesInReach(int log) {
    return witnesses(log).intStream().filter(seat -> seat != self && isInReach(seat)).count();
  }

  /** The log's other witnesses and its author, shuffled: the linked first, the silent last. */
  List<Integer> holders(int log) {
    var holders = new TreeSet<>(witnesses(log));
    holders.add(log);
    return shuffled(holders);
  }

  /** The log's holders that are neither its witnesses nor its author. */
  IntSet keepers(int log) {
    IntSet keepers = new IntLinkedOpenHashSet(membership.directory().holders().of(log));
    keepers.removeAll(witnesses(log));
    keepers.remove(log);
    return keepers;
  }

  /** No more than it has witnesses, and others each time: a search in vain must stay cheap. */
  List<Integer> someKeepers(int log) {
    var heard = new TreeSet<>(keepers(log));
    heard.removeIf(this::isSilent);
    return shuffled(heard).stream().limit(membership.directory().cells().count()).toList();
  }

  /** The log's keepers, and then the seats that may have been stand-ins or earlier holders. */
  List<Integer> others(int log) {
    var others = new TreeSet<>(seats());
    holders(log).forEach(others::remove);
    others.removeIf(this::isSilent);
    IntSet keepers = keepers(log);
    List<Integer> order = shuffled(others);
    order.sort(Comparator.comparing(seat -> !keepers.contains((int) seat)));
    return order;
  }

  private List<Integer> shuffled(Set<Integer> nodes) {
    nodes.remove(self);
    var order = new ArrayList<>(nodes);
    Collections.shuffle(order, random);
    order.sort(Comparator.comparing(this::isSilent).thenComparing(node -> !peers.isUp(node)));
    return order;
  }
}
