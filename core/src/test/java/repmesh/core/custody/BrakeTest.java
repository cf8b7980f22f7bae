package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.log.Allowance;
import repmesh.core.log.Quota;

class BrakeTest {
  /** That of a seat among 3,000. */
  private static final Allowance ALLOWANCE =
      new Allowance(100, 3_000 / 4_200.0, 15_000, new Quota(3, 150_000));

  private boolean isOverloaded = true;
  private final Brake brake = new Brake(() -> isOverloaded);
  private long nowMillis;

  @Test
  void anOverloadedNodeTakesAllOfTheUsualRateAndNoMoreOfThreeTimesThat() {
    assertThat(takenInAMinute(15)).isEqualTo(150 * 60);
    assertThat(takenInAMinute(45)).isBetween(150 * 60, 160 * 60);
  }

  @Test
  void aNodeThatKeepsUpAgainOwesNothing() {
    assertThat(brake.waitMillis(5_000, ALLOWANCE, nowMillis)).isZero();
    assertThat(brake.waitMillis(1, ALLOWANCE, nowMillis)).isGreaterThan(30_000);
    isOverloaded = false;

    assertThat(takenInAMinute(45)).isEqualTo(450 * 60);
  }

  @Test
  void aClientThatWaitsAsLongAsItWasToldIsServed() {
    brake.waitMillis(1_000, ALLOWANCE, nowMillis);
    long waitMillis = brake.waitMillis(1_000, ALLOWANCE, nowMillis);

    assertThat(waitMillis).isPositive();
    assertThat(brake.waitMillis(1_000, ALLOWANCE, nowMillis + waitMillis)).isZero();
  }

  private int takenInAMinute(int entriesEachTenthOfASecond) {
    int taken = 0;
    for (int i = 0; i < 600; i++) {
      nowMillis += 100;
      if (brake.waitMillis(entriesEachTenthOfASecond, ALLOWANCE, nowMillis) == 0) {
        taken += entriesEachTenthOfASecond;
      }
    }
    return taken;
  }
}
