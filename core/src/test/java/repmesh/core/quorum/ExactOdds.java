package repmesh.core.quorum;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/** Counts the draws that hold too many liars, in whole numbers, as a check on {@link Draws}. */
public final class ExactOdds {
  private ExactOdds() {}

  public static double ofExceeding(int bound, int drawn, int seats, int liars) {
    return new BigDecimal(waysToExceed(bound, drawn, seats, liars))
        .divide(new BigDecimal(choose(seats, drawn)), MathContext.DECIMAL64)
        .doubleValue();
  }

  static BigInteger waysToExceed(int bound, int drawn, int seats, int liars) {
    BigInteger ways = BigInteger.ZERO;
    for (int count = bound + 1; count <= Math.min(drawn, liars); count++) {
      ways = ways.add(choose(liars, count).multiply(choose(seats - liars, drawn - count)));
    }
    return ways;
  }

  static BigInteger choose(int n, int k) {
    BigInteger ways = BigInteger.ONE;
    for (int i = 1; i <= k; i++) {
      ways = ways.multiply(BigInteger.valueOf((long) n - k + i)).divide(BigInteger.valueOf(i));
    }
    return ways;
  }
}
