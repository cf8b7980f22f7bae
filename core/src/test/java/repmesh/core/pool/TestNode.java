package repmesh.core.pool;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.host.MemoryScratch;
import repmesh.core.host.Scratch;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Weights;

/** A pool with a clock of its own, and a record of what its listener heard. */
final class TestNode {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long TICK_MILLIS = 50;
  static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  final Pool pool;
  final List<Change> changes = new ArrayList<>();
  long nowMillis = START_MILLIS;
  boolean cutOff;
  long delayMillis;
  private final int seats;
  private long heartbeatMillis;

  record Change(Prefix prefix, State from, State to) {}

  /** A node that has not caught up yet. */
  TestNode(Rules rules, Roster roster, int ownSeat, long seed) {
    this(rules, roster, ownSeat, seed, new MemoryScratch(8 << 20));
  }

  TestNode(Rules rules, Roster roster, int ownSeat, long seed, Scratch scratch) {
    seats = roster.seatCount();
    pool =
        new Pool(
            rules,
            roster,
            ownSeat,
            scratch,
            new SplittableRandom(seed),
            (prefix, from, to) -> changes.add(new Change(prefix, from, to)));
    reweigh(fullWeights(roster.seatCount()));
  }

  /** The last seat of a mesh in which all are in full credit. */
  static TestNode open(Rules rules, int seats) {
    return open(rules, seats, new MemoryScratch(8 << 20));
  }

  static TestNode open(Rules rules, int seats, Scratch scratch) {
    var node = new TestNode(rules, roster(seats), seats - 1, 1, scratch);
    node.pool.open(node.nowMillis);
    return node;
  }

  /** Seat n is at site n mod 10. */
  static Roster roster(int seats) {
    return Roster.found(
        new Charter("test", List.of(key(-1)), 1),
        IntStream.range(0, seats)
            .mapToObj(n -> new Roster.Applicant(key(n), "seat-" + n, "site-" + n % 10, "host:1"))
            .toList());
  }

  static int[] fullWeights(int seats) {
    var weights = new int[seats];
    Arrays.fill(weights, Weights.FULL);
    return weights;
  }

  static News news(Kind kind, Prefix prefix, int confidence) {
    return new News(List.of(new News.Item(kind, prefix, confidence)), List.of());
  }

  void reweigh(int[] weights) {
    pool.reweigh(new Weights(weights), nowMillis);
  }

  /** Certain verdicts on {@link #PREFIX}, stamped now, from a range of seats. */
  void tell(Kind kind, int fromSeat, int toSeat) {
    tell(kind, PREFIX, fromSeat, toSeat, nowMillis);
  }

  void tell(Kind kind, Prefix prefix, int fromSeat, int toSeat, long stampMillis) {
    for (int seat = fromSeat; seat < toSeat; seat++) {
      pool.count(seat, stampMillis, news(kind, prefix, 100), nowMillis);
    }
  }

  void hear(int seat, Notice notice) {
    pool.count(seat, nowMillis, new News(List.of(), List.of(notice)), nowMillis);
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      nowMillis += Math.min(left, TICK_MILLIS);
      tick();
    }
  }

  /** Every seat's heartbeat arrives once a second, unless the node is cut off. */
  void tick() {
    if (!cutOff && nowMillis >= heartbeatMillis) {
      heartbeatMillis = nowMillis + 1_000;
      for (int seat = 0; seat < seats; seat++) {
        pool.count(seat, nowMillis - delayMillis, News.NONE, nowMillis);
      }
    }
    pool.tick(nowMillis);
  }

  /** The state of {@link #PREFIX} as the listener last heard it, without asking the pool. */
  State heard() {
    for (Change change : changes.reversed()) {
      if (change.prefix.equals(PREFIX)) {
        return change.to;
      }
    }
    return State.NONE;
  }

  List<State> history() {
    return changes.stream().filter(c -> c.prefix.equals(PREFIX)).map(Change::to).toList();
  }

  Decision decide() {
    return pool.decide(PREFIX, nowMillis);
  }

  List<Block> blocks() {
    return pool.blocks(nowMillis);
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(32).putInt(number).array());
  }
}
