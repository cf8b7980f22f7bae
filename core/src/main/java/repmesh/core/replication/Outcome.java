package repmesh.core.replication;

import repmesh.core.roster.Reporter;

/** How a request to log entries ended. */
public sealed interface Outcome {
  /**
   * The entries are signed, and on disk at enough nodes.
   *
   * @param isExpired whether they have too little life left to make a block. A page keeps its time,
   *     so only a new request makes them count again
   */
  record Acknowledged(long firstSeq, long lastSeq, boolean isExpired) implements Outcome {
    public Acknowledged(long firstSeq, long lastSeq) {
      this(firstSeq, lastSeq, false);
    }
  }

  /** Acknowledges a retry whose first try an earlier key of this seat has logged. */
  record InFormerLog(Reporter author, Acknowledged numbers) implements Outcome {}

  /** Over the allowance. Nothing was logged. */
  record OverAllowance(long retryAfterMillis) implements Outcome {}

  /** Over the little that a node takes while it cannot keep up. Nothing was logged. */
  record Overloaded(long retryAfterMillis) implements Outcome {}

  /**
   * Confirmations at a node that is not fresh. This try logs nothing.
   *
   * @param earlierTryMayAppear whether one with the same key is, or may yet be, in the log
   */
  record NotFresh(boolean earlierTryMayAppear) implements Outcome {}

  /** The idempotency key was used before, for other entries. Nothing was logged. */
  record KeyReused() implements Outcome {}

  /** Not durable in time. The entries may appear later, whole and once. */
  record NotDurable(String reason) implements Outcome {}
}
