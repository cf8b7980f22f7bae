package repmesh.core.decision;

import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.decision.TestNode.TICK_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Roster;

/**
 * Engines that read each other's decisions, and exchange notices, each in a page every half second
 * that takes up to 300 ms to arrive. The first seats are the honest ones. The others say only what
 * a test has them say.
 */
final class TestMesh {
  private static final long PAGE_MILLIS = 500;
  private static final int MEMBERS = 32;

  final List<TestNode> nodes = new ArrayList<>();
  final List<Notice> published = new ArrayList<>();
  long nowMillis = START_MILLIS;

  /** The longest time for which some nodes blocked {@link TestNode#PREFIX} and some did not. */
  long longestSplitMillis;

  /** A node whose notices never reach a page. */
  int mute = -1;

  /** A node that gets no answers from its sample. */
  int unanswered = -1;

  /**
   * By the asking node and the seat asked, an engine that answers for a seat that is not honest.
   */
  BiFunction<Integer, Integer, @Nullable TestNode> liarsAnswer = (_, _) -> null;

  private final SplittableRandom random;
  private final long[] phaseMillis;
  private final PriorityQueue<Delivery> underWay =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::atMillis));
  private long splitMillis;

  private record Delivery(long atMillis, TestNode to, int seat, long stampMillis, News news) {}

  TestMesh(Rules rules, int seats, int honest, long seed, IntFunction<int[]> weightsAtNode) {
    random = new SplittableRandom(seed);
    Roster roster = TestNode.roster(seats);
    for (int seat = 0; seat < honest; seat++) {
      var node = new TestNode(rules, roster, seat, random.nextLong());
      node.reweigh(weightsAtNode.apply(seat));
      node.open();
      nodes.add(node);
      admit(node, roster);
    }
    phaseMillis =
        random.longs(honest, 0, PAGE_MILLIS / TICK_MILLIS).map(n -> n * TICK_MILLIS).toArray();
  }

  void admit(TestNode node, Roster roster) {
    node.engine.admit(roster, nowMillis);
    node.engine.lane().restart(Sample.draw(roster, nodes.indexOf(node), MEMBERS, random));
  }

  void tell(Kind kind, int fromSeat, int toSeat) {
    for (int seat = fromSeat; seat < toSeat; seat++) {
      send(seat, TestNode.news(kind, PREFIX, 100), _ -> true);
    }
  }

  void publish(int seat, Notice notice) {
    send(seat, new News(List.of(), List.of(notice)), _ -> true);
  }

  /** A liar shows some nodes a quorum as one that it holds. */
  void claim(boolean attack, long quorumMillis, IntPredicate to) {
    IntStream.range(0, nodes.size())
        .filter(to)
        .forEach(node -> nodes.get(node).hearClaim(attack, quorumMillis));
  }

  void send(int seat, News news, IntPredicate to) {
    for (int node = 0; node < nodes.size(); node++) {
      if (to.test(node)) {
        long atMillis = nowMillis + nodes.get(node).delayMillis + random.nextInt(300);
        underWay.add(new Delivery(atMillis, nodes.get(node), seat, nowMillis, news));
      }
    }
  }

  void proveFork(int seat) {
    nodes.forEach(node -> node.engine.forked(seat, nowMillis));
  }

  void pass(long millis) {
    for (long until = nowMillis + millis; nowMillis < until; ) {
      nowMillis += TICK_MILLIS;
      while (!underWay.isEmpty() && underWay.element().atMillis <= nowMillis) {
        Delivery next = underWay.remove();
        next.to.engine.count(next.seat, next.stampMillis, next.news, nowMillis);
      }
      for (int seat = 0; seat < nodes.size(); seat++) {
        step(seat);
      }
      long blocking = blocking();
      splitMillis = blocking == 0 || blocking == nodes.size() ? 0 : splitMillis + TICK_MILLIS;
      longestSplitMillis = Math.max(longestSplitMillis, splitMillis);
    }
  }

  long blocking() {
    return nodes.stream().filter(node -> node.heard() == State.BLOCK).count();
  }

  private void step(int seat) {
    TestNode node = nodes.get(seat);
    node.pass(TICK_MILLIS);
    if (nowMillis - START_MILLIS > 2 * phaseMillis[seat] && seat != unanswered) {
      node.read(peer -> peer < nodes.size() ? nodes.get(peer) : liarsAnswer.apply(seat, peer));
    }
    if (nowMillis % PAGE_MILLIS == phaseMillis[seat] && seat != mute && node.engine.hasNotices()) {
      List<Notice> notices = node.engine.takeNotices(News.MAX_ITEMS);
      published.addAll(notices);
      send(seat, new News(List.of(), notices), _ -> true);
    }
  }
}
