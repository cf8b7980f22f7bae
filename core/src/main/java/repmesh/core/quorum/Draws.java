package repmesh.core.quorum;

/** What liars can hope for when seats are drawn in private. */
public final class Draws {
  private Draws() {}

  /** The number of liars that a draw exceeds with less than the given odds. */
  public static int liarsAmong(int drawn, int seats, int liars, double odds) {
    int most = Math.min(drawn, liars);
    if (drawn == seats) {
      return most;
    }
    double tail = 0;
    for (int count = most; count > 0; count--) {
      tail +=
          Math.exp(
              logChoose(liars, count)
                  + logChoose(seats - liars, drawn - count)
                  - logChoose(seats, drawn));
      if (tail >= odds) {
        return count;
      }
    }
    return 0;
  }

  private static double logChoose(int n, int k) {
    double sum = 0;
    for (int i = 1; i <= k; i++) {
      sum += Math.log((double) (n - k + i) / i);
    }
    return sum;
  }
}
