package repmesh.core.evidence;

import repmesh.core.log.Notice;

/**
 * One verdict or notice on a prefix, in a {@code long}. From the top: its section (2 bits), the
 * seat (20), the low bits of a time (35) and a grade (7), which is a verdict's confidence or a
 * notice's rank. Section and seat together name its run. Times are recovered from the present.
 */
public final class Mark {
  /** More than any stamp is ahead of the present. */
  public static final long AHEAD_MILLIS = 5_000;

  /** The grade of a notice. */
  static final int CALL = 1;

  /** The grade of a notice that seconds another. */
  public static final int SECOND = 2;

  /** The sections are the verdicts of each stance, then from here the notices of each. */
  static final int FIRST_NOTICES = 2;

  private static final int GRADE_BITS = 7;
  private static final int TIME_BITS = 35;
  private static final int SEAT_BITS = 20;

  static final int RUN_SHIFT = GRADE_BITS + TIME_BITS;

  private Mark() {}

  public static long verdict(Stance stance, int seat, int confidence, long stampMillis) {
    return of(run(stance.ordinal(), seat), stampMillis, confidence);
  }

  public static long notice(int seat, Notice notice) {
    int section = FIRST_NOTICES + Stance.of(notice.attack()).ordinal();
    return of(run(section, seat), notice.quorumMillis(), notice.second() ? SECOND : CALL);
  }

  static int run(int section, int seat) {
    return section << SEAT_BITS | seat;
  }

  static int run(long mark) {
    return (int) (mark >>> RUN_SHIFT);
  }

  static boolean isNotice(long mark) {
    return run(mark) >= run(FIRST_NOTICES, 0);
  }

  public static Stance stance(long mark) {
    return Stance.of((run(mark) >> SEAT_BITS & 1) == Stance.ATTACK.ordinal());
  }

  public static int seat(long mark) {
    return run(mark) & ((1 << SEAT_BITS) - 1);
  }

  public static int grade(long mark) {
    return (int) mark & ((1 << GRADE_BITS) - 1);
  }

  static long millis(long mark, long nowMillis) {
    int spare = Long.SIZE - TIME_BITS;
    return nowMillis + (((mark >>> GRADE_BITS) - nowMillis) << spare >> spare);
  }

  private static long of(int run, long millis, int grade) {
    return ((long) run << TIME_BITS | (millis & ((1L << TIME_BITS) - 1))) << GRADE_BITS | grade;
  }
}
