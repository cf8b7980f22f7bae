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
  void theBoundIsTheLowestThatIsExceededLessThanOnceInABillion() {
    for (int drawn : new int[] {128, 256, 1024}) {
      int bound = Sample.liarsAmong(drawn, 2_999, 599);
      assertThat(isExceededTooOften(bound, drawn, 2_999, 599)).isFalse();
      assertThat(isExceededTooOften(bound - 1, drawn, 2_999, 599)).isTrue();
    }
  }

  private static boolean isExceededTooOften(int bound, int drawn, int seats, int liars) {
    BigInteger ways = BigInteger.ZERO;
    for (int count = bound + 1; count <= Math.min(drawn, liars); count++) {
      ways = ways.add(choose(liars, count).multiply(choose(seats - liars, drawn - count)));
    }
    return ways.multiply(BigInteger.TEN.pow(9)).compareTo(choose(seats, drawn)) >= 0;
  }

  private static BigInteger choose(int n, int k) {
    BigInteger ways = BigInteger.ONE;
    for (int i = 1; i <= k; i++) {
      ways = ways.multiply(BigInteger.valueOf((long) n - k + i)).divide(BigInteger.valueOf(i));
    }
    return ways;
  }
}
