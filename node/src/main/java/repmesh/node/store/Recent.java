package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;
import repmesh.node.logbook.Logbook;

/**
 * The news of every log, in order of arrival, in segments that are dropped whole when old. A put
 * makes no system call: {@link #flush} writes many at once, off the core's thread.
 *
 * <p>Age is running time, summed over restarts, because the wall clock may jump. A segment is named
 * for the running time at which it began. A position counts bytes through all segments.
 */
final class Recent implements Shelf, AutoCloseable {
  private static final Logbook LOG = Logbook.of(Recent.class);
  private static final String SUFFIX = ".news";
  private static final Label RUNNING_TIME = Label.value("running");
  private static final int SEGMENTS_PER_LIFE = 8;
  private static final long MAX_SEGMENT_BYTES = 256 << 20;
  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;

  /** Half of what a place, the low 32 bits of an aligned position, can tell apart. */
  private static final long MAX_BYTES = (1L << 31) * Item.ALIGNMENT;

  /** The highest page of a silent log outlives its segment, unless it is bigger than this. */
  private static final int MAX_CARRIED_BYTES = 16 << 10;

  private record Segment(RecordFile file, long beganMillis) {}

  private final Store store;
  private final Path folder;
  private final long lifeMillis;
  private final LongSupplier uptimeMillis;
  private final long earlierRunsMillis;
  private final Int2ObjectMap<Places> logs = new Int2ObjectOpenHashMap<>();
  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private final LinkedHashMap<Long, Item> unwritten = new LinkedHashMap<>();
  private long written;
  private long end;
  private long notedMillis;

  /** Held while files change. Taken before the lock on this, never after. */
  private final Object writing = new Object();

  private boolean hasOwnSegment;
  private boolean failing;

  Recent(Store store, long lifeMillis, LongSupplier uptimeMillis) throws IOException {
    this.store = store;
    this.lifeMillis = lifeMillis;
    this.uptimeMillis = uptimeMillis;
    folder = store.makeFolder(store.root().resolve("recent"));
    for (long began : Store.numbered(Store.names(folder), SUFFIX)) {
      replay(new Segment(store.open(folder.resolve(began + SUFFIX), READ), began));
    }
    written = end;
    earlierRunsMillis = notedMillis + 1 - uptimeMillis.getAsLong();
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    if (note(new Item(Label.page(reporter, number), page)) > MAX_UNWRITTEN_BYTES) {
      flush();
    }
  }

  @Override
  public synchronized byte @Nullable [] get(int reporter, long number) {
    Places places = logs.get(reporter);
    long place = places == null ? -1 : places.get(number);
    if (places == null || place < 0) {
      return null;
    }
    long position = positionOf((int) place);
    Item waiting = unwritten.get(position);
    if (waiting != null) {
      return waiting.content();
    }
    var segment = segments.floorEntry(position);
    byte[] page =
        segment == null
            ? null
            : segment
                .getValue()
                .file
                .read(position - segment.getKey(), Label.page(reporter, number));
    if (page == null) {
      places.remove(number);
    }
    return page;
  }

  @Override
  public synchronized long highest(int reporter) {
    Places places = logs.get(reporter);
    return places == null ? 0 : places.highest();
  }

  @Override
  public synchronized long ceiling(int reporter, long from) {
    Places places = logs.get(reporter);
    return places == null ? 0 : places.ceiling(from);
  }

  @Override
  public synchronized long firstMissing(int reporter, long from) {
    Places places = logs.get(reporter);
    return places == null ? Math.max(from, 1) : places.firstMissing(Math.max(from, 1));
  }

  /** Writes what waits. If that fails it is dropped, as a crash would drop it. */
  void flush() {
    synchronized (writing) {
      List<Item> items = takeUnwritten();
      if (items.isEmpty()) {
        return;
      }
      try {
        var segment = segmentToWrite();
        segment.getValue().file.write(items, written - segment.getKey());
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          LOG.warn("cannot write news to {}: {}", folder, e.getMessage());
        }
        failing = true;
      }
      dropUnwritten(items.size());
    }
  }

  /** Deletes the segments whose last page is older than the life. */
  void rollOff() throws IOException {
    synchronized (writing) {
      for (Long kept; (kept = endOfExpiredSegment()) != null; ) {
        for (int reporter : reporters()) {
          forgetBefore(kept, reporter);
        }
        RecordFile file = removeOldestSegment();
        file.close();
        Files.deleteIfExists(file.path());
      }
    }
  }

  @Override
  public void close() {
    flush();
    synchronized (this) {
      segments.values().forEach(segment -> segment.file.close());
    }
  }

  private void replay(Segment segment) throws IOException {
    long start = end;
    segments.put(start, segment);
    notedMillis = Math.max(notedMillis, segment.beganMillis);
    segment.file.scan((item, offset) -> {
      if (item.label().isPage()) {
        place(item.label(), start + offset);
      } else if (item.content().length == Long.BYTES) {
        notedMillis = Math.max(notedMillis, ByteBuffer.wrap(item.content()).getLong());
      }
    });
    end += Math.max(segment.file.end(), Item.ALIGNMENT);
  }

  /** Returns the bytes that wait. */
  private synchronized long note(Item item) {
    if (item.label().isPage()) {
      place(item.label(), end);
    }
    unwritten.put(end, item);
    end += item.size();
    return end - written;
  }

  private void place(Label label, long position) {
    logs.computeIfAbsent(label.reporter(), _ -> new Places())
        .put(label.number(), (int) (position / Item.ALIGNMENT));
  }

  private long positionOf(int place) {
    return end - Integer.toUnsignedLong((int) (end / Item.ALIGNMENT) - place) * Item.ALIGNMENT;
  }

  private synchronized List<Item> takeUnwritten() {
    if (!unwritten.isEmpty()) {
      notedMillis = runningMillis();
      note(new Item(RUNNING_TIME, ByteBuffer.allocate(Long.BYTES).putLong(notedMillis).array()));
    }
    return List.copyOf(unwritten.values());
  }

  private synchronized void dropUnwritten(int count) {
    for (int i = 0; i < count; i++) {
      Item item = unwritten.pollFirstEntry().getValue();
      Places places = logs.get(item.label().reporter());
      long number = item.label().number();
      if (failing && places != null && positionOf((int) places.get(number)) == written) {
        places.remove(number);
      }
      written += item.size();
    }
  }

  private Map.Entry<Long, Segment> segmentToWrite() throws IOException {
    var last = segments.lastEntry();
    if (hasOwnSegment
        && runningMillis() - last.getValue().beganMillis <= lifeMillis / SEGMENTS_PER_LIFE
        && written - last.getKey() < MAX_SEGMENT_BYTES) {
      return last;
    }
    long began = Math.max(runningMillis(), last == null ? 0 : last.getValue().beganMillis + 1);
    var segment =
        new Segment(store.open(folder.resolve(began + SUFFIX), CREATE, READ, WRITE), began);
    synchronized (this) {
      segments.put(written, segment);
    }
    hasOwnSegment = true;
    return Map.entry(written, segment);
  }

  private synchronized @Nullable Long endOfExpiredSegment() {
    var second = segments.isEmpty() ? null : segments.higherEntry(segments.firstKey());
    return second != null
            && (runningMillis() - second.getValue().beganMillis > lifeMillis
                || end - segments.firstKey() > MAX_BYTES)
        ? second.getKey()
        : null;
  }

  private synchronized List<Integer> reporters() {
    return List.copyOf(logs.keySet());
  }

  private synchronized void forgetBefore(long position, int reporter) {
    Places places = logs.getOrDefault(reporter, new Places());
    long highest = places.highest();
    if (highest != 0 && positionOf((int) places.get(highest)) < position) {
      byte[] page = get(reporter, highest);
      if (page != null && page.length <= MAX_CARRIED_BYTES) {
        note(new Item(Label.page(reporter, highest), page));
      }
    }
    places.removePlaces(place -> positionOf(place) < position);
  }

  private synchronized RecordFile removeOldestSegment() {
    return segments.pollFirstEntry().getValue().file;
  }

  private long runningMillis() {
    return earlierRunsMillis + uptimeMillis.getAsLong();
  }
}
