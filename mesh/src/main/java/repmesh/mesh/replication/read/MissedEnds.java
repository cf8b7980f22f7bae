package repmesh.mesh.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.mesh.log.Head;

/**
 * Asks, once a node is back, where the logs that it keeps now end. A checkpoint cannot tell: it may
 * be seconds older than its endorsements, and its maker may list old heads.
 */
final class MissedEnds {
  private final MarkPolls polls;
  private final Map<Integer, MarkPoll> asking = new TreeMap<>();
  private final Int2LongMap ends = new Int2LongOpenHashMap();

  MissedEnds(MarkPolls polls) {
    this.polls = polls;
  }

  /** The node may be missing pages again. */
  void forget() {
    asking.values().forEach(polls::close);
    asking.clear();
    ends.clear();
  }

  /** The marks of a liar's log may never agree, so a poll in vain leaves it to the checkpoints. */
  void ask(int log) {
    if (knows(log)) {
      return;
    }
    MarkPoll poll = asking.computeIfAbsent(log, _ -> polls.open(log, Head.NONE, () -> {}));
    long end = poll.end();
    if (end != Long.MAX_VALUE || poll.ageMillis() >= MarkPolls.TIMEOUT_MILLIS) {
      ends.put(log, end != Long.MAX_VALUE ? end : poll.stored());
      polls.close(poll);
      asking.remove(log);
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
}
