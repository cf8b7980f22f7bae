package repmesh.core.replication.read;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;

/**
 * Gets the final heads of logs that a closing names, where the way there page by page is long, or
 * has expired. Between a seal and the next term no checkpoint brings them. Seats may have stopped
 * at different final heads, so a second poll asks who has passed one that was stated.
 */
final class FinalHeadPolls {
  private final MarkPolls polls;
  private final RandomGenerator random;
  private final Map<Integer, MarkPoll> running = new TreeMap<>();

  FinalHeadPolls(MarkPolls polls, RandomGenerator random) {
    this.polls = polls;
    this.random = random;
  }

  void ask(int log) {
    if (!running.containsKey(log)) {
      open(log, Head.NONE);
    }
  }

  void tick() {
    for (MarkPoll poll : List.copyOf(running.values())) {
      if (poll.hasEveryAnswer() || poll.ageMillis() >= Timing.SPREAD_MILLIS / 2) {
        polls.close(poll);
        running.remove(poll.log());
        List<Head> later = poll.laterFinalHeads();
        if (!later.isEmpty() && poll.sought().equals(Head.NONE)) {
          open(poll.log(), later.get(random.nextInt(Math.ceilDiv(later.size(), 2))));
        }
      }
    }
  }

  private void open(int log, Head sought) {
    if (polls.hasBudget()) {
      running.put(log, polls.open(MarkPolls.Purpose.UPKEEP, log, sought, () -> {}));
    }
  }
}
