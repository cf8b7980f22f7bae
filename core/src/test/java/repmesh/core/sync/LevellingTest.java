package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LevellingTest {
  private final Levelling levelling = new Levelling();

  @Test
  void aNodeThatTookLongWaitsUntilItsPagesHaveBeenPromptForASecond() {
    assertThat(waitFrom(30_000, waited -> 2_400 - waited / 2)).isBetween(4_900L, 5_000L);
  }

  @Test
  void aMomentOfPromptPagesIsNotEnough() {
    assertThat(waitFrom(30_000, waited -> waited < 500 || waited > 3_000 ? 100 : 900))
        .isEqualTo(4_000);
  }

  @Test
  void aSlowMeshKeepsNoNodeWaitingForEver() {
    assertThat(waitFrom(30_000, _ -> 2_000)).isEqualTo(15_000);
  }

  @Test
  void aQuickCatchUpIsNotHeldUpHoweverLongTheCutBeforeIt() {
    waitFrom(30_000, _ -> 2_000);
    levelling.rest(600_000);

    assertThat(waitFrom(609_000, _ -> 2_000)).isZero();
  }

  private long waitFrom(long caughtUpMillis, LongUnaryOperator delayAfter) {
    long waited = 0;
    while (!levelling.isOver(delayAfter.applyAsLong(waited), caughtUpMillis + waited)) {
      waited += 50;
    }
    return waited;
  }
}
