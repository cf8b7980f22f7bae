package repmesh.lab.bench.drive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.cluster.Api;

/**
 * Follows whether each honest node calls itself fresh, in its status and in its events.
 *
 * <p>A node is fresh between two words that both say so, however long it was silent. So a slow
 * status hides nothing, and a node that was stale when it next spoke is not held to the silence.
 */
final class FreshnessPoll {
  private static final long ROUND_MILLIS = 1_000;

  /** A round, and the longest wait for a status. */
  private static final long SILENT_MILLIS = 5_000;

  /** The most that a node has said since it last said fresh. */
  private enum Doubt {
    NONE,
    /** An event is also marked when only its own prefix is in doubt. */
    EVENT,
    STATUS
  }

  private static final class Said {
    long freshMillis;
    Doubt doubt = Doubt.NONE;
  }

  private final Map<Integer, Said> bySensor = new HashMap<>();
  private final List<Outage> ended = new ArrayList<>();

  /** Asks once a second, until interrupted. */
  void follow(int sensor, Api node, RunClock clock) {
    while (true) {
      node.probe().ifPresent(state -> status(sensor, state.equals("fresh"), clock.millis()));
      clock.sleep(ROUND_MILLIS);
    }
  }

  synchronized void status(int sensor, boolean isFresh, long nowMillis) {
    note(sensor, isFresh ? Doubt.NONE : Doubt.STATUS, nowMillis);
  }

  /** One that comes before the node's first status is from before the run. */
  synchronized void event(int sensor, boolean isStale, long nowMillis) {
    if (bySensor.containsKey(sensor)) {
      note(sensor, isStale ? Doubt.EVENT : Doubt.NONE, nowMillis);
    }
  }

  synchronized List<Outage> notFresh(long nowMillis) {
    var all = new ArrayList<>(ended);
    all.addAll(notFreshNow(nowMillis));
    return all;
  }

  synchronized List<Outage> notFreshNow(long nowMillis) {
    var open = new ArrayList<Outage>();
    bySensor.forEach((sensor, said) -> {
      if (wasStale(said, nowMillis) || nowMillis - said.freshMillis > SILENT_MILLIS) {
        open.add(new Outage(sensor, said.freshMillis, nowMillis));
      }
    });
    return open;
  }

  private void note(int sensor, Doubt doubt, long nowMillis) {
    Said said = bySensor.computeIfAbsent(sensor, _ -> new Said());
    if (doubt == Doubt.NONE) {
      if (wasStale(said, nowMillis)) {
        ended.add(new Outage(sensor, said.freshMillis, nowMillis));
      }
      said.freshMillis = Math.max(said.freshMillis, nowMillis);
      said.doubt = Doubt.NONE;
    } else if (said.doubt != Doubt.STATUS) {
      said.doubt = doubt;
    }
  }

  private static boolean wasStale(Said said, long nowMillis) {
    return said.doubt == Doubt.STATUS
        || (said.doubt == Doubt.EVENT && nowMillis - said.freshMillis > 2 * ROUND_MILLIS);
  }
}
