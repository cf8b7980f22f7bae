package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.host.Timing;

/** When the mesh has run, as its certificates show. Before the oldest it is taken to have run. */
final class RunningTime {
  /** A running mesh certifies its progress in each minute. */
  private static final long MOST_QUIET_MILLIS =
      CertifiedDebts.MINUTE_MILLIS + Timing.PROMISE_MILLIS;

  /** The last turn of each stretch without an outage, by its first. */
  private final NavigableMap<Long, Long> runs = new TreeMap<>();

  /** In any order. */
  void certified(long turnMillis) {
    Map.Entry<Long, Long> before = runs.floorEntry(turnMillis);
    if (before != null && before.getValue() >= turnMillis) {
      return;
    }
    long firstMillis =
        before != null && turnMillis - before.getValue() <= MOST_QUIET_MILLIS
            ? before.getKey()
            : turnMillis;
    long lastMillis = turnMillis;
    Map.Entry<Long, Long> after = runs.higherEntry(turnMillis);
    if (after != null && after.getKey() - turnMillis <= MOST_QUIET_MILLIS) {
      lastMillis = after.getValue();
      runs.remove(after.getKey());
    }
    runs.put(firstMillis, lastMillis);
  }

  /** The time since which the mesh had run for so long by {@code untilMillis}, or NEVER. */
  long before(long untilMillis, long runningMillis) {
    long millis = untilMillis;
    long leftMillis = runningMillis;
    for (Map.Entry<Long, Long> run = runs.floorEntry(millis);
        run != null;
        run = runs.lowerEntry(run.getKey())) {
      millis = millis - run.getValue() > MOST_QUIET_MILLIS ? run.getValue() : millis;
      if (millis - run.getKey() >= leftMillis) {
        break;
      }
      leftMillis -= millis - run.getKey();
      millis = run.getKey();
    }
    return Math.max(NEVER, millis - leftMillis);
  }

  /** Keeps the last stretch that began by then. */
  void forgetBefore(long millis) {
    Long first = runs.floorKey(millis);
    if (first != null) {
      runs.headMap(first).clear();
    }
  }

  void clear() {
    runs.clear();
  }
}
