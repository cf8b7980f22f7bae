package repmesh.core.time;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The time that the uptime has missed while the machine was suspended. */
public final class Suspensions {
  private static final int MOST_KEPT = 16;

  /** By the uptime on waking. */
  private final NavigableMap<Long, Long> lengths = new TreeMap<>();

  /** How long ago the uptime was {@code thenMillis}. */
  public long ageMillis(long thenMillis, long uptimeMillis) {
    long ageMillis = uptimeMillis - thenMillis;
    for (long length : lengths.tailMap(thenMillis, false).values()) {
      ageMillis += length;
    }
    return ageMillis;
  }

  /** The latest uptime that is at least so long ago. */
  public long uptimeAgo(long ageMillis, long uptimeMillis) {
    long thenMillis = uptimeMillis - ageMillis;
    for (Map.Entry<Long, Long> sleep = lengths.lastEntry();
        sleep != null && thenMillis < sleep.getKey();
        sleep = lengths.lowerEntry(sleep.getKey())) {
      thenMillis = Math.min(sleep.getKey() - 1, thenMillis + sleep.getValue());
    }
    return thenMillis;
  }

  void add(long uptimeMillis, long lengthMillis) {
    lengths.merge(uptimeMillis, lengthMillis, Long::sum);
    if (lengths.size() > MOST_KEPT) {
      lengths.pollFirstEntry();
    }
  }

  /** The other seats' time shows that the last was so much longer than the system reported. */
  void prolongLast(long millis) {
    add(lengths.lastKey(), millis);
  }
}
