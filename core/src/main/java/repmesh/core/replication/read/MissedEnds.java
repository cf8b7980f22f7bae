package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.replication.finality.Finality;
import repmesh.core.time.MeshClock;

/**
 * Finds, once a node is back, where the logs that it keeps now end. A checkpoint cannot tell: it
 * may be seconds older than its endorsements, and its maker may list old heads.
 */
final class MissedEnds {
  private final MeshClock clock;
  private final Gossip gossip;
  private final Finality finality;
  private final MarkPolls polls;
  private final Map<Integer, MarkPoll> asking = new TreeMap<>();
  private final Int2LongMap ends = new Int2LongOpenHashMap();
  private long backMillis;

  MissedEnds(MeshClock clock, Gossip gossip, Finality finality, MarkPolls polls) {
    this.clock = clock;
    this.gossip = gossip;
    this.finality = finality;
    this.polls = polls;
  }

  /** The node may be missing pages again. */
  void forget() {
    asking.values().forEach(polls::close);
    asking.clear();
    ends.clear();
    backMillis = clock.nowMillis();
  }

  /** The author's next heartbeat usually tells, and costs no question. */
  void seek(int log) {
    if (knows(log)) {
      return;
    }
    Heartbeat newest = gossip.newest(log);
    MarkPoll poll = asking.get(log);
    if (poll != null) {
      settle(log, poll);
    } else if (newest != null
        && newest.stampMillis() > backMillis
        && newest.head().equals(finality.mark(log))) {
      ends.put(log, newest.head().number());
    } else if (clock.nowMillis() - backMillis >= patienceMillis(log, newest) && polls.hasBudget()) {
      asking.put(log, polls.open(MarkPolls.Purpose.UPKEEP, log, Head.NONE, () -> {}));
    }
  }

  boolean knows(int log) {
    return ends.containsKey(log);
  }

  /** No later page had been acknowledged when the node came back. Or 0. */
  long of(int log) {
    return ends.get(log);
  }

  /** The logs of which others have marked more. */
  List<Integer> lagging() {
    return asking.entrySet().stream()
        .filter(it -> it.getValue().showsMore())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The mark of a log whose author is heard is about to catch up. */
  private long patienceMillis(int log, @Nullable Heartbeat newest) {
    return newest != null
            && newest.stampMillis() > backMillis
            && newest.head().number() > finality.mark(log).number()
        ? Timing.PROMISE_MILLIS
        : Timing.SPREAD_MILLIS + gossip.congestedWaitMillis();
  }

  /** The marks of a liar's log may never agree, so a poll in vain leaves it to the checkpoints. */
  private void settle(int log, MarkPoll poll) {
    long end = poll.end();
    if (end != Long.MAX_VALUE || poll.ageMillis() >= MarkPolls.TIMEOUT_MILLIS) {
      ends.put(log, end != Long.MAX_VALUE ? end : poll.proved());
      polls.close(poll);
      asking.remove(log);
    }
  }
}
