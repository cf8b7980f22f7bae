package repmesh.lab.arena.rival;

/**
 * Feedback weighted by how like the observer's own it is: the personalized similarity measure of
 * Xiong and Liu, 2004. Every observer gets different weights.
 */
final class PeerTrust {
  private final Ratings ratings;
  private final double[] similarity;

  PeerTrust(Ratings ratings, int observer) {
    this.ratings = ratings;
    similarity = new double[ratings.seats()];
    for (int confirmer = 0; confirmer < similarity.length; confirmer++) {
      double squares = 0;
      int common = 0;
      for (int seat = 0; seat < similarity.length; seat++) {
        double difference = satisfaction(observer, seat) - satisfaction(confirmer, seat);
        if (!Double.isNaN(difference)) {
          squares += difference * difference;
          common++;
        }
      }
      similarity[confirmer] = common == 0 ? 0 : 1 - Math.sqrt(squares / common);
    }
  }

  /** The paper's {@code sharpness} is 1. More listens less to those who differ. */
  double[] weigh(double sharpness) {
    double[] right = new double[similarity.length];
    double[] all = new double[similarity.length];
    for (int confirmer = 0; confirmer < similarity.length; confirmer++) {
      double say = Math.pow(similarity[confirmer], sharpness);
      for (int seat = 0; seat < all.length; seat++) {
        right[seat] += say * ratings.right[confirmer][seat];
        all[seat] += say * (ratings.right[confirmer][seat] + ratings.wrong[confirmer][seat]);
      }
    }
    for (int seat = 0; seat < all.length; seat++) {
      right[seat] = all[seat] == 0 ? 0.5 : right[seat] / all[seat];
    }
    return right;
  }

  /** NaN if the confirmer never rated the seat. */
  private double satisfaction(int confirmer, int seat) {
    double right = ratings.right[confirmer][seat];
    return right / (right + ratings.wrong[confirmer][seat]);
  }
}
