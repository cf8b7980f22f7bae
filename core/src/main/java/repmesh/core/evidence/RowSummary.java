package repmesh.core.evidence;

/**
 * What a {@link Shard} knows of a prefix without reading its verdicts, in a {@code long}: a bound
 * for each stance, and its watch. Bounds are in hundredths of a seat.
 *
 * <p>The watch is either on, or a shortfall: how much more must be accused, in the same unit,
 * before it is worth checking again.
 */
final class RowSummary {
  static final int WATCHED = 0xffff;
  static final int MAX_SHORTFALL = WATCHED - 1;

  /** More than all the rows of a roster can give, so a bound that stops here is still a bound. */
  private static final int MAX_BOUND = 0xff_ffff;

  private static final int ATTACK_SHIFT = 16;
  private static final int CLEAR_SHIFT = 40;

  private RowSummary() {}

  static long of(VerdictList list, int watch) {
    return raise(
        raise(watch, Stance.ATTACK, list.bound(Stance.ATTACK)),
        Stance.CLEAR,
        list.bound(Stance.CLEAR));
  }

  static int bound(long summary, Stance stance) {
    return (int) (summary >>> shiftOf(stance)) & MAX_BOUND;
  }

  static long raise(long summary, Stance stance, int by) {
    return summary + ((long) Math.min(by, MAX_BOUND - bound(summary, stance)) << shiftOf(stance));
  }

  static long limit(long summary, Stance stance, int most) {
    return summary - ((long) Math.max(0, bound(summary, stance) - most) << shiftOf(stance));
  }

  /** {@link #WATCHED}, or the shortfall. */
  static int watch(long summary) {
    return (int) summary & WATCHED;
  }

  static boolean isWatched(long summary) {
    return watch(summary) == WATCHED;
  }

  static long withWatch(long summary, int watch) {
    return summary - watch(summary) + watch;
  }

  private static int shiftOf(Stance stance) {
    return stance == Stance.ATTACK ? ATTACK_SHIFT : CLEAR_SHIFT;
  }
}
