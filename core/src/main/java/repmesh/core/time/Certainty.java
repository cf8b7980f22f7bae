package repmesh.core.time;

/**
 * What a node's time rests on.
 *
 * <pre>
 * GUESSED            the clocks of most seats allow a time                 PROPOSED
 * PROPOSED           most seats propose the same                           KEPT
 * GUESSED, PROPOSED  more seats keep one time than can be liars            KEPT
 * GUESSED            most seats are silent, and this boot has kept a time  DOUBTED
 * KEPT               the clock jumps ahead of the uptime, unexplained      DOUBTED
 * DOUBTED            most seats keep this node's time, in newer readings   KEPT
 * </pre>
 */
public enum Certainty {
  GUESSED,
  PROPOSED,
  KEPT,

  /** The time is not ahead, but may have missed a suspension. */
  DOUBTED;

  /** From here on the time does not go back. */
  boolean keepsTheTime() {
    return this == KEPT || this == DOUBTED;
  }
}
