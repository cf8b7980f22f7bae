package repmesh.core.pool;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/** The prefixes that this node's own sensor has accused with some confidence, oldest first. */
final class Sightings {
  /** Verdicts count here even if they cannot be logged, so the allowance does not bound them. */
  private static final int CAPACITY = 1_000_000;

  private final int leastConfidence;
  private final SequencedMap<Prefix, Long> untilMillis = new LinkedHashMap<>();

  Sightings(int leastConfidence) {
    this.leastConfidence = leastConfidence;
  }

  void add(Prefix prefix, int confidence, long diesMillis) {
    if (confidence >= leastConfidence && diesMillis > untilMillis.getOrDefault(prefix, 0L)) {
      untilMillis.putLast(prefix, diesMillis);
    }
  }

  boolean has(Prefix prefix) {
    return untilMillis.containsKey(prefix);
  }

  Set<Prefix> prefixes() {
    return untilMillis.keySet();
  }

  /** The oldest sighting, if it is time for it to go. */
  @Nullable Prefix overdue(long nowMillis) {
    var oldest = untilMillis.firstEntry();
    return oldest != null && isOver(oldest.getValue(), nowMillis) ? oldest.getKey() : null;
  }

  void expire(Prefix prefix, long nowMillis) {
    Long diesMillis = untilMillis.get(prefix);
    if (diesMillis != null && isOver(diesMillis, nowMillis)) {
      untilMillis.remove(prefix);
    }
  }

  private boolean isOver(long diesMillis, long nowMillis) {
    return diesMillis <= nowMillis || untilMillis.size() > CAPACITY;
  }
}
