package repmesh.core.shelf;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last pages of each log, in a bounded amount of memory. When that is full the oldest go first,
 * down to those of the last seconds, and then those of the logs that take the most. So a flooder
 * pushes out only its own young pages.
 *
 * <p>Pages lie in chains of chunks that are used again. As arrays of their own they would live just
 * long enough for the collector to copy them again and again.
 */
final class NewsRing {
  /** Time for a partner to notice a page, ask for it, and ask again. */
  static final long YOUNG_MILLIS = 5_000;

  static final int CHUNK_BYTES = 128;
  private static final int SLAB_CHUNKS = 256;
  private static final long OLDEST_MILLIS = 600_000;
  private static final int NO_CHUNK = -1;

  /** Pages with numbers in a row. */
  private static final class Log {
    long first;
    int chunks;

    /** Of each page, its first chunk in the high half and its length in the low half. */
    final LongArrayList places = new LongArrayList(0);

    final LongArrayList cameAtMillis = new LongArrayList(0);
  }

  private final Int2ObjectMap<Log> logs = new Int2ObjectOpenHashMap<>();
  private final List<byte[]> slabs = new ArrayList<>();

  /** For each chunk, the next of its page or of the free ones. */
  private final IntArrayList nextChunks = new IntArrayList();

  private int firstFree = NO_CHUNK;
  private int usedChunks;
  private int mostChunks;

  NewsRing(int mostBytes) {
    resize(mostBytes);
  }

  void resize(int mostBytes) {
    mostChunks = mostBytes / CHUNK_BYTES;
  }

  /** Unless the page is the next of its log, it takes the place of all that the log has here. */
  void put(int reporter, long number, byte[] page, long uptimeMillis) {
    Log log = logs.computeIfAbsent(reporter, _ -> new Log());
    if (number != log.first + log.places.size()) {
      dropFirst(log, log.places.size());
      log.first = number;
    }
    log.places.add((long) store(page) << 32 | page.length);
    log.cameAtMillis.add(uptimeMillis);
    log.chunks += chunksFor(page.length);
    if (usedChunks > mostChunks) {
      makeRoom(uptimeMillis);
    }
  }

  byte @Nullable [] get(int reporter, long number) {
    if (number < 1 || ceiling(reporter, number) != number) {
      return null;
    }
    Log log = logs.get(reporter);
    long place = log.places.getLong((int) (number - log.first));
    var page = new byte[(int) place];
    int chunk = (int) (place >> 32);
    for (int at = 0; at < page.length; at += CHUNK_BYTES, chunk = nextChunks.getInt(chunk)) {
      int length = Math.min(CHUNK_BYTES, page.length - at);
      System.arraycopy(slabOf(chunk), offsetOf(chunk), page, at, length);
    }
    return page;
  }

  /** The highest number held, or 0. */
  long highest(int reporter) {
    Log log = logs.get(reporter);
    return log == null || log.places.isEmpty() ? 0 : log.first + log.places.size() - 1;
  }

  /** The lowest number held that is at least {@code from}, or 0. */
  long ceiling(int reporter, long from) {
    long highest = highest(reporter);
    return highest == 0 || from > highest ? 0 : Math.max(from, logs.get(reporter).first);
  }

  /** Frees an eighth, so that the walks over all logs are rare. */
  private void makeRoom(long uptimeMillis) {
    int goal = mostChunks - mostChunks / 8;
    for (long age = OLDEST_MILLIS; usedChunks > goal && age > YOUNG_MILLIS; ) {
      age = Math.max(YOUNG_MILLIS, age * 2 / 3);
      for (Log log : logs.values()) {
        dropOlder(log, uptimeMillis - age);
      }
    }
    for (int share = goal; usedChunks > goal; share = share * 3 / 4) {
      for (Log log : logs.values()) {
        dropBeyond(log, share);
      }
    }
  }

  /** The last page stays, for an author that asks where its log ends. */
  private void dropOlder(Log log, long uptimeMillis) {
    int count = 0;
    while (count < log.places.size() - 1 && log.cameAtMillis.getLong(count) < uptimeMillis) {
      count++;
    }
    dropFirst(log, count);
  }

  private void dropBeyond(Log log, int chunks) {
    int count = 0;
    for (int left = log.chunks; left > chunks; count++) {
      left -= chunksFor((int) log.places.getLong(count));
    }
    dropFirst(log, count);
  }

  private void dropFirst(Log log, int count) {
    if (count == 0) {
      return;
    }
    for (int i = 0; i < count; i++) {
      log.chunks -= free((int) (log.places.getLong(i) >> 32));
    }
    log.first += count;
    log.places.removeElements(0, count);
    log.cameAtMillis.removeElements(0, count);
    if (log.places.elements().length > 64 + 4 * log.places.size()) {
      log.places.trim();
      log.cameAtMillis.trim();
    }
  }

  /** Returns the first chunk. */
  private int store(byte[] page) {
    int next = NO_CHUNK;
    for (int at = (chunksFor(page.length) - 1) * CHUNK_BYTES; at >= 0; at -= CHUNK_BYTES) {
      int chunk = takeChunk();
      int length = Math.min(CHUNK_BYTES, page.length - at);
      System.arraycopy(page, at, slabOf(chunk), offsetOf(chunk), length);
      nextChunks.set(chunk, next);
      next = chunk;
    }
    return next;
  }

  private int takeChunk() {
    usedChunks++;
    if (firstFree != NO_CHUNK) {
      int chunk = firstFree;
      firstFree = nextChunks.getInt(chunk);
      return chunk;
    }
    if (nextChunks.size() % SLAB_CHUNKS == 0) {
      slabs.add(new byte[SLAB_CHUNKS * CHUNK_BYTES]);
    }
    nextChunks.add(NO_CHUNK);
    return nextChunks.size() - 1;
  }

  /** Returns how many chunks the page had. */
  private int free(int firstChunk) {
    int count = 0;
    for (int chunk = firstChunk; chunk != NO_CHUNK; count++) {
      int next = nextChunks.set(chunk, firstFree);
      firstFree = chunk;
      chunk = next;
    }
    usedChunks -= count;
    return count;
  }

  private byte[] slabOf(int chunk) {
    return slabs.get(chunk / SLAB_CHUNKS);
  }

  private static int offsetOf(int chunk) {
    return chunk % SLAB_CHUNKS * CHUNK_BYTES;
  }

  private static int chunksFor(int bytes) {
    return Math.ceilDiv(bytes, CHUNK_BYTES);
  }
}
