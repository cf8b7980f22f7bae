package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

class SlidingMaximumTest {
  @Test
  void itIsExactWhileItHasRoomAndNeverTooLow() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      var written = new SlidingMaximum();
      int[] byTime = new int[100];
      int count = random.nextInt(60);
      for (int i = 0; i < count; i++) {
        int millis = random.nextInt(1, byTime.length);
        int value = byTime.length - millis + random.nextInt(3);
        written.add(value, millis);
        byTime[millis] = Math.max(byTime[millis], value);
      }
      var read = SlidingMaximum.read(new ByteReader(ByteWriter.encode(written::write)), 1_000);

      for (int millis = 0; millis < byTime.length; millis++) {
        int highest = Arrays.stream(byTime, millis + 1, byTime.length).max().orElse(0);
        assertThat(read.since(millis))
            .isBetween(highest, count <= SlidingMaximum.MOST_STEPS ? highest : 1_000);
      }
    }
  }

  @Test
  void aLiarNeitherAddsToWhatPeersRememberNorTakesFromIt() {
    var own = new SlidingMaximum();

    own.adopt(List.of(of(64, 9_000), of(10, 2_000), of(10, 2_000), new SlidingMaximum()), 1);

    assertThat(own.since(1_999)).isEqualTo(10);
    assertThat(own.since(2_000)).isZero();
  }

  private static SlidingMaximum of(int value, long untilMillis) {
    var maximum = new SlidingMaximum();
    maximum.add(value, untilMillis);
    return maximum;
  }
}
