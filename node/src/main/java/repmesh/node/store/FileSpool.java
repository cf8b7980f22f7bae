package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;
import repmesh.node.logbook.Logbook;

/**
 * A file for each segment. One thread writes in batches, and another reads the earlier runs' files
 * ahead of the core. No failure here is a failure of the disk: it only loses records.
 */
final class FileSpool implements Spool, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSpool.class);
  private static final String SUFFIX = ".pages";
  private static final long WRITE_MILLIS = 250;
  private static final long LAST_WRITE_MILLIS = 1_000;
  private static final int MOST_WAITING_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 16 << 20;

  /** The horizon can stand still for days. Beyond either of these the oldest segments go. */
  private static final int MOST_SEGMENTS = 128;

  private static final long MOST_BYTES = 16L << 30;

  private final StoreFolder store;
  private final Path folder;
  private final WatchedReads reads;
  private final KernelPageCache cache;
  private final SpoolIndex index = new SpoolIndex();
  private final SpoolShares shares = new SpoolShares();
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("spool-", 0).daemon().factory());

  private final Queue<byte[]> readAhead = new ConcurrentLinkedQueue<>();
  private final Semaphore roomAhead = new Semaphore(READ_AHEAD_BYTES);
  private volatile boolean isReading;

  private NavigableMap<Long, List<StoredRecord>> waiting = new TreeMap<>();
  private long waitingBytes;
  private volatile long firstKept;
  private boolean hasWarned;
  private long mostBytes;

  FileSpool(StoreFolder store, WatchedReads reads, KernelPageCache cache) {
    this.store = store;
    this.folder = store.root().resolve("heard");
    this.reads = reads;
    this.cache = cache;
  }

  void start() {
    isReading = true;
    threads.execute(this::readEarlierRuns);
    var _ = threads.scheduleWithFixedDelay(this::flush, WRITE_MILLIS, WRITE_MILLIS, MILLISECONDS);
  }

  @Override
  public synchronized void put(long segment, int reporter, long number, byte[] record) {
    if (waitingBytes < MOST_WAITING_BYTES) {
      var item = new StoredRecord(RecordLabel.page(reporter, number), record);
      waitingBytes += item.size();
      waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).add(item);
    }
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
  public void dropBefore(long segment) {
    firstKept = segment;
  }

  /** Writes what waits, unless the disk hangs. */
  @Override
  public void close() {
    if (threads.isShutdown()) {
      return;
    }
    threads.execute(this::flush);
    threads.shutdown();
    roomAhead.release(READ_AHEAD_BYTES);
    try {
      var _ = threads.awaitTermination(LAST_WRITE_MILLIS, MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Its lock is not the core's, which must never wait for the disk. */
  void flush() {
    synchronized (threads) {
      NavigableMap<Long, List<StoredRecord>> batch = takeWaiting();
      try {
        if (!batch.isEmpty() || index.hasAnyBefore(firstKept)) {
          makeRoom();
        }
        for (var segment : batch.tailMap(firstKept).entrySet()) {
          write(segment.getKey(), segment.getValue());
          hasWarned = false;
        }
      } catch (IOException e) {
        if (!hasWarned) {
          LOG.warn("cannot write to {} ({}), so the next start is slower", folder, e.getMessage());
        }
        hasWarned = true;
      }
    }
  }

  private synchronized NavigableMap<Long, List<StoredRecord>> takeWaiting() {
    NavigableMap<Long, List<StoredRecord>> batch = waiting;
    waiting = new TreeMap<>();
    waitingBytes = 0;
    return batch;
  }

  /** It takes no more than it leaves free, so it is gone before the disk is full. */
  private void makeRoom() throws IOException {
    if (Files.notExists(folder)) {
      // Not its parents: a data folder that was emptied under the node must stay so.
      Files.createDirectory(folder);
    }
    NavigableSet<Long> segments = present();
    long bytes = segments.stream().mapToLong(this::sizeOf).sum();
    mostBytes = Math.min(MOST_BYTES, (bytes + store.drive().freeBytes(folder)) / 2);
    while (!segments.isEmpty()
        && (segments.first() < firstKept || segments.size() > MOST_SEGMENTS || bytes > mostBytes)) {
      long oldest = segments.removeFirst();
      bytes -= sizeOf(oldest);
      index.drop(oldest);
      Files.deleteIfExists(pathOf(oldest));
    }
    index.dropBefore(firstKept);
  }

  private void write(long segment, List<StoredRecord> items) throws IOException {
    items.removeIf(
        item -> !shares.admits(segment, item.label().reporter(), item.size(), mostBytes));
    try (RecordFile file = store.open(pathOf(segment), CREATE, WRITE)) {
      long offset = file.end();
      file.write(items, offset);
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
        if (segment >= firstKept && !threads.isShutdown()) {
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
      file.scan((item, offset) -> {
        if (threads.isShutdown() || segment < firstKept) {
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
