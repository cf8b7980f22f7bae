package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SelectionTest {
  @Test
  void itGivesWhatASortWould() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 2_000; trial++) {
      long[] figures = random.longs(random.nextInt(1, 300), -1, 1L << (trial % 12)).toArray();
      figures[random.nextInt(figures.length)] = trial % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
      long[] sorted = Arrays.stream(figures).sorted().toArray();
      long[] selected = new long[figures.length];
      Arrays.setAll(selected, place -> Quorums.select(figures.clone(), place));

      assertThat(selected).isEqualTo(sorted);
    }
  }
}
