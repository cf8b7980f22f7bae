package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;

/**
 * The pages that this node can serve from memory. Each stays long enough for partners to pull it: a
 * flood is refused, and pushes nothing out. A page that this node should hold, and that is not on
 * its disk, then stays until the horizon, since its author may have given it to no disk at all. Any
 * other stays until it is final, as far as there is room, since a cut may have kept it from most.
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
  private static final long PAGE_BYTES = 500;

  /** Tells whether this node should hold a page, and its disk lacks it. */
  interface Unstored {
    boolean test(int reporter, long number);
  }

  /** By the time that it expires the page is out of the processor's caches, so it is not read. */
  private record Arrival(
      long position,
      int headLength,
      int length,
      int reporter,
      long number,
      long stampMillis,
      long bytes,
      long uptimeMillis) {}

  private record Kept(byte[] encoded, long stampMillis, long bytes, boolean isHeld) {}

  private static final class OfLog {
    final PagesByNumber<Arrival> recent = new PagesByNumber<>();
    final NavigableMap<Long, Kept> unstored = new TreeMap<>();
    long recentBytes;
    long unstoredBytes;
  }

  private final IntToLongFunction finalPage;
  private final Int2ObjectMap<OfLog> logs = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, OfLog> withUnstored = new TreeMap<>();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private final ByteQueue encoded = new ByteQueue();
  private long recentBytes;
  private long unstoredBytes;

  /** {@code finalPage} gives the number of a log's final head. */
  PageCache(IntToLongFunction finalPage) {
    this.finalPage = finalPage;
  }

  boolean isBusy() {
    return recentBytes >= BUSY_BYTES;
  }

  boolean hasRoomFor(int reporter) {
    OfLog log = logs.get(reporter);
    return recentBytes < FULL_BYTES || log == null || log.recentBytes < BUSY_BYTES / logs.size();
  }

  void add(Page page, long uptimeMillis) {
    OfLog log = logOf(page.reporter());
    var out = new ByteWriter(page.content().length + (int) PAGE_BYTES);
    page.signed().write(out);
    int headLength = out.size();
    page.write(out);
    var arrival =
        new Arrival(
            encoded.add(out.toBytes()),
            headLength,
            out.size(),
            page.reporter(),
            page.number(),
            page.stampMillis(),
            bytesOf(page),
            uptimeMillis);
    log.recent.add(page.number(), arrival);
    log.recentBytes += bytesOf(page);
    recentBytes += bytesOf(page);
    arrivals.add(arrival);
  }

  @Nullable Page get(int reporter, long number) {
    ByteReader in = open(reporter, number, Arrival::length);
    if (in == null) {
      return null;
    }
    SignedHead.read(in);
    return Page.read(in);
  }

  /** It is kept in front of the page, so that an offer of a few bytes cannot make this hash one. */
  @Nullable SignedHead signedAt(int reporter, long number) {
    ByteReader in = open(reporter, number, Arrival::headLength);
    return in == null ? null : SignedHead.read(in);
  }

  private @Nullable ByteReader open(int reporter, long number, ToIntFunction<Arrival> length) {
    OfLog log = logs.get(reporter);
    if (log == null) {
      return null;
    }
    Arrival recent = log.recent.get(number);
    if (recent != null) {
      return new ByteReader(encoded.copy(recent.position, length.applyAsInt(recent)));
    }
    Kept older = log.unstored.get(number);
    return older == null ? null : new ByteReader(older.encoded);
  }

  boolean has(int reporter, long number) {
    return number > 0 && highestUpTo(reporter, number) == number;
  }

  /** The highest page of that number or less. */
  @Nullable Page floor(int reporter, long number) {
    return get(reporter, highestUpTo(reporter, number));
  }

  private long highestUpTo(int reporter, long number) {
    OfLog log = logs.get(reporter);
    return log == null
        ? 0
        : Math.max(
            log.recent.floor(number),
            Objects.requireNonNullElse(log.unstored.floorKey(number), 0L));
  }

  void expire(long uptimeMillis, long horizonMillis, Unstored isUnstored) {
    while (!arrivals.isEmpty()
        && uptimeMillis - arrivals.element().uptimeMillis
            >= (recentBytes > USUAL_BYTES ? LEAST_KEEP_MILLIS : KEEP_MILLIS)) {
      Arrival old = arrivals.remove();
      OfLog log = logOf(old.reporter);
      log.recent.remove(old.number);
      log.recentBytes -= old.bytes;
      recentBytes -= old.bytes;
      boolean isHeld = isUnstored.test(old.reporter, old.number);
      if ((isHeld || (old.number > finalPage.applyAsLong(old.reporter) && hasRoomToWait(log)))
          && !log.unstored.containsKey(old.number)) {
        log.unstored.put(
            old.number,
            new Kept(encoded.copy(old.position, old.length), old.stampMillis, old.bytes, isHeld));
        log.unstoredBytes += old.bytes;
        unstoredBytes += old.bytes;
        withUnstored.put(old.reporter, log);
      }
      encoded.dropBefore(old.position + old.length);
    }
    withUnstored.forEach((reporter, log) -> {
      while (log.unstoredBytes > 0 && isSpent(reporter, log.unstored.firstEntry(), horizonMillis)) {
        dropOldestUnstored(log);
      }
    });
    while (unstoredBytes > UNSTORED_BYTES) {
      dropOldestUnstored(
          Collections.max(
              withUnstored.values(), Comparator.comparingLong(log -> log.unstoredBytes)));
    }
    withUnstored.values().removeIf(log -> log.unstoredBytes == 0);
  }

  private void dropOldestUnstored(OfLog log) {
    Kept oldest = log.unstored.pollFirstEntry().getValue();
    log.unstoredBytes -= oldest.bytes;
    unstoredBytes -= oldest.bytes;
  }

  private OfLog logOf(int reporter) {
    return logs.computeIfAbsent(reporter, _ -> new OfLog());
  }

  /** Such pages take half the room at most, and each log has a share that no other can take. */
  private boolean hasRoomToWait(OfLog log) {
    return Math.min(unstoredBytes, log.unstoredBytes * logs.size()) < UNSTORED_BYTES / 4;
  }

  private boolean isSpent(int reporter, Map.Entry<Long, Kept> page, long horizonMillis) {
    return page.getValue().stampMillis < horizonMillis
        || (!page.getValue().isHeld && page.getKey() <= finalPage.applyAsLong(reporter));
  }

  private static long bytesOf(Page page) {
    return PAGE_BYTES + page.content().length;
  }
}
