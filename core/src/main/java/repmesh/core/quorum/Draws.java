package repmesh.core.quorum;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What liars can hope for when seats are drawn in private. */
public final class Draws {
  private Draws() {}

  /** The number of liars that a draw exceeds with less than the given odds. */
  public static int liarsAmong(int drawn, int seats, int liars, double odds) {
    int most = Math.min(drawn, liars);
    if (drawn == seats) {
      return most;
    }
    var logFactorials = new double[seats + 1];
    for (int n = 1; n <= seats; n++) {
      logFactorials[n] = logFactorials[n - 1] + StrictMath.log(n);
    }
    double tail = 0;
    for (int count = most; count > 0 && drawn - count <= seats - liars; count--) {
      tail +=
          StrictMath.exp(
              logChoose(logFactorials, liars, count)
                  + logChoose(logFactorials, seats - liars, drawn - count)
                  - logChoose(logFactorials, seats, drawn));
      if (tail >= odds) {
        return count;
      }
    }
    return 0;
  }

  /** The highest of the values once so many higher ones are set aside. It sorts them. */
  public static long highestBut(int skipped, LongArrayList values, long ifNone) {
    if (values.size() <= skipped) {
      return ifNone;
    }
    values.unstableSort(null);
    return values.getLong(values.size() - 1 - skipped);
  }

  private static double logChoose(double[] logFactorials, int n, int k) {
    return logFactorials[n] - logFactorials[k] - logFactorials[n - k];
  }
}
