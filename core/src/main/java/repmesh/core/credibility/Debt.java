package repmesh.core.credibility;

import repmesh.core.evidence.Weights;

/**
 * The arithmetic of a debt, which is an {@code int} in units of which {@link #ERROR} make one wrong
 * claim. Being right repays it but is never saved up, so a long good record buys no lies.
 */
final class Debt {
  static final int ERROR = 1 << 10;

  /** Debts are certified in levels of this size. */
  static final int LEVEL = ERROR / 8;

  /** So many right claims make good a wrong one. Error rates under 1 in 17 cost next to nothing. */
  static final int RIGHTS_PER_ERROR = 16;

  /** Errors stop adding up here, so that a mended sensor can recover. */
  static final int MOST = 120 * ERROR;

  /** So much costs no credibility. */
  static final int FREE = 5 * ERROR;

  static final int HALVING = 12 * ERROR;

  /** So much leaves a quarter of the weight. */
  static final int DISCREDITED = FREE + 2 * HALVING;

  static final int MOST_REPAID_PER_MINUTE = 4 * ERROR;

  /** What a guest has to earn, at most an error's worth a minute. Waiting pays none of it. */
  static final int GUEST_DUES = 36 * ERROR;

  private static final double HALF_LIFE_MINUTES = 180;
  private static final double KEPT_PER_MINUTE = StrictMath.pow(0.5, 1 / HALF_LIFE_MINUTES);

  private Debt() {}

  static int faded(int debt) {
    return (int) (debt * KEPT_PER_MINUTE);
  }

  /** The debt after one minute's claims. Below 0 it is what was earned to spare. */
  static int after(int debt, int wrong, int right) {
    long earned = (long) right * (ERROR / RIGHTS_PER_ERROR) - (long) wrong * ERROR;
    return (int) Math.min(MOST, debt - Math.min(earned, MOST_REPAID_PER_MINUTE));
  }

  /** From above 0 to {@link Weights#FULL}, and the same on every machine. */
  static int credibility(int debt) {
    return debt <= FREE
        ? Weights.FULL
        : (int) (Weights.FULL * StrictMath.pow(0.5, (double) (debt - FREE) / HALVING));
  }

  /** Rounded down, or 0 if it is free. */
  static int level(int debt) {
    return debt >= FREE + LEVEL ? debt / LEVEL : 0;
  }

  static double errors(int level) {
    return (double) level * LEVEL / ERROR;
  }

  /** The least debt of that level, so that starting from a level never rounds a debt up. */
  static int under(int level) {
    return Math.clamp((long) level * LEVEL, 0, MOST);
  }

  /** The largest debt of that level. */
  static int atMost(int level) {
    return Math.max(FREE, level * LEVEL) + LEVEL - 1;
  }
}
