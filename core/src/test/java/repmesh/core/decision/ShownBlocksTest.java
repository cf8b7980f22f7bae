package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.PooledBlocks.Shown;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

class ShownBlocksTest {
  @Test
  void itAnswersAsOnePlainMapDoes() {
    var random = new Random(1);
    var blocks = new ShownBlocks(new Salt(1));
    var plain = new TreeMap<Prefix, Shown>();
    for (int step = 0; step < 5_000; step++) {
      Prefix prefix = Prefix.v4(random.nextInt(30) << 8, 24);
      if (random.nextInt(5) == 0) {
        blocks.remove(prefix);
        plain.remove(prefix);
      } else {
        boolean isLocal = random.nextBoolean();
        var shown =
            new Shown(prefix, -step, random.nextInt(4_000), step, step - 1, isLocal, step % 3 == 0);
        blocks.put(shown);
        plain.put(prefix, shown);
      }

      long millis = random.nextInt(1 + random.nextInt(4_500));
      assertThat(blocks.get(prefix)).isEqualTo(plain.get(prefix));
      assertThat(blocks.all()).containsExactlyInAnyOrderElementsOf(plain.values());
      assertThat(blocks.endingBy(millis))
          .containsExactlyInAnyOrderElementsOf(
              plain.values().stream().filter(shown -> shown.endMillis() <= millis).toList());
    }
  }
}
