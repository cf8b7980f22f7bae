package repmesh.node.store;

/** Tells whether waiting for pages has lately taken over half of the core's time. */
final class ReadBudget {
  private static final long SLACK_NANOS = 250_000_000;

  /** A pause of the whole process may pass for a read. */
  private static final long MOST_OWED_NANOS = 2_000_000_000;

  private long paidUntilNanos;

  ReadBudget(long nowNanos) {
    paidUntilNanos = nowNanos;
  }

  synchronized void waited(long fromNanos, long toNanos) {
    paidUntilNanos =
        Math.min(
            toNanos + MOST_OWED_NANOS,
            Math.max(paidUntilNanos, fromNanos) + 2 * (toNanos - fromNanos));
  }

  synchronized boolean isSpent(long nowNanos) {
    return paidUntilNanos - nowNanos > SLACK_NANOS;
  }
}
