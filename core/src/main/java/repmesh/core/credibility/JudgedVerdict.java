package repmesh.core.credibility;

import repmesh.core.roster.Reporter;

/**
 * A seat's word on one side of an outcome. Of its repeats the earliest counts.
 *
 * @param afterMillis its stamp, counted from the beginning of the outcome's time
 */
public record JudgedVerdict(int seat, boolean isWrong, long afterMillis) {
  /** No outcome's time is longer. */
  static final long SPAN_MILLIS = 1L << Integer.SIZE;

  public static final long CODES = 2L * Reporter.FIRST_GUEST * SPAN_MILLIS;

  public static JudgedVerdict of(LateOutcome outcome, int seat, boolean isWrong, long stampMillis) {
    return new JudgedVerdict(
        seat, isWrong, Math.min(stampMillis - outcome.fromMillis(), SPAN_MILLIS - 1));
  }

  public static JudgedVerdict decode(long code) {
    int claim = (int) (code / SPAN_MILLIS);
    return new JudgedVerdict(claim / 2, claim % 2 == 1, code % SPAN_MILLIS);
  }

  /** The same for its repeats. */
  public int claim() {
    return 2 * seat + (isWrong ? 1 : 0);
  }

  /** Sorts by claim, and then by stamp. */
  public long code() {
    return claim() * SPAN_MILLIS + afterMillis;
  }

  long stampUnder(LateOutcome outcome) {
    return outcome.fromMillis() + afterMillis;
  }
}
