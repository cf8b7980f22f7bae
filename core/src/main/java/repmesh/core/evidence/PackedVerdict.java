package repmesh.core.evidence;

import repmesh.core.roster.Reporter;

/**
 * A verdict in a {@code long}: from the top its stance, reporter, time and confidence, which is the
 * order in which verdicts sort. Stance and reporter together are its <i>voter</i>.
 *
 * <p>The time is counted from the horizon, the oldest stamp that is remembered at the moment, so a
 * packed verdict means something only beside that horizon.
 */
final class PackedVerdict {
  static final int CONFIDENCE_BITS = 7;

  /** About 200 days. The longest memory is one. */
  static final int TIME_BITS = 34;

  static final int VOTER_BITS = 21;

  private static final int FIRST_CLEARER = 1 << (VOTER_BITS - 1);

  private PackedVerdict() {}

  static long of(int voter, long time, int confidence) {
    return ((long) voter << TIME_BITS | time) << CONFIDENCE_BITS | confidence;
  }

  static int voterOf(Stance stance, int reporter) {
    return stance == Stance.ATTACK ? reporter : FIRST_CLEARER + reporter;
  }

  /** False before the horizon, and so far after it that only a clock set back can explain it. */
  static boolean isInRange(long time) {
    return time >>> (TIME_BITS - 1) == 0;
  }

  static int voter(long verdict) {
    return (int) (verdict >>> (TIME_BITS + CONFIDENCE_BITS));
  }

  static boolean isAttack(long verdict) {
    return voter(verdict) < FIRST_CLEARER;
  }

  static int reporter(long verdict) {
    return voter(verdict) & (FIRST_CLEARER - 1);
  }

  static long time(long verdict) {
    return (verdict >>> CONFIDENCE_BITS) & ((1L << TIME_BITS) - 1);
  }

  static int confidence(long verdict) {
    return (int) verdict & ((1 << CONFIDENCE_BITS) - 1);
  }

  /** The most that it can add to a tally, in hundredths of a seat. */
  static int bound(long verdict) {
    return Reporter.isGuest(reporter(verdict)) ? 0 : confidence(verdict);
  }
}
