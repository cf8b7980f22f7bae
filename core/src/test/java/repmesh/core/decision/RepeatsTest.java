package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import repmesh.core.decision.PlainTally.Verdict;
import repmesh.core.log.Kind;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Weights;

/** A repeat that is passed over must never be one that mattered. */
class RepeatsTest {
  private static final Rules RULES = new Rules(0.21, 10_000, 3_600_000);

  /**
   * Just enough seats for a quorum repeat themselves, over several lives and at any age. The node
   * is never asked, since that would make it review.
   */
  @Property(tries = 500)
  void seatsThatRepeatThemselvesGiveThePlainAnswerAtEachStep(
      @ForAll @IntRange(min = 5, max = 140) int seats, @ForAll long seed) {
    var random = new Random(seed);
    int voters = seats * 21 / 100 + 1 + random.nextInt(2);
    int[] weights =
        IntStream.range(0, seats)
            .map(_ -> random.nextInt(voters) > 0 ? Weights.FULL : random.nextInt(Weights.FULL))
            .toArray();
    TestNode node = TestNode.open(RULES, seats);
    node.reweigh(weights);
    var plain = new PlainTally(new ArrayList<>(), weights, RULES.lifeMillis());
    node.pass(4_000);

    for (int step = 0; step < 4; step++) {
      for (int burst = 0; burst < 3; burst++) {
        boolean attack = random.nextBoolean();
        boolean datesBack = random.nextInt(3) == 0;
        for (int i = random.nextInt(4 * voters); i > 0; i--) {
          var verdict =
              new Verdict(
                  random.nextInt(voters) * (seats / voters),
                  attack,
                  random.nextInt(4) > 0 ? 100 : 90 + random.nextInt(10),
                  node.nowMillis - (datesBack ? random.nextInt(12_000) : 0));
          plain.verdicts().add(verdict);
          node.engine.count(
              verdict.seat(),
              verdict.stampMillis(),
              TestNode.news(attack ? Kind.ATTACK : Kind.CLEAR, PREFIX, verdict.confidence()),
              node.nowMillis);
          node.pass(random.nextInt(voters) < 2 ? 100 : 0);
        }
      }
      node.pass(7_500);

      assertThat(node.heard() == State.BLOCK).isEqualTo(plain.isBlocked());
    }
  }
}
