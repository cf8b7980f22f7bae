package repmesh.core.replication.read;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Clock;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;

/**
 * Polls the forked logs whose marks are not final, one at a time, so that a misled seat finds the
 * older of the {@link Branches} though nobody reads there.
 */
final class SplitLogs {
  private static final long LONGEST_BACKOFF_MILLIS = 2 * Timing.PROMISE_MILLIS;

  /** A split can last for good, so its polls take a small part of upkeep's budget. */
  private static final long PAUSE_MILLIS_PER_SEAT = 50;

  private final Clock clock;
  private final Membership membership;
  private final Finality finality;
  private final MarkPolls polls;
  private final Map<Integer, Backoff> backoffs = new TreeMap<>();
  private @Nullable MarkPoll running;
  private int lastLog = -1;
  private long dueMillis;

  SplitLogs(Clock clock, Membership membership, Finality finality, MarkPolls polls) {
    this.clock = clock;
    this.membership = membership;
    this.finality = finality;
    this.polls = polls;
  }

  void tick() {
    long uptimeMillis = clock.uptimeMillis();
    if (running != null && running.ageMillis() >= Timing.SPREAD_MILLIS) {
      polls.close(running);
      running = null;
      backoffOf(lastLog).failed(uptimeMillis);
      dueMillis = uptimeMillis + PAUSE_MILLIS_PER_SEAT * membership.inForce().seatCount();
    }
    if (running == null && uptimeMillis >= dueMillis && polls.hasBudget() && !finality.isCutOff()) {
      membership.forkers().stream()
          .filter(log -> isSplit(log) && backoffOf(log).isDue(uptimeMillis))
          .min(Comparator.comparing((Integer log) -> log <= lastLog).thenComparing(log -> log))
          .ifPresent(log -> {
            lastLog = log;
            running = polls.open(MarkPolls.Purpose.UPKEEP, log, Head.NONE, () -> {});
          });
    }
  }

  /** Whether this node needs the pages of its own branch to tell where others leave it. */
  boolean lacksOwnBranch(int log) {
    long first = finality.finalHead(log).number() + 1;
    return first < finality.mark(log).number() && finality.inMemory(log, first) == null;
  }

  private boolean isSplit(int log) {
    return finality.lastMarked(log) > finality.finalHead(log).number();
  }

  private Backoff backoffOf(int log) {
    return backoffs.computeIfAbsent(log, _ -> new Backoff(LONGEST_BACKOFF_MILLIS));
  }
}
