package repmesh.core.credibility;

import repmesh.core.evidence.Stance;

/**
 * How one claim turned out, as a {@code long}. Scores sort by seat, stance and slot, and within a
 * slot the most lenient comes first.
 */
final class Score {
  private static final int CLAIM_SHIFT = 40;
  private static final int SLOT_SHIFT = 8;
  private static final int WRONG = 1 << 7;

  private Score() {}

  static long right(int seat, Stance stance, int slot) {
    return (2L * seat + stance.ordinal()) << CLAIM_SHIFT | (long) slot << SLOT_SHIFT;
  }

  /** Right claims from after {@code provedSlot} can only repay it, like any old error. */
  static long wrong(int seat, Stance stance, int slot, int provedSlot) {
    int grace = Math.clamp(provedSlot - slot, 0, Slots.NEAR);
    return right(seat, stance, slot) | WRONG | (Slots.NEAR - grace);
  }

  static long of(int seat, Stance stance, int slot, boolean isWrong) {
    return isWrong ? wrong(seat, stance, slot, slot + Slots.NEAR) : right(seat, stance, slot);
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

  /** For how many slots after an error right claims still make it good. */
  static int grace(long score) {
    return Slots.NEAR - (int) (score & (WRONG - 1));
  }
}
