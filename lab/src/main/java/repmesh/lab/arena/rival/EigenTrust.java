package repmesh.lab.arena.rival;

import java.util.List;

/**
 * The principal eigenvector of local trust, t = (1 - a) C't + a p (Kamvar, Schlosser and
 * Garcia-Molina, 2003).
 */
final class EigenTrust {
  private static final double CLOSE_ENOUGH = 2e-4;

  /** Each row is max(right - wrong, 0), scaled to sum to 1. */
  private final float[][] local;

  private final boolean[] trustsNobody;

  EigenTrust(Ratings ratings) {
    int seats = ratings.seats();
    local = new float[seats][seats];
    trustsNobody = new boolean[seats];
    for (int from = 0; from < seats; from++) {
      float sum = 0;
      for (int to = 0; to < seats; to++) {
        local[from][to] = Math.max(0, ratings.right[from][to] - ratings.wrong[from][to]);
        sum += local[from][to];
      }
      trustsNobody[from] = sum == 0;
      for (int to = 0; to < seats && sum > 0; to++) {
        local[from][to] /= sum;
      }
    }
  }

  /** The prior p is spread evenly over {@code pretrusted}, and {@code pull} is a. */
  double[] weigh(List<Integer> pretrusted, double pull) {
    double[] trust = new double[local.length];
    pretrusted.forEach(seat -> trust[seat] = 1.0 / pretrusted.size());
    double[] prior = trust.clone();
    for (double change = 1; change > CLOSE_ENOUGH; ) {
      float[] passed = new float[local.length];
      double unplaced = 0;
      for (int from = 0; from < local.length; from++) {
        unplaced += trustsNobody[from] ? trust[from] : 0;
        pass((float) trust[from], local[from], passed);
      }
      change = 0;
      for (int seat = 0; seat < local.length; seat++) {
        double next = (1 - pull) * (passed[seat] + unplaced * prior[seat]) + pull * prior[seat];
        change += Math.abs(next - trust[seat]);
        trust[seat] = next;
      }
    }
    return trust;
  }

  private static void pass(float trust, float[] shares, float[] passed) {
    for (int to = 0; to < shares.length; to++) {
      passed[to] += trust * shares[to];
    }
  }
}
