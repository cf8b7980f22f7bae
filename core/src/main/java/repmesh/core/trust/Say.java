package repmesh.core.trust;

/** How much each seat's confirmations weigh, and how much makes a quorum. */
record Say(Weights weights, int seatCount) {
  int of(int seat) {
    return weights.of(seat);
  }

  /** The bar is set by the number of seats, so sinking others brings liars no closer to it. */
  boolean isQuorum(long total) {
    return 5 * total >= (long) seatCount * Weights.FULL;
  }

  /** The most seats that make no quorum. */
  int liarsAtMost() {
    return (seatCount - 1) / 5;
  }
}
