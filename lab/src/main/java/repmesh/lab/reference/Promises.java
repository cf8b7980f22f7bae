package repmesh.lab.reference;

/**
 * The numbers in the promises, for every judge. They are not taken from the core, so that a mistake
 * there does not move them too.
 */
public final class Promises {
  /** Promise 1. */
  public static final int COPIES = 3;

  /** Promise 2. */
  public static final int DEADLINE_MILLIS = 10_000;

  /** Promise 3: nodes always block at the threshold, and never this far below it. */
  public static final double BAND = 0.01;

  /** Promise 4. */
  public static final int STALE_MILLIS = 30_000;

  /** That promise is for "over" so long, which a judge that looks all the time takes to be this. */
  public static final int SURELY_STALE_MILLIS = STALE_MILLIS + 500;

  /** From the end of a fault until a node that it struck is fresh. */
  public static final int RECOVERY_MILLIS = 20_000;

  private Promises() {}

  /** The most seats that are under a fifth. */
  public static int mostLiars(int seats) {
    return (seats - 1) / 5;
  }

  /** The fewest seats of which any two sets share an honest one. */
  public static int wideMajority(int seats) {
    return (seats + mostLiars(seats)) / 2 + 1;
  }
}
