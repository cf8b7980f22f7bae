package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import repmesh.core.host.SegmentLog;
import repmesh.node.logbook.Logbook;

/** A file for each segment. What comes during one sync shares the next. */
final class FileSegmentLog implements SegmentLog, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSegmentLog.class);
  private static final String SUFFIX = ".segment";
  private static final RecordLabel RECORD = RecordLabel.value("");
  private static final long LAST_WRITE_SECONDS = 5;

  /** Past this a slow disk loses records, which the node fetches again after its next start. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final StoreFolder store;
  private final Path folder;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("segments").daemon().factory());

  private NavigableMap<Long, List<StoredRecord>> waiting = new TreeMap<>();
  private long waitingBytes;
  private long dropBefore;
  private boolean isWriteQueued;

  FileSegmentLog(StoreFolder store) {
    this.store = store;
    this.folder = store.root().resolve("claims");
  }

  @Override
  public synchronized void append(long segment, byte[] record) {
    var item = new StoredRecord(RECORD, record);
    if (waitingBytes + item.size() > MAX_WAITING_BYTES) {
      LOG.warn("{} is too slow, so some of what the mesh has certified is not saved here", folder);
      return;
    }
    waitingBytes += item.size();
    waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).add(item);
    queueWrite();
  }

  @Override
  public void replay(Consumer<byte[]> visitor) {
    for (long segment : present()) {
      try (RecordFile file = store.open(pathOf(segment), READ)) {
        file.scan((item, _) -> visitor.accept(item.content()));
      } catch (IOException e) {
        LOG.warn("cannot read {}: {}", pathOf(segment), e.getMessage());
      }
    }
  }

  @Override
  public synchronized void dropBefore(long segment) {
    waiting.headMap(segment).clear();
    dropBefore = Math.max(dropBefore, segment);
    queueWrite();
  }

  /** Writes what waits, unless the disk hangs. */
  @Override
  public void close() {
    synchronized (this) {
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
      writer.execute(this::writeWaiting);
    }
  }

  private void writeWaiting() {
    Map<Long, List<StoredRecord>> batch;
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
    batch.forEach((segment, items) -> write(pathOf(segment), items));
    if (firstKept > 0) {
      for (long segment : present().headSet(firstKept)) {
        if (!batch.containsKey(segment) && !pathOf(segment).toFile().delete()) {
          LOG.warn("cannot delete {}", pathOf(segment));
        }
      }
    }
  }

  private void write(Path path, List<StoredRecord> items) {
    try {
      boolean isNew = Files.notExists(path);
      if (Files.notExists(folder)) {
        store.makeFolder(folder);
      }
      try (RecordFile file = store.open(path, CREATE, WRITE)) {
        file.write(items, file.end());
        file.sync();
      }
      if (isNew) {
        store.drive().syncFolder(folder);
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", path, e.getMessage());
    }
  }

  private NavigableSet<Long> present() {
    try {
      return StoreFolder.numbered(StoreFolder.names(folder), SUFFIX);
    } catch (IOException e) {
      LOG.warn("cannot list {}: {}", folder, e.getMessage());
      return new TreeSet<>();
    }
  }

  private Path pathOf(long segment) {
    return folder.resolve(segment + SUFFIX);
  }
}
