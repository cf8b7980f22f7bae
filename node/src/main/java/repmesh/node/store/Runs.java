package repmesh.node.store;

import java.util.TreeMap;

/** A set of numbers from 1 up, which costs memory only for its gaps. */
final class Runs {
  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

  void add(long first, long last) {
    var before = lastByFirst.floorEntry(first);
    long from = before != null && before.getValue() >= first - 1 ? before.getKey() : first;
    var joined = lastByFirst.subMap(from, true, last + 1, true);
    long to = joined.isEmpty() ? last : Math.max(last, joined.lastEntry().getValue());
    joined.clear();
    lastByFirst.put(from, to);
  }

  void remove(long number) {
    var run = lastByFirst.floorEntry(number);
    if (run == null || run.getValue() < number) {
      return;
    }
    lastByFirst.remove(run.getKey());
    if (run.getKey() < number) {
      lastByFirst.put(run.getKey(), number - 1);
    }
    if (run.getValue() > number) {
      lastByFirst.put(number + 1, run.getValue());
    }
  }

  boolean contains(long number) {
    return firstMissing(number) != number;
  }

  long firstMissing(long from) {
    var run = lastByFirst.floorEntry(from);
    return run == null ? from : Math.max(from, run.getValue() + 1);
  }

  /** The lowest member that is at least {@code from}, or 0. */
  long ceiling(long from) {
    Long next = contains(from) ? Long.valueOf(from) : lastByFirst.higherKey(from);
    return next == null ? 0 : next;
  }

  /** The highest member that is at most {@code to}, or 0. */
  long floor(long to) {
    var run = lastByFirst.floorEntry(to);
    return run == null ? 0 : Math.min(to, run.getValue());
  }

  /** Where the run that holds this member starts. */
  long firstOfRun(long member) {
    return lastByFirst.headMap(member, true).lastKey();
  }
}
