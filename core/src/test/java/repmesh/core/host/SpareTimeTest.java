package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareTimeTest {
  private final SpareTime spareTime = new SpareTime();

  @Test
  void aTurnThatOutlastsTheRestHasNone() {
    spareTime.tick(0);
    spareTime.tick(2_000);

    assertThat(spareTime.hasAny(2_500)).isFalse();
  }

  @Test
  void itIsBackOnceTicksHaveComeOnTimeForAWhile() {
    spareTime.tick(0);
    for (long millis = 2_000; millis <= 2_500; millis += 50) {
      spareTime.tick(millis);
    }

    assertThat(spareTime.hasAny(2_500)).isTrue();
    assertThat(spareTime.isStarved()).isFalse();
  }
}
