package repmesh.core.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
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
      var ways =
          new BigDecimal(waysToExceed(Sample.liarsAmong(drawn, 2_999, 599), drawn, 2_999, 599));
      odds +=
          ways.divide(new BigDecimal(choose(2_999, drawn)), MathContext.DECIMAL64).doubleValue();
    }
    assertThat(3_000 * 700 * odds).isLessThan(1e-3);
  }

  private static boolean isExceededTooOften(int bound, int drawn, int seats, int liars) {
    BigInteger ways = waysToExceed(bound, drawn, seats, liars);
    return ways.multiply(BigInteger.TEN.pow(10)).compareTo(choose(seats, drawn)) >= 0;
  }

  private static BigInteger waysToExceed(int bound, int drawn, int seats, int liars) {
    BigInteger ways = BigInteger.ZERO;
    for (int count = bound + 1; count <= Math.min(drawn, liars); count++) {
      ways = ways.add(choose(liars, count).multiply(choose(seats - liars, drawn - count)));
    }
    return ways;
  }

  private static BigInteger choose(int n, int k) {
    BigInteger ways = BigInteger.ONE;
    for (int i = 1; i <= k; i++) {
      ways = ways.multiply(BigInteger.valueOf((long) n - k + i)).divide(BigInteger.valueOf(i));
    }
    return ways;
  }
}
