package repmesh.core.trust;

/** Seats of little credibility share a small allowance, however many of them there are. */
final class Probation {
  private static final int BELOW = Weights.FULL / 4;
  private static final int PERCENT_OF_SEATS = 2;

  private Probation() {}

  static boolean holds(int credibility) {
    return credibility < BELOW;
  }

  /** Turns credibility by seat into effective weights. */
  static Weights weigh(int[] credibility, int seatCount) {
    long allowed = (long) seatCount * Weights.FULL * PERCENT_OF_SEATS / 100;
    long claimed = 0;
    for (int each : credibility) {
      claimed += holds(each) ? each : 0;
    }
    int[] weights = credibility.clone();
    for (int seat = 0; claimed > allowed && seat < weights.length; seat++) {
      if (holds(weights[seat])) {
        weights[seat] = (int) (weights[seat] * allowed / claimed);
      }
    }
    return new Weights(weights);
  }
}
