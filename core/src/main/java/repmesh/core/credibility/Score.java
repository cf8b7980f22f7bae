package repmesh.core.credibility;

import repmesh.core.evidence.Stance;

/**
 * How one claim turned out, as a {@code long}. Scores sort by seat, stance and slot, and within a
 * slot a right one comes first.
 */
final class Score {
  private static final int CLAIM_SHIFT = 40;
  private static final int SLOT_SHIFT = 8;
  private static final int WRONG = 1 << 7;

  private Score() {}

  static long right(int seat, Stance stance, int slot) {
    return (2L * seat + stance.ordinal()) << CLAIM_SHIFT | (long) slot << SLOT_SHIFT;
  }

  static long of(int seat, Stance stance, int slot, boolean isWrong) {
    return right(seat, stance, slot) | (isWrong ? WRONG : 0);
  }

  /** The same for a seat's repeats. */
  static int claim(long score) {
    return (int) (score >>> CLAIM_SHIFT);
  }

  static int seat(long score) {
    return claim(score) / 2;
  }

  static boolean takes(long score, Stance stance) {
    return claim(score) % 2 == stance.ordinal();
  }

  static int slot(long score) {
    return (int) (score >>> SLOT_SHIFT);
  }

  static boolean isWrong(long score) {
    return (score & WRONG) != 0;
  }
}
