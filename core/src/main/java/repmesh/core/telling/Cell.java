package repmesh.core.telling;

/** What a reporter asks of its cell about a cold prefix, which it names by {@link Fingerprint}. */
public interface Cell {
  /** False if the cell is too small for even one accusation to stay untold. */
  boolean leavesUntold();

  /**
   * Lets the cellmates know of an accusation, and says whether it may stay untold for now. If more
   * of them accuse the same later, {@link Teller#crowded} hears of it.
   */
  boolean announce(int fingerprint);

  /**
   * Whether an accusation that was logged then is certainly within the cell's bound. A cellmate
   * that has not been heard up to that time counts as an accuser.
   */
  boolean isWithinBound(int fingerprint, long stampMillis);
}
