package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriesByTimeTest {
  private final TriesByTime tries = new TriesByTime();

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void lateRecordsEraseNoNewerCount(int earlierSeconds) {
    for (int second = -earlierSeconds; second < 0; second++) {
      add(second * 1_000L - 30_000);
    }
    for (int i = 0; i < 2_000; i++) {
      assertThat(add(4L * i)).isEqualTo(i + 1);
      if (i % 100 == 50) {
        add(4L * i - 120_000);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {61_500, 65_000, 68_999})
  void aStrayTryDoesNotSplitALaterBurst(long laterMillis) {
    add(0);
    for (int i = 0; i < 250; i++) {
      assertThat(add(laterMillis + i * 29_000L / 249)).isEqualTo(i + 1);
    }
  }

  @Test
  void aSteadyRateCountsExactlyAlsoAfterAClockIsSetBack() {
    for (long fromMillis : new long[] {3_600_000, 0}) {
      for (int second = 0; second < 300; second++) {
        assertThat(add(fromMillis + second * 1_000L)).isEqualTo(Math.min(30, second + 1));
      }
    }
  }

  @Test
  void inAnyOrderItAgreesWithAPlainCount() {
    var random = new Random(1);
    int[] bySecond = new int[150];
    for (int i = 0; i < 2_000; i++) {
      int second = 30 + random.nextInt(90);
      bySecond[second]++;
      int most = 0;
      for (int from = second - 29; from <= second; from++) {
        most = Math.max(most, Arrays.stream(bySecond, from, from + 30).sum());
      }
      assertThat(add(second * 1_000L)).isEqualTo(most);
    }
  }

  private int add(long atMillis) {
    return (int) tries.add(atMillis, 1, 1).tries();
  }
}
