package repmesh.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;

class GaugesTest {
  private static final int USUAL = 7;

  @Test
  void itAnswersAsAPlainMapDoes() {
    var gauges = new Gauges(12, USUAL);
    var plain = new HashMap<Prefix, Integer>();
    var random = new SplittableRandom(1);
    int[] values = {0, USUAL, 1234, Gauges.MAX_VALUE};

    for (int step = 0; step < 50_000; step++) {
      Prefix prefix = Prefix.v4(random.nextInt(1_000) << 8, random.nextBoolean() ? 24 : 32);
      assertThat(gauges.get(prefix)).isEqualTo(plain.getOrDefault(prefix, USUAL));
      int value = values[random.nextInt(values.length)];
      gauges.set(prefix, value);
      plain.put(prefix, value);
    }
  }

  @Test
  void aFullTableNeverGivesOnePrefixTheNumberOfAnother() {
    var gauges = new Gauges(4, USUAL);

    IntStream.range(100, 200).forEach(i -> gauges.set(Prefix.v4(i, 32), i));

    IntStream.range(100, 200).forEach(i -> assertThat(gauges.get(Prefix.v4(i, 32))).isIn(i, USUAL));
  }
}
