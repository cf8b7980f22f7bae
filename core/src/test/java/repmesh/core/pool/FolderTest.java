package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import repmesh.core.host.MemoryScratch;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;

class FolderTest {
  private static final Rules RULES = new Rules(0.21, 60_000, 120_000);
  private static final int PREFIXES = 12;

  /** Each round warms a few prefixes to about the threshold, and may leave them to cool. */
  @Property(tries = 60)
  void prefixesThatMoveBetweenCellarAndFolderLoseNoEvidenceAndNoQuorum(@ForAll long seed) {
    var random = new Random(seed);
    int seats = random.nextInt(20, 120);
    TestNode much = TestNode.open(RULES, seats);
    TestNode little = TestNode.open(RULES, seats, new MemoryScratch(1L << random.nextInt(8, 14)));
    List<TestNode> both = List.of(much, little);
    for (int round = 0; round < 30; round++) {
      for (int left = random.nextInt(seats); left > 0; left--) {
        int number = (round / 4 + random.nextInt(3)) % PREFIXES;
        News news =
            TestNode.news(
                random.nextInt(4) == 0 ? CLEAR : ATTACK,
                Prefix.v4(number, 32),
                random.nextInt(40, 101));
        int seat = random.nextInt(seats);
        long stampMillis = much.nowMillis - random.nextInt(20_000);
        both.forEach(node -> node.pool.count(seat, stampMillis, news, node.nowMillis));
      }
      long passMillis = random.nextInt(15) == 0 ? 400_000 : 50L * random.nextInt(200, 600);
      both.forEach(node -> node.pass(passMillis));

      assertThat(little.blocks().stream().map(Block::prefix))
          .containsExactlyElementsOf(much.blocks().stream().map(Block::prefix).toList());
      Prefix asked = Prefix.v4(random.nextInt(PREFIXES), 32);
      assertThat(little.pool.decide(asked, little.nowMillis))
          .isEqualTo(much.pool.decide(asked, much.nowMillis));
    }
  }
}
