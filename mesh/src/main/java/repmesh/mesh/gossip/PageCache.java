package repmesh.mesh.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.mesh.host.Timing;
import repmesh.mesh.log.Page;

/**
 * The pages that this node can serve from memory. Each stays long enough for partners to pull it: a
 * flood is refused, and pushes nothing out. A page that this node should hold, and that is not on
 * its disk, then stays until the horizon, since its author may have given it to no disk at all.
 */
final class PageCache {
  static final long KEEP_MILLIS = Timing.PROMISE_MILLIS;
  private static final long LEAST_KEEP_MILLIS = 3 * Timing.SPREAD_MILLIS / 2;

  /** Beyond this, pages stay only for the least time. */
  private static final long USUAL_BYTES = 64 << 20;

  /** Beyond this the refill waits, so that live pages go first. */
  private static final long BUSY_BYTES = 2 * USUAL_BYTES;

  /** Beyond this, a log that has more than its share is refused. */
  private static final long FULL_BYTES = 3 * USUAL_BYTES;

  private static final long UNSTORED_BYTES = USUAL_BYTES;

  /** What a page takes on the heap, besides its content. */
  private static final long PAGE_BYTES = 800;

  private record Arrival(Page page, long uptimeMillis) {}

  private static final class OfLog {
    final NavigableMap<Long, Page> recent = new TreeMap<>();
    final NavigableMap<Long, Page> unstored = new TreeMap<>();
    long recentBytes;
    long unstoredBytes;
  }

  private final Int2ObjectMap<OfLog> logs = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, OfLog> withUnstored = new TreeMap<>();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long recentBytes;
  private long unstoredBytes;

  boolean isBusy() {
    return recentBytes >= BUSY_BYTES;
  }

  boolean hasRoomFor(int reporter) {
    OfLog log = logs.get(reporter);
    return recentBytes < FULL_BYTES || log == null || log.recentBytes < BUSY_BYTES / logs.size();
  }

  void add(Page page, long uptimeMillis) {
    OfLog log = logOf(page);
    log.recent.put(page.number(), page);
    log.recentBytes += bytesOf(page);
    recentBytes += bytesOf(page);
    arrivals.add(new Arrival(page, uptimeMillis));
  }

  @Nullable Page get(int reporter, long number) {
    Page page = floor(reporter, number);
    return page != null && page.number() == number ? page : null;
  }

  /** The highest page of that number or less. */
  @Nullable Page floor(int reporter, long number) {
    OfLog log = logs.get(reporter);
    if (log == null) {
      return null;
    }
    Map.Entry<Long, Page> recent = log.recent.floorEntry(number);
    Map.Entry<Long, Page> older = log.unstored.floorEntry(number);
    Map.Entry<Long, Page> best =
        recent == null || (older != null && older.getKey() > recent.getKey()) ? older : recent;
    return best == null ? null : best.getValue();
  }

  void expire(long uptimeMillis, long horizonMillis, Predicate<Page> isUnstored) {
    while (!arrivals.isEmpty()
        && uptimeMillis - arrivals.element().uptimeMillis
            >= (recentBytes > USUAL_BYTES ? LEAST_KEEP_MILLIS : KEEP_MILLIS)) {
      Page page = arrivals.remove().page;
      OfLog log = logOf(page);
      log.recent.remove(page.number());
      log.recentBytes -= bytesOf(page);
      recentBytes -= bytesOf(page);
      if (isUnstored.test(page) && log.unstored.putIfAbsent(page.number(), page) == null) {
        log.unstoredBytes += bytesOf(page);
        unstoredBytes += bytesOf(page);
        withUnstored.put(page.reporter(), log);
      }
    }
    for (OfLog log : withUnstored.values()) {
      while (log.unstoredBytes > 0 && oldestUnstored(log).stampMillis() < horizonMillis) {
        dropOldestUnstored(log);
      }
    }
    while (unstoredBytes > UNSTORED_BYTES) {
      dropOldestUnstored(
          Collections.max(
              withUnstored.values(), Comparator.comparingLong(log -> log.unstoredBytes)));
    }
    withUnstored.values().removeIf(log -> log.unstoredBytes == 0);
  }

  private void dropOldestUnstored(OfLog log) {
    Page page = oldestUnstored(log);
    log.unstored.remove(page.number());
    log.unstoredBytes -= bytesOf(page);
    unstoredBytes -= bytesOf(page);
  }

  private OfLog logOf(Page page) {
    return logs.computeIfAbsent(page.reporter(), _ -> new OfLog());
  }

  private static Page oldestUnstored(OfLog log) {
    return log.unstored.sequencedValues().getFirst();
  }

  private static long bytesOf(Page page) {
    return PAGE_BYTES + page.content().length;
  }
}
