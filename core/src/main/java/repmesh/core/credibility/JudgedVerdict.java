package repmesh.core.credibility;

import repmesh.core.roster.Reporter;

/**
 * A seat's word on one side of an outcome. Of its repeats the earliest counts.
 *
 * @param hour that of its stamp, counted from the one in which the outcome's time begins
 */
public record JudgedVerdict(int seat, boolean isWrong, int hour) {
  /** No outcome's time is longer. */
  static final int HOURS = 1 << 10;

  public static final int CODES = 2 * Reporter.FIRST_GUEST * HOURS;

  public static JudgedVerdict of(LateOutcome outcome, int seat, boolean isWrong, long stampMillis) {
    int hour = Period.hourOf(stampMillis).hour() - Period.hourOf(outcome.fromMillis()).hour();
    return new JudgedVerdict(seat, isWrong, Math.min(hour, HOURS - 1));
  }

  public static JudgedVerdict decode(int code) {
    return new JudgedVerdict(code / HOURS / 2, code / HOURS % 2 == 1, code % HOURS);
  }

  /** The same for its repeats. */
  public int claim() {
    return 2 * seat + (isWrong ? 1 : 0);
  }

  /** Sorts by claim, and then by hour. */
  public int code() {
    return claim() * HOURS + hour;
  }

  Period hourUnder(LateOutcome outcome) {
    return new Period(Period.hourOf(outcome.fromMillis()).hour() + hour, false);
  }
}
