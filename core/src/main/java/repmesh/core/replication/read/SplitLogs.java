package repmesh.core.replication.read;

import java.util.Map;
import java.util.TreeMap;
import repmesh.core.host.Clock;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;

/**
 * Polls the forked logs whose marks are not final, ever more seldom. Liars can leave each seat of
 * the true line with another final head. The polls bring over f of them to the same one, which is
 * the only kind of word that a seat on another line can count.
 */
final class SplitLogs {
  private static final long LONGEST_BACKOFF_MILLIS = 600_000;

  private final Clock clock;
  private final Membership membership;
  private final Finality finality;
  private final MarkPolls polls;
  private final Map<Integer, Backoff> backoffs = new TreeMap<>();
  private final Map<Integer, MarkPoll> running = new TreeMap<>();

  SplitLogs(Clock clock, Membership membership, Finality finality, MarkPolls polls) {
    this.clock = clock;
    this.membership = membership;
    this.finality = finality;
    this.polls = polls;
  }

  void review() {
    running.values().removeIf(this::closeIfOld);
    for (int log : membership.forkers()) {
      Backoff backoff = backoffs.computeIfAbsent(log, _ -> new Backoff(LONGEST_BACKOFF_MILLIS));
      if (finality.mark(log).number() > finality.finalHead(log).number()
          && membership.directory().find(log) != null
          && !finality.isCutOff()
          && !running.containsKey(log)
          && backoff.isDue(clock.uptimeMillis())
          && polls.hasBudget()) {
        backoff.failed(clock.uptimeMillis() + Timing.PROMISE_MILLIS);
        running.put(log, polls.open(MarkPolls.Purpose.UPKEEP, log, Head.NONE, () -> {}));
      }
    }
  }

  private boolean closeIfOld(MarkPoll poll) {
    boolean isOld = poll.hasEveryAnswer() || poll.ageMillis() >= Timing.SPREAD_MILLIS;
    if (isOld) {
      polls.close(poll);
    }
    return isOld;
  }
}
