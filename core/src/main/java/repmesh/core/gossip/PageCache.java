package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;

/**
 * The pages that this node can serve from memory. Each stays long enough for partners to pull it: a
 * flood is refused, and pushes nothing out.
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

  /** What a page takes on the heap, besides its content. */
  private static final long PAGE_BYTES = 500;

  /** By the time that it expires the page is out of the processor's caches, so it is not read. */
  private record Arrival(
      long position,
      int headLength,
      int length,
      int reporter,
      long number,
      long bytes,
      long uptimeMillis) {}

  private static final class OfLog {
    final PagesByNumber<Arrival> recent = new PagesByNumber<>();
    long recentBytes;
  }

  private final Int2ObjectMap<OfLog> logs = new Int2ObjectOpenHashMap<>();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private final ByteQueue encoded = new ByteQueue();
  private long recentBytes;

  boolean isBusy() {
    return recentBytes >= BUSY_BYTES;
  }

  boolean hasRoomFor(int reporter) {
    OfLog log = logs.get(reporter);
    return recentBytes < FULL_BYTES || log == null || log.recentBytes < BUSY_BYTES / logs.size();
  }

  /** {@code record} begins with the page. */
  void add(Page page, byte[] record, long uptimeMillis) {
    OfLog log = logOf(page.reporter());
    byte[] head = ByteWriter.encode(page.signed()::write);
    long position = encoded.add(head);
    encoded.add(record);
    var arrival =
        new Arrival(
            position,
            head.length,
            head.length + record.length,
            page.reporter(),
            page.number(),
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
    Arrival recent = log == null ? null : log.recent.get(number);
    return recent == null
        ? null
        : new ByteReader(encoded.copy(recent.position, length.applyAsInt(recent)));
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
    return log == null ? 0 : log.recent.floor(number);
  }

  void expire(long uptimeMillis) {
    while (!arrivals.isEmpty()
        && uptimeMillis - arrivals.element().uptimeMillis
            >= (recentBytes > USUAL_BYTES ? LEAST_KEEP_MILLIS : KEEP_MILLIS)) {
      Arrival old = arrivals.remove();
      OfLog log = logOf(old.reporter);
      log.recent.remove(old.number);
      log.recentBytes -= old.bytes;
      recentBytes -= old.bytes;
      encoded.dropBefore(old.position + old.length);
    }
  }

  private OfLog logOf(int reporter) {
    return logs.computeIfAbsent(reporter, _ -> new OfLog());
  }

  private static long bytesOf(Page page) {
    return PAGE_BYTES + page.content().length;
  }
}
