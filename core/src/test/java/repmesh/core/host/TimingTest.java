package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 20, 100, 200, 3_000})
  void aStretchedGapNeverCostsMoreSignaturesThanTheUsualOne(int seats) {
    long usualMillis = Timing.pageMillis(seats);
    for (long wantedMillis = 0; wantedMillis <= 2 * Timing.HEARTBEAT_MILLIS; wantedMillis++) {
      long gapMillis = Timing.stretchedPageMillis(usualMillis, wantedMillis);

      long signatures = Math.ceilDiv(gapMillis, Timing.HEARTBEAT_MILLIS);
      assertThat(gapMillis).isGreaterThanOrEqualTo(signatures * usualMillis);
    }
    assertThat(Timing.stretchedPageMillis(usualMillis, 2_000)).isEqualTo(2_000);
  }
}
