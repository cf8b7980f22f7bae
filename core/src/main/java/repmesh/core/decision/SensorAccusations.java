package repmesh.core.decision;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The prefixes that this node's own sensor has accused with some confidence, each at its newest.
 */
final class SensorAccusations {
  /** By the uptime, since a sensor can post before the node knows the mesh's time. */
  record Accusation(Prefix prefix, long uptimeMillis) {}

  private final int leastConfidence;

  /** Verdicts count here even if they cannot be logged, so the allowance does not bound them. */
  private final int capacity;

  private final SaltedMap<Prefix, Accusation> byPrefix;
  private final NavigableSet<Accusation> byAge =
      new TreeSet<>(
          Comparator.comparingLong(Accusation::uptimeMillis).thenComparing(Accusation::prefix));

  SensorAccusations(int leastConfidence, int capacity, Salt salt) {
    this.capacity = capacity;
    this.leastConfidence = leastConfidence;
    this.byPrefix = new SaltedMap<>(salt);
  }

  boolean takes(Entry entry) {
    return entry.kind() == Kind.ATTACK && entry.confidence() >= leastConfidence;
  }

  void add(Entry entry, long uptimeMillis) {
    if (takes(entry)) {
      removeIfBefore(entry.prefix(), uptimeMillis);
      byAge.add(
          byPrefix.computeIfAbsent(
              entry.prefix(), (Prefix prefix) -> new Accusation(prefix, uptimeMillis)));
    }
  }

  void removeIfBefore(Prefix prefix, long uptimeMillis) {
    Accusation held = byPrefix.get(prefix);
    if (held != null && held.uptimeMillis < uptimeMillis) {
      byPrefix.remove(prefix);
      byAge.remove(held);
    }
  }

  @Nullable Accusation get(Prefix prefix) {
    return byPrefix.get(prefix);
  }

  Set<Prefix> snapshot() {
    return byPrefix.keySnapshot();
  }

  /** The oldest, if it is from before then or there are too many. */
  @Nullable Prefix overdue(long uptimeMillis) {
    return !byAge.isEmpty()
            && (byAge.first().uptimeMillis <= uptimeMillis || byAge.size() > capacity)
        ? byAge.first().prefix
        : null;
  }
}
