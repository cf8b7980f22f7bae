package repmesh.lab.arena.rival;

/** A hit rate: the mean of a Beta distribution, with forgetting (Jøsang and Ismail, 2002). */
final class Beta {
  private Beta() {}

  /**
   * @param keptPerMinute the forgetting factor
   * @param wrongCounts how many right verdicts a wrong one outweighs
   */
  static double[] weigh(Ratings ratings, double keptPerMinute, double wrongCounts) {
    double[] weights = new double[ratings.seats()];
    for (int seat = 0; seat < weights.length; seat++) {
      double right = 0;
      double wrong = 0;
      for (Ratings.Totals minute : ratings.minutes) {
        right = right * keptPerMinute + minute.right()[seat];
        wrong = wrong * keptPerMinute + minute.wrong()[seat] * wrongCounts;
      }
      weights[seat] = (right + 1) / (right + wrong + 2);
    }
    return weights;
  }
}
