package repmesh.core.trust;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * What stands between a reporter and full credit. Being right pays debt off but is never saved up,
 * so a long good record buys no lies.
 *
 * @param errors wrong claims not yet made good, in {@link #ERROR}s. They fade.
 * @param dues what a guest has yet to earn, in the same unit. Waiting pays none of it.
 */
record Debt(int errors, int dues) {
  /** The cost of one wrong claim. */
  static final int ERROR = 1 << 10;

  /** So many right claims make good a wrong one. Error rates under 1 in 17 cost next to nothing. */
  static final int RIGHTS_PER_ERROR = 16;

  /** Errors stop adding up here, so that a mended sensor can recover. */
  static final int MOST = 120 * ERROR;

  /** So much costs no credibility. */
  static final int FORGIVEN = 5 * ERROR;

  static final Debt NONE = new Debt(0, 0);
  static final Debt GUEST = new Debt(0, 36 * ERROR);

  private static final int HALVING = 12 * ERROR;
  private static final int MOST_REPAID_PER_MINUTE = 4 * ERROR;
  private static final int MOST_DUES_PAID_PER_MINUTE = ERROR;
  private static final double FADING_HALF_LIFE_MINUTES = 180;
  private static final double KEPT_PER_MINUTE = StrictMath.pow(0.5, 1 / FADING_HALF_LIFE_MINUTES);

  /** The debt after a minute in which so many claims were wrong, and so many right. */
  Debt after(int wrong, int right) {
    long earned = (long) right * (ERROR / RIGHTS_PER_ERROR) - (long) wrong * ERROR;
    long owed = (long) (errors * KEPT_PER_MINUTE) - Math.min(earned, MOST_REPAID_PER_MINUTE);
    int paid = Math.clamp(Math.min(-owed, MOST_DUES_PAID_PER_MINUTE), 0, dues);
    return new Debt(Math.clamp(owed, 0, MOST), dues - paid);
  }

  /** Goes minute by minute, to round exactly as a node does that was up all along. */
  Debt afterSilence(int minutes) {
    int left = errors;
    for (int minute = 0; minute < minutes && left > 0; minute++) {
      left = (int) (left * KEPT_PER_MINUTE);
    }
    return new Debt(left, dues);
  }

  Debt less(int writtenOff) {
    return writtenOff == 0 ? this : new Debt(Math.max(0, errors - writtenOff), dues);
  }

  /** The same errors may be known in two ways, so the larger count stands, not the sum. */
  Debt withErrorsAtLeast(int least) {
    return errors >= least ? this : new Debt(least, dues);
  }

  /** From 0 to {@link Weights#FULL}. */
  int credibility() {
    int counted = errors + dues - FORGIVEN;
    return counted <= 0
        ? Weights.FULL
        : (int) (Weights.FULL * StrictMath.pow(0.5, (double) counted / HALVING));
  }

  static Debt read(ByteReader in) {
    return new Debt(in.upTo(MOST), in.upTo(GUEST.dues));
  }

  void write(ByteWriter out) {
    out.number(errors);
    out.number(dues);
  }
}
