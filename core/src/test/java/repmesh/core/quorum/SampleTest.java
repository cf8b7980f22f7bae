package repmesh.core.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class SampleTest {
  @Test
  void aSampleOfEveryoneHoldsEveryLiar() {
    assertThat(Sample.liarsAmong(99, 99, 19)).isEqualTo(19);
  }

  @Test
  void theBoundIsTheLowestThatIsExceededLessThanOnceInTenBillion() {
    for (int drawn : new int[] {128, 256, 1024}) {
      int bound = Sample.liarsAmong(drawn, 2_999, 599);
      assertThat(isExceededTooOften(bound, drawn, 2_999, 599)).isFalse();
      assertThat(isExceededTooOften(bound - 1, drawn, 2_999, 599)).isTrue();
    }
  }

  /** Each of 3,000 nodes draws 700 times a year, and liars have it look at every size. */
  @Test
  void theFleetIsMisledInLessThanOneYearInAThousand() {
    double odds = 0;
    for (int drawn = 32; drawn < 2_999; drawn *= 2) {
      odds += ExactOdds.ofExceeding(Sample.liarsAmong(drawn, 2_999, 599), drawn, 2_999, 599);
    }
    assertThat(3_000 * 700 * odds).isLessThan(1e-3);
  }

  private static boolean isExceededTooOften(int bound, int drawn, int seats, int liars) {
    BigInteger ways = ExactOdds.waysToExceed(bound, drawn, seats, liars);
    return ways.multiply(BigInteger.TEN.pow(10)).compareTo(ExactOdds.choose(seats, drawn)) >= 0;
  }
}
