package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();
  private long nowMillis = 1_000_000;
  private long stampMillis = nowMillis;

  @Test
  void aNodeThatReadsAtHalfSpeedOwnsUpBeforeItIsTenSecondsBehind() {
    pass(13_000, 0.5);
    assertThat(backlog.isTooLong()).isFalse();
    pass(4_000, 0.5);
    assertThat(nowMillis - stampMillis).isLessThan(10_000);
    assertThat(backlog.isTooLong()).isTrue();
    pass(2_000, 3);
    assertThat(backlog.isTooLong()).isFalse();
  }

  @Test
  void aCutIsNoBacklogAndNeitherIsMakingUpForItQuickly() {
    pass(1_000, 1);
    pass(25_000, 0);
    assertThat(backlog.isTooLong()).isFalse();
    for (int i = 0; i < 5; i++) {
      pass(200, 25);
      assertThat(backlog.isTooLong()).isFalse();
    }
  }

  private void pass(long millis, double speed) {
    for (long left = millis; left > 0; left -= 200) {
      nowMillis += 200;
      stampMillis += (long) (200 * speed);
      backlog.reached(stampMillis, nowMillis - stampMillis, nowMillis);
    }
  }
}
