package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.host.Timing;

class PagePaceTest {
  @ParameterizedTest
  @CsvSource({
    "40, 0, 0, 160",
    "100, 0, 0, 400",
    "1200, 0, 0, 400",
    "2000, 0, 0, 666",
    "3000, 0, 0, 1000",
    "10000, 0, 0, 1000",
    "3000, 400, 0, 400",
    "100, 1200, 0, 1200",
    "3000, 0, 600, 1000",
    "3000, 400, 1500, 1500"
  })
  void theGapFollowsTheSizeUnlessItIsSetOrTheMeshIsLate(
      int seats, long setMillis, long congestedMillis, long gapMillis) {
    var pace = new PagePace(() -> seats, () -> congestedMillis);
    pace.set(setMillis);

    assertThat(pace.stretched(Timing.pageMillis(seats))).isEqualTo(gapMillis);
    assertThat(pace.heartbeatMillis()).isGreaterThan(gapMillis);
  }
}
