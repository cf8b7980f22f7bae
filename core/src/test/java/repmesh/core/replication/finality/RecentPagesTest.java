package repmesh.core.replication.finality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;

class RecentPagesTest {
  @Test
  void itAgreesWithASortedMap() {
    var random = new SplittableRandom(1);
    var ring = new RecentPages();
    var plain = new TreeMap<Long, Head>();
    long last = 100;
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(40) == 0) {
        long kept = last - random.nextInt(-2, 30);
        ring.dropBefore(kept);
        plain.headMap(kept).clear();
      } else {
        last += random.nextInt(40) == 0 ? random.nextInt(-9, 5) : 1;
        var page =
            new Head(last, new Hash(step, random.nextLong(), random.nextLong(), random.nextLong()));
        ring.append(page, step);
        plain.tailMap(plain.containsKey(last - 1) ? last : 0).clear();
        plain.put(last, page);
      }
      long asked = last - random.nextInt(-2, 50);
      Head above = plain.tailMap(asked).values().stream().findFirst().orElse(null);
      assertThat(ring.get(asked)).isEqualTo(plain.get(asked));
      assertThat(ring.ceiling(asked)).isEqualTo(above);
      assertThat(ring.markedMillis(asked, -1)).isEqualTo(above == null ? -1 : above.hash().a());
    }
  }
}
