package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrearsTest {
  private final Arrears arrears = new Arrears();
  private long nowMillis = 1_000_000;
  private long stampMillis = nowMillis;

  @Test
  void aNodeThatReadsAtHalfSpeedOwnsUpBeforeItIsTenSecondsBehind() {
    pass(13_000, 0.5);
    assertThat(arrears.areTooLong()).isFalse();
    pass(4_000, 0.5);
    assertThat(nowMillis - stampMillis).isLessThan(10_000);
    assertThat(arrears.areTooLong()).isTrue();
    pass(2_000, 3);
    assertThat(arrears.areTooLong()).isFalse();
  }

  @Test
  void aCutIsNoArrearsAndNeitherIsMakingUpForItQuickly() {
    pass(1_000, 1);
    pass(25_000, 0);
    assertThat(arrears.areTooLong()).isFalse();
    for (int i = 0; i < 5; i++) {
      pass(200, 25);
      assertThat(arrears.areTooLong()).isFalse();
    }
  }

  @Test
  void anOverloadBeginsAfterTenSecondsBehindAndLastsUntilTheNodeIsNearlyLevel() {
    pass(23_000, 0.5);
    assertThat(arrears.areAnOverload()).isFalse();
    pass(2_000, 0.5);
    assertThat(arrears.areAnOverload()).isTrue();

    pass(9_000, 2);
    assertThat(arrears.areTooLong()).isFalse();
    assertThat(arrears.areAnOverload()).isTrue();
    pass(2_000, 2);
    assertThat(arrears.areAnOverload()).isFalse();
  }

  @Test
  void makingUpForALongCutIsNoOverload() {
    pass(1_000, 1);
    pass(60_000, 0);
    for (int i = 0; i < 40; i++) {
      pass(200, 8);
      assertThat(arrears.areAnOverload()).isFalse();
    }
  }

  @Test
  void aNodeThatIsPausedAgainAndAgainOwnsUpThoughOnePauseIsNoArrears() {
    pass(1_000, 1);
    nowMillis += 8_000;
    pass(200, 1);
    assertThat(arrears.areTooLong()).isFalse();
    nowMillis += 3_500;
    pass(200, 1);
    assertThat(arrears.areTooLong()).isTrue();
  }

  @Test
  void aCutWhileBehindStartsTheCountAgain() {
    pass(1_000, 1);
    nowMillis += 8_000;
    pass(200, 1);
    pass(4_000, 0);
    pass(200, 1);
    assertThat(arrears.areTooLong()).isFalse();
  }

  private void pass(long millis, double speed) {
    for (long left = millis; left > 0; left -= 200) {
      nowMillis += 200;
      stampMillis += (long) (200 * speed);
      arrears.reached(stampMillis, nowMillis - stampMillis, nowMillis);
    }
  }
}
