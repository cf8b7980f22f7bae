package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/** An engine with a clock of its own, and a record of what its listener heard. */
final class TestNode {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long TICK_MILLIS = 50;
  static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  final DecisionEngine engine;
  final List<Change> changes = new ArrayList<>();
  long nowMillis = START_MILLIS;

  /** What it tells its readers of how far behind it is. */
  long lagMillis;

  long delayMillis;

  record Change(Prefix prefix, State from, State to) {}

  /** A node that has not caught up yet. */
  TestNode(Rules rules, Roster roster, int ownSeat, long seed) {
    engine =
        new DecisionEngine(
            rules,
            roster,
            ownSeat,
            new SplittableRandom(seed),
            (prefix, from, to) -> changes.add(new Change(prefix, from, to)));
    reweigh(fullWeights(roster.seatCount()));
  }

  /** The last seat of a mesh in which all are in full credit. */
  static TestNode open(Rules rules, int seats) {
    var node = new TestNode(rules, roster(seats), seats - 1, 1);
    node.open();
    return node;
  }

  /** It has caught up after being away, and turns fresh once it has counted all. */
  void open() {
    engine.startTally(true, nowMillis);
    do {
      engine.tick(nowMillis);
    } while (engine.reviewLagMillis(nowMillis) > 0);
    engine.setFresh(true, nowMillis);
  }

  long uptimeMillis() {
    return nowMillis - START_MILLIS;
  }

  /** Asks those of its sample that are due, and takes their answers at once. */
  void read(IntFunction<@Nullable TestNode> peers) {
    engine
        .lane()
        .ask(
            (seat, ask) -> {
              TestNode peer = peers.apply(seat);
              if (peer != null && !peer.engine.lane().isUnderOtherSeats((AskChanges) ask)) {
                engine.lane().take(seat, peer.answer((AskChanges) ask), uptimeMillis(), nowMillis);
              }
            },
            !engine.scales().isCurrent(),
            uptimeMillis(),
            nowMillis);
  }

  Changes answer(AskChanges ask) {
    engine.lane().hearLone(0, ask, nowMillis);
    return engine.lane().answer(ask, lagMillis, 0, nowMillis);
  }

  /** A seat says that it holds a quorum on {@link #PREFIX}. */
  void hearClaim(boolean attack, long quorumMillis) {
    hearClaim(
        new Quorums(PREFIX, attack ? quorumMillis : NEVER, attack ? NEVER : quorumMillis, NEVER));
  }

  void hearClaim(Quorums row) {
    answer(new AskChanges(0, Cursor.START, 1, Quorums.encode(List.of(row), nowMillis)));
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
    engine.reweigh(new Weights(weights), nowMillis);
  }

  /** Certain verdicts on {@link #PREFIX}, stamped now, from a range of seats. */
  void tell(Kind kind, int fromSeat, int toSeat) {
    tell(kind, PREFIX, fromSeat, toSeat, nowMillis);
  }

  void tell(Kind kind, Prefix prefix, int fromSeat, int toSeat, long stampMillis) {
    for (int seat = fromSeat; seat < toSeat; seat++) {
      engine.count(seat, stampMillis, news(kind, prefix, 100), nowMillis);
    }
  }

  void hear(int seat, Notice notice) {
    engine.count(seat, nowMillis, new News(List.of(), List.of(notice)), nowMillis);
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      nowMillis += Math.min(left, TICK_MILLIS);
      tick();
    }
  }

  void tick() {
    engine.scales().setLagMillis(delayMillis + 500);
    engine.tick(nowMillis);
  }

  /** The state of {@link #PREFIX} as the listener last heard it, without asking the engine. */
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
    return engine.decide(PREFIX, nowMillis);
  }

  List<Block> blocks() {
    return engine.states().blocks(null, Integer.MAX_VALUE, nowMillis).blocks();
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(32).putInt(number).array());
  }
}
