package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import repmesh.core.decision.PlainTally.Verdict;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Weights;

class DecisionPropertiesTest {
  /** Short, so that a minute of verdicts holds quorums that have ended. */
  private static final Rules RULES = new Rules(0.21, 10_000, 3_600_000);

  @Property(tries = 1_000)
  void logsThatArriveLateAndInAnyOrderGiveThePlainAnswer(
      @ForAll @IntRange(min = 3, max = 30) int seats, @ForAll long seed) {
    var random = new Random(seed);
    var plain = draw(seats, random);
    TestNode node = TestNode.open(RULES, seats);
    node.reweigh(plain.weights());
    for (Verdict verdict : interleave(plain.verdicts(), seats, random)) {
      tell(node, verdict);
      node.pass(random.nextInt(4) == 0 ? 50 : 0);
    }
    node.pass(8_000);

    long untilMillis = plain.quorumMillis(true, 21) + RULES.lifeMillis() + RULES.holdMillis();
    assertThat(node.heard() == State.BLOCK).isEqualTo(plain.isBlocked());
    assertThat(node.blocks())
        .extracting(Block::untilMillis)
        .isEqualTo(plain.isBlocked() ? List.of(untilMillis) : List.of());
    assertThat(node.decide().support()).isEqualTo(plain.support(true, node.nowMillis));
    assertThat(node.decide().clear()).isEqualTo(plain.support(false, node.nowMillis));
  }

  @Property(tries = 300)
  void theVerdictThatReachesTheThresholdBlocksAndNoneBeforeIt(
      @ForAll @IntRange(min = 3, max = 60) int seats, @ForAll long seed) {
    var random = new Random(seed);
    int[] weights = drawWeights(seats, random);
    TestNode node = TestNode.open(RULES, seats);
    node.reweigh(weights);
    var plain = new PlainTally(new ArrayList<>(), weights, RULES.lifeMillis());
    int gapMillis = random.nextInt(1, 100_000 / seats);
    boolean reached = false;
    for (int i = 0; i < 200 && !reached; i++) {
      node.pass(random.nextInt(gapMillis));
      var verdict = new Verdict(random.nextInt(seats), true, random.nextInt(101), node.nowMillis);
      plain.verdicts().add(verdict);
      tell(node, verdict);
      long live = plain.tally(true, node.nowMillis - RULES.lifeMillis() + 1, Long.MAX_VALUE);
      reached = live >= 21L * Weights.FULL * seats;
      assertThat(node.heard() == State.BLOCK).isEqualTo(reached);
    }
  }

  @Property(tries = 300)
  void liarsUnderAFifthNeitherBlockNorLift(
      @ForAll @IntRange(min = 6, max = 60) int seats, @ForAll boolean blocked, @ForAll long seed) {
    var random = new Random(seed);
    int liars = (seats - 1) / 5;
    TestNode node = TestNode.open(RULES, seats);
    node.tell(Kind.ATTACK, liars, blocked ? seats : liars);
    for (int i = 0; i < 200; i++) {
      int liar = random.nextInt(liars);
      boolean attack = random.nextBoolean();
      long stampMillis = node.nowMillis + 2_000 - random.nextLong(20_000);
      switch (random.nextInt(20)) {
        case 0 -> node.engine.forked(liar, node.nowMillis);
        case 1 -> {
          int[] weights = drawWeights(seats, random);
          Arrays.fill(weights, 0, liars, Weights.FULL);
          node.reweigh(weights);
        }
        case 2, 3, 4 -> node.hearClaim(attack, stampMillis);
        case 5, 6, 7 -> {
          var notice = new Notice(PREFIX, attack, stampMillis);
          node.engine.count(
              liar, stampMillis, new News(List.of(), List.of(notice)), node.nowMillis);
        }
        default -> tell(node, new Verdict(liar, attack, 100, stampMillis));
      }
      node.pass(random.nextInt(200));
      assertThat(node.heard() == State.BLOCK).isEqualTo(blocked);
      assertThat(node.engine.takeNotices(10)).allMatch(notice -> blocked && notice.attack());
    }
  }

  /** Verdicts of the last 40 seconds, about as many as make a quorum, with stamps that tie. */
  private static PlainTally draw(int seats, Random random) {
    int stepMillis = random.nextBoolean() ? 1 : 2_500;
    List<Verdict> verdicts =
        IntStream.range(0, random.nextInt(8 * seats))
            .mapToObj(_ ->
                new Verdict(
                    random.nextInt(random.nextInt(seats) + 1),
                    random.nextInt(5) < 3,
                    random.nextBoolean() ? 100 : random.nextInt(101),
                    START_MILLIS + 2_000 - random.nextLong(40_000) / stepMillis * stepMillis))
            .toList();
    return new PlainTally(verdicts, drawWeights(seats, random), RULES.lifeMillis());
  }

  private static int[] drawWeights(int seats, Random random) {
    return IntStream.range(0, seats)
        .map(_ -> random.nextBoolean() ? Weights.FULL : random.nextInt(Weights.FULL))
        .toArray();
  }

  /** Either log by log, each in its order, or in no order at all. */
  private static List<Verdict> interleave(List<Verdict> verdicts, int seats, Random random) {
    var order = new ArrayList<>(verdicts);
    Collections.shuffle(order, random);
    if (random.nextBoolean()) {
      int first = random.nextInt(seats);
      order.sort(
          Comparator.<Verdict>comparingInt(verdict -> (verdict.seat() + first) % seats)
              .thenComparingLong(Verdict::stampMillis));
    }
    return order;
  }

  private static void tell(TestNode node, Verdict verdict) {
    News news =
        TestNode.news(verdict.attack() ? Kind.ATTACK : Kind.CLEAR, PREFIX, verdict.confidence());
    node.engine.count(verdict.seat(), verdict.stampMillis(), news, node.nowMillis);
  }

  /** What is held of a prefix is read at every review of it, so a seat must not make it long. */
  @Property(tries = 20)
  void aSeatThatTellsOnePrefixAtManyAgesIsHeldAsAFewVerdicts(
      @ForAll @IntRange(min = 1, max = 100) int confidences,
      @ForAll boolean oldestLast,
      @ForAll long seed) {
    var random = new Random(seed);
    TestNode node = TestNode.open(Rules.DEFAULT, 6);
    var items = new ArrayList<News.Item>();
    for (int ageMillis = 0; ageMillis < 500_000; ageMillis += 100) {
      items.add(new News.Item(Kind.ATTACK, PREFIX, 1 + random.nextInt(confidences), ageMillis));
    }
    if (!oldestLast) {
      Collections.shuffle(items, random);
    }

    node.engine.count(0, node.nowMillis, new News(items, List.of()), node.nowMillis);

    var held = new ArrayList<Integer>();
    node.engine.forEachVerdict(PREFIX, (_, _, confidence, _) -> held.add(confidence));
    assertThat(held.size()).isBetween(1, 2 * confidences);
    var plain = new PlainTally(new ArrayList<>(), TestNode.fullWeights(6), 600_000);
    for (News.Item item : items) {
      plain
          .verdicts()
          .add(new Verdict(0, true, item.confidence(), START_MILLIS - item.ageMillis()));
    }
    for (int step = 0; step < 12; step++) {
      node.nowMillis += 50_000;
      assertThat(node.decide().support()).isEqualTo(plain.support(true, node.nowMillis));
    }
  }
}
