package repmesh.core.trust;

/**
 * What comes off the debts after one minute, in {@link Debt#ERROR}s. A mistake that many seats made
 * in that minute is excused first, so that it repays nobody's older lies.
 *
 * @param ofNew comes off what each debt has gained in the minute
 * @param ofAll then comes off every debt
 */
record WriteOff(int ofNew, int ofAll) {
  static final WriteOff NONE = new WriteOff(0, 0);

  /** What a debt has gained, beyond the errors that are free. */
  static int gained(Debt before, Debt after) {
    return Math.max(0, after.errors() - Math.max(before.errors(), Debt.FORGIVEN));
  }

  /** What is left of a debt that the minute took from the first to the second. */
  Debt leaves(Debt before, Debt after) {
    return after.less(Math.min(ofNew, gained(before, after)) + ofAll);
  }

  int most() {
    return ofNew + ofAll;
  }
}
