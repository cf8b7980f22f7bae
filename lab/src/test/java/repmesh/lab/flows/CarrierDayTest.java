package repmesh.lab.flows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarrierDayTest {
  @ParameterizedTest
  @CsvSource({
    "TAP,9",
    "ONE_SIDED_TAP,8",
    "NETFLOW,8",
    "NO_FLAGS,8",
    "SAMPLED_1000,2",
    "SAMPLED_10000,1",
    "UNSCALED_1000,1",
    "NO_FLAGS_1000,1"
  })
  void inAnHourAttackersAreBlockedAndNoBenignPrefixIs(Vantage vantage, int leastBlocked)
      throws Exception {
    CarrierDay.Score score = new CarrierDay(1, 1).play(vantage);
    assertThat(score.falseBlocks()).as("%s", score).isZero();
    assertThat(score.shares().values().stream().mapToInt(CarrierDay.Share::blocked).sum())
        .isGreaterThanOrEqualTo(leastBlocked);
  }
}
