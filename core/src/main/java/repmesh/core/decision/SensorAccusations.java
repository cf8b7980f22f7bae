package repmesh.core.decision;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * The prefixes that this node's own sensor has accused with some confidence, each at its newest.
 */
final class SensorAccusations {
  /**
   * By the uptime, since a sensor can post before the node knows the mesh's time.
   *
   * @param stampMillis from which that was worked out, if it was read back from the log. Or NEVER
   * @param firstUptimeMillis since when the prefix has been accused without a break
   * @param liftedUptimeMillis a lift has ended the accusation of that time, and so all before it
   * @param watchedUptimeMillis when the node first saw it and its watch together
   */
  record Accusation(
      Prefix prefix,
      long uptimeMillis,
      long stampMillis,
      long firstUptimeMillis,
      long liftedUptimeMillis,
      long watchedUptimeMillis) {
    Accusation(Prefix prefix, long uptimeMillis, long stampMillis) {
      this(prefix, uptimeMillis, stampMillis, uptimeMillis, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    Accusation lifted() {
      return from(firstUptimeMillis, uptimeMillis, watchedUptimeMillis);
    }

    private Accusation from(long first, long lifted, long watched) {
      return new Accusation(prefix, uptimeMillis, stampMillis, first, lifted, watched);
    }

    /** The first that no lift has ended, as far as that is known. */
    private long firstAfter(long lifted) {
      return uptimeMillis <= lifted ? Long.MAX_VALUE : Math.max(firstUptimeMillis, lifted + 1);
    }
  }

  private static final int MOST_SPARED = 1_000_000;

  private static final Comparator<Accusation> OLDEST_FIRST =
      Comparator.comparingLong(Accusation::uptimeMillis).thenComparing(Accusation::prefix);

  private final int leastConfidence;

  /** Verdicts count here even if they cannot be logged, so the allowance does not bound them. */
  private final int capacity;

  private final CompactMap<Prefix, Accusation> byPrefix;
  private final NavigableSet<Accusation> byAge = new TreeSet<>(OLDEST_FIRST);

  /** Those that would have had to make room, but that a decision rested on. */
  private final NavigableSet<Accusation> spared = new TreeSet<>(OLDEST_FIRST);

  private long evictedUptimeMillis = Long.MIN_VALUE;

  SensorAccusations(int leastConfidence, int capacity, Salt salt) {
    this.capacity = capacity;
    this.leastConfidence = leastConfidence;
    this.byPrefix = new CompactMap<>(salt);
  }

  int size() {
    return byPrefix.size();
  }

  boolean takes(Entry entry) {
    return entry.kind() == Kind.ATTACK && entry.confidence() >= leastConfidence;
  }

  /**
   * In any order. A lifted one is kept out of sight, so that it also ends those read back later.
   */
  void add(Accusation accusation) {
    Accusation held = byPrefix.getOrDefault(accusation.prefix, accusation);
    Accusation newest = held.uptimeMillis < accusation.uptimeMillis ? accusation : held;
    long lifted = Math.max(held.liftedUptimeMillis, accusation.liftedUptimeMillis);
    long first = Math.min(held.firstAfter(lifted), accusation.firstAfter(lifted));
    removeIfBefore(accusation.prefix, accusation.uptimeMillis);
    Accusation next = newest.from(first, lifted, held.watchedUptimeMillis);
    if (byPrefix.put(next.prefix, next) == null) {
      byAge.add(next);
    }
  }

  void watched(Prefix prefix, long uptimeMillis) {
    byPrefix.computeIfPresent(
        prefix, (_, it) -> it.from(it.firstUptimeMillis, it.liftedUptimeMillis, uptimeMillis));
  }

  void removeIfBefore(Prefix prefix, long uptimeMillis) {
    Accusation held = byPrefix.get(prefix);
    if (held != null && held.uptimeMillis < uptimeMillis) {
      byPrefix.remove(prefix);
      byAge.remove(held);
      spared.remove(held);
    }
  }

  @Nullable Accusation get(Prefix prefix) {
    Accusation held = byPrefix.get(prefix);
    return held == null || held.uptimeMillis <= held.liftedUptimeMillis ? null : held;
  }

  List<Accusation> recalled() {
    return byPrefix.values().stream().filter(it -> it.stampMillis != Timing.NEVER).toList();
  }

  boolean hasEvictedAnyAfter(long uptimeMillis) {
    return evictedUptimeMillis > uptimeMillis;
  }

  Set<Prefix> snapshot() {
    return byPrefix.keySnapshot();
  }

  /** The next to remove, because it is from before then or there are too many. */
  @Nullable Prefix overdue(long uptimeMillis, Predicate<Prefix> isToBeSpared) {
    while (byAge.size() > capacity && isToBeSpared.test(byAge.first().prefix)) {
      spared.add(byAge.removeFirst());
    }
    Prefix next = overdue(byAge, capacity, uptimeMillis);
    return next != null ? next : overdue(spared, MOST_SPARED, uptimeMillis);
  }

  private @Nullable Prefix overdue(NavigableSet<Accusation> some, int most, long uptimeMillis) {
    if (some.size() > most) {
      evictedUptimeMillis = Math.max(evictedUptimeMillis, some.first().uptimeMillis);
      return some.first().prefix;
    }
    return !some.isEmpty() && some.first().uptimeMillis <= uptimeMillis
        ? some.first().prefix
        : null;
  }
}
