package repmesh.core.pool;

import static repmesh.core.pool.TestNode.PREFIX;
import static repmesh.core.pool.TestNode.START_MILLIS;
import static repmesh.core.pool.TestNode.TICK_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import repmesh.core.host.MemoryScratch;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Roster;

/**
 * Pools that exchange notices, each in a page every half second that takes up to 300 ms to arrive.
 * Every other one keeps its evidence on the disk. The first seats are the honest ones. The others
 * say only what a test has them say.
 */
final class TestMesh {
  private static final long PAGE_MILLIS = 500;

  final List<TestNode> nodes = new ArrayList<>();
  final List<Notice> published = new ArrayList<>();
  int questions;
  long nowMillis = START_MILLIS;

  /** The longest time for which some nodes blocked {@link TestNode#PREFIX} and some did not. */
  long longestSplitMillis;

  /** Whether the nodes put their doubts to each other. Notices must do without. */
  boolean canvasses;

  /** A node whose notices never reach a page. */
  int mute = -1;

  private final int liarsAtMost;
  private final SplittableRandom random;
  private final long[] phaseMillis;
  private final PriorityQueue<Delivery> underWay =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::atMillis));
  private long splitMillis;

  private record Delivery(long atMillis, TestNode to, int seat, long stampMillis, News news) {}

  TestMesh(Rules rules, int seats, int honest, long seed, IntFunction<int[]> weightsAtNode) {
    random = new SplittableRandom(seed);
    Roster roster = TestNode.roster(seats);
    liarsAtMost = roster.liarsAtMost();
    for (int seat = 0; seat < honest; seat++) {
      var node =
          new TestNode(
              rules,
              roster,
              seat,
              random.nextLong(),
              new MemoryScratch(seat % 2 == 0 ? 8 << 20 : 1));
      node.reweigh(weightsAtNode.apply(seat));
      node.pool.open(nowMillis);
      nodes.add(node);
    }
    phaseMillis =
        random.longs(honest, 0, PAGE_MILLIS / TICK_MILLIS).map(n -> n * TICK_MILLIS).toArray();
  }

  void tell(Kind kind, int fromSeat, int toSeat) {
    for (int seat = fromSeat; seat < toSeat; seat++) {
      send(seat, TestNode.news(kind, PREFIX, 100), _ -> true);
    }
  }

  void publish(int seat, Notice notice) {
    send(seat, new News(List.of(), List.of(notice)), _ -> true);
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
    nodes.forEach(node -> node.pool.forked(seat, nowMillis));
  }

  void pass(long millis) {
    for (long until = nowMillis + millis; nowMillis < until; ) {
      nowMillis += TICK_MILLIS;
      while (!underWay.isEmpty() && underWay.element().atMillis <= nowMillis) {
        Delivery next = underWay.remove();
        next.to.pool.count(next.seat, next.stampMillis, next.news, nowMillis);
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

  long seconds() {
    return published.stream().filter(Notice::second).count();
  }

  private void step(int seat) {
    TestNode node = nodes.get(seat);
    node.pass(TICK_MILLIS);
    if (nowMillis % PAGE_MILLIS != phaseMillis[seat]) {
      return;
    }
    Doubts doubts = node.pool.doubts();
    if (canvasses && !doubts.isEmpty(nowMillis)) {
      questions++;
      byte[] question = doubts.takeQuestion(nowMillis);
      List<byte[]> answers =
          nodes.stream()
              .filter(peer -> !peer.equals(node))
              .map(peer -> peer.pool.doubts().answer(seat, question, nowMillis))
              .toList();
      doubts.adopt(answers, liarsAtMost);
      doubts.conclude(answers, answers.size(), liarsAtMost);
    }
    if (seat != mute && node.pool.hasNotices()) {
      List<Notice> notices = node.pool.takeNotices(News.MAX_ITEMS);
      published.addAll(notices);
      send(seat, new News(List.of(), notices), _ -> true);
    }
  }
}
