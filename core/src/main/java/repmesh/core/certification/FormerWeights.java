package repmesh.core.certification;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Prefix;

/** The weights before the latest falls, under which renewals that were waiting then still count. */
final class FormerWeights {
  private record Fall(Weights before, long atMillis, long lost) {}

  private final Tallies tallies;

  /** Oldest first. */
  private final Deque<Fall> falls = new ArrayDeque<>();

  FormerWeights(Tallies tallies) {
    this.tallies = tallies;
  }

  /** Comes just before the weights change. */
  void willBe(Weights next, long nowMillis) {
    long lost = tallies.weights().mostGainedSince(next);
    if (lost > 0) {
      falls.add(new Fall(tallies.weights(), nowMillis, lost));
    }
    if (falls.size() > tallies.mostPerPrefix()) {
      falls.remove(Collections.min(falls, Comparator.comparingLong(Fall::lost)));
    }
  }

  void forgetBefore(long millis) {
    falls.removeIf(fall -> fall.atMillis < millis);
  }

  /** That attack quorum's time, or a newer one that the prefix had at a fall since then. */
  long raise(Prefix prefix, long quorumMillis, long sinceMillis) {
    long newestMillis = quorumMillis;
    for (Fall fall : falls) {
      if (fall.atMillis >= sinceMillis) {
        newestMillis =
            Math.max(
                newestMillis,
                tallies.attackMillisBetween(prefix, newestMillis + 1, fall.atMillis, fall.before));
      }
    }
    return newestMillis;
  }
}
