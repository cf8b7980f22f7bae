package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Each of the five seats is a site of its own. The botnet outlasts a slow round of the watches. */
class PromotionTest {
  private static final int BOTS = 15_000;
  private static final long LIFE_MILLIS = 60_000;

  private final TestMesh mesh = new TestMesh(5, 5, new Rules(0.7, LIFE_MILLIS, LIFE_MILLIS));
  private final TestNode node = mesh.node(4);

  PromotionTest() {
    mesh.awaitAll(20_000, it -> it.core().unreadyReason() == null);
    var operators = new Operators(mesh);
    long now = mesh.nowMillis();
    var promotion =
        new PolicyChange(
            PolicyChange.PROMOTE, "3 sites", ALICE.key(), false, now, now + 600_000, 0, "", "");
    operators.publish(operators.sign(promotion, ALICE, BOB));
  }

  @Test
  void earlyBlocksReturnAsSoonAsTheirAllowEnds() {
    accuse(0, 1, 2);
    node.core().decisions().allow(List.of(Prefix.v4(50 << 24, 8)));
    mesh.run(15_000);
    node.core().decisions().allow(List.of());
    mesh.run(3_000);
    assertThat(earlyBlocks()).isEqualTo(BOTS);
  }

  @Test
  void earlyBlocksEndAsSoonAsAVerdictThatTheyNeedExpires() {
    accuse(0);
    long expiredMillis = mesh.nowMillis() + LIFE_MILLIS;
    mesh.run(20_000);
    accuse(1, 2);
    // A fourth site keeps them watched.
    say(3, 20);
    assertThat(earlyBlocks()).isEqualTo(BOTS);
    mesh.run(expiredMillis + 1_000 - mesh.nowMillis());
    assertThat(earlyBlocks()).isZero();
  }

  private int earlyBlocks() {
    return node.core().decisions().earlyBlocks().size();
  }

  private void accuse(int... seats) {
    IntStream.of(seats).forEach(seat -> say(seat, 60));
  }

  private void say(int seat, int confidence) {
    for (int first = 0; first < BOTS; first += 5_000) {
      Entry[] verdicts =
          IntStream.range(first, first + 5_000)
              .mapToObj(i -> Prefix.v4((50 << 24) + (i << 8), 24))
              .map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, confidence))
              .toArray(Entry[]::new);
      mesh.node(seat).post(null, verdicts);
      mesh.run(1_000);
    }
  }
}
