package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;
import repmesh.node.logbook.Logbook;

/**
 * A file for each segment. Each commit of the {@link Journal} first syncs what waits here, and
 * fails if that does. A thread reads the earlier runs' files ahead of the core.
 */
final class FileSpool implements Spool, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSpool.class);
  private static final String SUFFIX = ".pages";
  private static final int MOST_WAITING_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 16 << 20;

  /**
   * The horizon can stand still for days. Beyond either of these the oldest segments go, if they
   * may.
   */
  private static final int MOST_SEGMENTS = 128;

  private static final long MOST_BYTES = 16L << 30;

  private final StoreFolder store;
  private final Path folder;
  private final WatchedReads reads;
  private final KernelPageCache cache;
  private final SpoolIndex index = new SpoolIndex();
  private final SpoolShares shares = new SpoolShares();
  private final Runnable afterPut;

  /** Guards the files. It is not the core's lock, which must never wait for the disk. */
  private final Object writing = new Object();

  private final Queue<byte[]> readAhead = new ConcurrentLinkedQueue<>();
  private final Semaphore roomAhead = new Semaphore(READ_AHEAD_BYTES);
  private volatile boolean isReading;

  private final NavigableMap<Long, List<StoredRecord>> waiting = new TreeMap<>();
  private long waitingBytes;
  private volatile long firstKept;
  private volatile long firstAwaited;
  private volatile long roomBytes = MOST_BYTES;
  private volatile boolean isFull;
  private volatile boolean isClosed;
  private long warnedSegment = -1;

  /** The last segment whose name this run has synced. */
  private long namedSegment = -1;

  FileSpool(StoreFolder store, WatchedReads reads, KernelPageCache cache, Runnable afterPut) {
    this.afterPut = afterPut;
    this.store = store;
    this.folder = store.root().resolve("heard");
    this.reads = reads;
    this.cache = cache;
  }

  void start() {
    isReading = true;
    Thread.ofPlatform().name("spool").daemon().start(this::readEarlierRuns);
  }

  @Override
  public boolean put(long segment, int reporter, long number, byte[] record) {
    if (!admit(segment, new StoredRecord(RecordLabel.page(reporter, number), record))) {
      return false;
    }
    afterPut.run();
    return true;
  }

  @Override
  public long floor(int reporter, long number) {
    return index.floor(reporter, number);
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    var label = RecordLabel.page(reporter, number);
    SpoolIndex.Place place = index.find(label);
    if (place == null) {
      return null;
    }
    Optional<byte[]> record;
    try {
      record = read(pathOf(place.segment()), place.offset(), label);
    } catch (WatchedReads.HungException _) {
      return null;
    } catch (IOException _) {
      record = Optional.empty();
    }
    if (record.isEmpty()) {
      index.remove(place.segment(), label);
    }
    return record.orElse(null);
  }

  @Override
  public byte @Nullable [] nextOfEarlierRuns() {
    byte[] record = readAhead.poll();
    if (record != null) {
      roomAhead.release(roomFor(record));
    }
    return record;
  }

  @Override
  public boolean hasMoreOfEarlierRuns() {
    return isReading || !readAhead.isEmpty();
  }

  @Override
  public void dropBefore(long segment, long ifShortOfRoom) {
    firstKept = segment;
    firstAwaited = ifShortOfRoom;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      roomAhead.release(READ_AHEAD_BYTES);
    }
  }

  /** Makes all that was put durable. What it cannot write waits for the next call. */
  void commit() throws IOException {
    synchronized (writing) {
      for (Map.Entry<Long, List<StoredRecord>> batch : copyWaiting().entrySet()) {
        if (batch.getKey() >= firstKept) {
          write(batch.getKey(), batch.getValue());
        }
        written(batch.getKey(), batch.getValue().size());
      }
    }
  }

  /** It takes no more than it leaves free, so it stops growing before the disk is full. */
  void makeRoom() throws IOException {
    synchronized (writing) {
      NavigableSet<Long> segments = present();
      long bytes = segments.stream().mapToLong(this::sizeOf).sum();
      roomBytes = Math.min(MOST_BYTES, (bytes + store.drive().freeBytes(store.root())) / 2);
      while (!segments.isEmpty()
          && (segments.first() < firstKept
              || (segments.first() < firstAwaited
                  && (segments.size() > MOST_SEGMENTS || bytes > roomBytes)))) {
        long oldest = segments.removeFirst();
        bytes -= sizeOf(oldest);
        index.drop(oldest);
        Files.deleteIfExists(pathOf(oldest));
      }
      index.dropBefore(firstKept);
      isFull = bytes > roomBytes;
    }
  }

  private synchronized boolean admit(long segment, StoredRecord item) {
    if (waitingBytes >= MOST_WAITING_BYTES
        || isFull
        || !shares.admits(segment, item.label().reporter(), item.size(), roomBytes)) {
      if (segment > warnedSegment) {
        warnedSegment = segment;
        LOG.warn("{} has no room for some pages, so this node does not vouch for them", folder);
      }
      return false;
    }
    waitingBytes += item.size();
    waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).add(item);
    return true;
  }

  private synchronized Map<Long, List<StoredRecord>> copyWaiting() {
    var batch = new TreeMap<Long, List<StoredRecord>>();
    waiting.forEach((segment, items) -> batch.put(segment, List.copyOf(items)));
    return batch;
  }

  private synchronized void written(long segment, int count) {
    List<StoredRecord> items = Objects.requireNonNull(waiting.get(segment));
    waitingBytes -= items.stream().limit(count).mapToLong(StoredRecord::size).sum();
    items.subList(0, count).clear();
    waiting.remove(segment, List.of());
  }

  private void write(long segment, List<StoredRecord> items) throws IOException {
    if (Files.notExists(folder)) {
      // Not its parents: a data folder that was emptied under the node must stay so.
      Files.createDirectory(folder);
    }
    try (RecordFile file = store.open(pathOf(segment), CREATE, WRITE)) {
      long offset = file.end();
      try {
        file.write(items, offset);
        file.sync();
        if (offset == 0 || segment > namedSegment) {
          store.drive().syncFolder(folder);
          store.drive().syncFolder(store.root());
          namedSegment = segment;
        }
      } catch (IOException e) {
        file.cutBack(offset);
        throw e;
      }
      for (StoredRecord item : items) {
        index.put(segment, item.label(), offset);
        offset += item.size();
      }
    }
  }

  private Optional<byte[]> read(Path path, long offset, RecordLabel label) throws IOException {
    return reads.run(
        () -> cache.read(path, offset, label),
        _ -> {
          try (RecordFile file = store.open(path, READ)) {
            return Optional.ofNullable(file.read(offset, label));
          }
        });
  }

  private void readEarlierRuns() {
    try {
      for (long segment : present()) {
        if (segment >= firstKept && !isClosed) {
          readAhead(segment);
        }
      }
    } catch (IOException e) {
      warnUnread(folder, e);
    } finally {
      isReading = false;
    }
  }

  private void readAhead(long segment) {
    try (RecordFile file = store.open(pathOf(segment), READ)) {
      // A killed process leaves records that can be read, and so marked, but are not yet durable.
      file.sync();
      store.drive().syncFolder(folder);
      file.scan((item, offset) -> {
        if (isClosed || segment < firstKept) {
          throw new InterruptedIOException();
        }
        roomAhead.acquireUninterruptibly(roomFor(item.content()));
        index.put(segment, item.label(), offset);
        readAhead.add(item.content());
      });
    } catch (InterruptedIOException _) {
      // Nobody wants the rest.
    } catch (IOException e) {
      warnUnread(pathOf(segment), e);
    }
  }

  private static void warnUnread(Path path, IOException cause) {
    LOG.warn("cannot read {} ({}), so its pages are fetched again", path, cause.getMessage());
  }

  private static int roomFor(byte[] record) {
    return Math.min(record.length, READ_AHEAD_BYTES);
  }

  private NavigableSet<Long> present() throws IOException {
    return StoreFolder.numbered(StoreFolder.names(folder), SUFFIX);
  }

  private long sizeOf(long segment) {
    return pathOf(segment).toFile().length();
  }

  private Path pathOf(long segment) {
    return folder.resolve(segment + SUFFIX);
  }
}
