package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.SegmentLog;
import repmesh.node.logbook.Logbook;

/** A file for each segment. All that comes between two commits shares one sync. */
final class FileSegmentLog implements SegmentLog, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSegmentLog.class);
  private static final String SUFFIX = ".segment";
  private static final RecordLabel RECORD = RecordLabel.value("");
  private static final long LAST_WRITE_SECONDS = 5;

  /** Past this a slow disk loses records, which the node fetches again after its next start. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** So much is written without a commit, as when a node catches up. */
  private static final long BATCH_BYTES = 1 << 20;

  private final StoreFolder store;
  private final Path folder;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("segments").daemon().factory());

  private NavigableMap<Long, List<StoredRecord>> waiting = new TreeMap<>();
  private long waitingBytes;
  private long dropBefore;
  private boolean isWriteQueued;
  private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private volatile @Nullable String failure;

  FileSegmentLog(StoreFolder store) {
    this.store = store;
    this.folder = store.root().resolve("claims");
  }

  @Override
  public synchronized void append(long segment, byte[] record) {
    var item = new StoredRecord(RECORD, record);
    if (waitingBytes + item.size() > MAX_WAITING_BYTES) {
      LOG.warn("{} is too slow, so some of what the mesh has certified is not saved here", folder);
      queueWrite();
      return;
    }
    waitingBytes += item.size();
    waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).add(item);
    if (waitingBytes >= BATCH_BYTES) {
      queueWrite();
    }
  }

  @Override
  public synchronized void commit() {
    if (!waiting.isEmpty()) {
      queueWrite();
    }
  }

  /** Returns once the writes of all commits so far have ended, well or not. */
  void awaitCommitted() {
    var _ = lastWrite.join();
  }

  @Override
  public void replay(Consumer<byte[]> visitor) {
    try {
      for (long segment : present()) {
        try (RecordFile file = store.open(pathOf(segment), READ)) {
          file.scan((item, _) -> visitor.accept(item.content()));
        }
      }
    } catch (IOException e) {
      // The node must not start on a part of its history, and vote as if that were all.
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public synchronized void dropBefore(long segment) {
    waiting.headMap(segment).clear();
    dropBefore = Math.max(dropBefore, segment);
    queueWrite();
  }

  /** Why the last write failed, or null if it did not. */
  @Nullable String failure() {
    return failure;
  }

  /** In a quiet mesh the next record may be a minute away. */
  synchronized void retry() {
    if (failure != null) {
      queueWrite();
    }
  }

  /** Writes what waits, unless the disk hangs. */
  @Override
  public void close() {
    synchronized (this) {
      commit();
      writer.shutdown();
    }
    try {
      var _ = writer.awaitTermination(LAST_WRITE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void queueWrite() {
    if (!isWriteQueued && !writer.isShutdown()) {
      isWriteQueued = true;
      lastWrite = CompletableFuture.runAsync(this::writeWaiting, writer);
    }
  }

  private void writeWaiting() {
    NavigableMap<Long, List<StoredRecord>> batch;
    long firstKept;
    synchronized (this) {
      batch = waiting;
      firstKept = dropBefore;
      waiting = new TreeMap<>();
      waitingBytes = 0;
      dropBefore = 0;
      isWriteQueued = false;
    }
    // A record may restate what is dropped, so it is durable first.
    var written = new TreeSet<Long>();
    try {
      for (; !batch.isEmpty(); written.add(batch.pollFirstEntry().getKey())) {
        write(pathOf(batch.firstKey()), batch.firstEntry().getValue());
      }
      if (firstKept > 0) {
        for (long segment : present().headSet(firstKept)) {
          if (!written.contains(segment)) {
            Files.deleteIfExists(pathOf(segment));
          }
        }
      }
      failure = null;
    } catch (IOException e) {
      failure = "cannot write to " + folder + ": " + e.getMessage();
      LOG.warn("cannot write to {}: {}", folder, e.getMessage());
      putBack(batch, firstKept);
    }
  }

  /** For the next write to try again. */
  private synchronized void putBack(Map<Long, List<StoredRecord>> unwritten, long firstKept) {
    dropBefore = Math.max(dropBefore, firstKept);
    unwritten.forEach((segment, items) -> {
      waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).addAll(0, items);
      waitingBytes += items.stream().mapToLong(StoredRecord::size).sum();
    });
  }

  private void write(Path path, List<StoredRecord> items) throws IOException {
    if (Files.notExists(folder)) {
      store.makeFolder(folder);
    }
    try (RecordFile file = store.open(path, CREATE, WRITE)) {
      long end = file.end();
      try {
        file.write(items, end);
        file.sync();
        if (end == 0) {
          store.drive().syncFolder(folder);
        }
      } catch (IOException e) {
        file.cutBack(end);
        throw e;
      }
    }
  }

  private NavigableSet<Long> present() throws IOException {
    return StoreFolder.numbered(StoreFolder.names(folder), SUFFIX);
  }

  private Path pathOf(long segment) {
    return folder.resolve(segment + SUFFIX);
  }
}
