package repmesh.core.custody;

import java.util.ArrayDeque;
import java.util.Deque;
import repmesh.core.host.Self;

/**
 * Paces the questions that all clients' reads put to other seats. In a large mesh a read of one
 * entry asks every seat, so a bound on entries is none on work. Polls take their turns in order.
 */
public final class PollQueue {
  /** Up to this size a read needs no link that the node does not keep anyway, and never waits. */
  private static final int SMALL_MESH = 129;

  private static final int QUESTIONS_PER_MILLI = 2;
  private static final long BURST_MILLIS = 1_000;

  /** For a first poll. Later ones wait longer, or under load no read would get to its end. */
  static final long LONGEST_WAIT_MILLIS = 2_000;

  private record Turn(long atMillis, Runnable poll) {}

  private final Self self;
  private final Deque<Turn> waiting = new ArrayDeque<>();
  private long paidUntilMillis = Long.MIN_VALUE;

  public PollQueue(Self self) {
    this.self = self;
  }

  /** Starts the poll now or in its turn, or returns false if that is after the deadline. */
  boolean offer(int questions, long deadlineMillis, Runnable poll) {
    if (self.roster().seatCount() <= SMALL_MESH) {
      poll.run();
      return true;
    }
    long now = self.uptimeMillis();
    long atMillis = Math.max(paidUntilMillis, now - BURST_MILLIS);
    if (atMillis > Math.max(deadlineMillis, now)) {
      return false;
    }
    paidUntilMillis = atMillis + Math.ceilDiv(questions, QUESTIONS_PER_MILLI);
    waiting.add(new Turn(atMillis, poll));
    tick();
    return true;
  }

  public void tick() {
    while (!waiting.isEmpty() && waiting.getFirst().atMillis <= self.uptimeMillis()) {
      waiting.remove().poll.run();
    }
  }
}
