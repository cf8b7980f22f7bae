package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.RunFiles;
import repmesh.node.logbook.Logbook;

/** The evidence's runs. One thread writes them. A failure here only makes the next start slower. */
final class FileRuns implements RunFiles, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileRuns.class);
  private static final String SUFFIX = ".run";
  private static final RecordLabel LABEL = RecordLabel.value("");

  /** Beyond this a slow disk loses records. */
  private static final int MOST_WAITING_BYTES = 48 << 20;

  /** The spool and the logs need the room more. */
  private static final long LEAST_FREE_BYTES = 1L << 30;

  private final StoreFolder store;
  private final Path folder;

  /** Its own, since the disk has not failed if one of these hangs. */
  private final WatchedReads reads = new WatchedReads(Sizes.READ_OVERDUE_MILLIS, Runnable::run);

  private final Map<Long, Long> readOffsets = new TreeMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final Executor writer;
  private final long leastFreeBytes;
  private volatile boolean isClosed;

  /** The rest of that file is of no use. Only the writer knows of it. */
  private long failedFile = -1;

  private long firstKept;

  FileRuns(StoreFolder store) {
    this(store, oneThreadWhileBusy(), LEAST_FREE_BYTES);
  }

  FileRuns(StoreFolder store, Executor writer, long leastFreeBytes) {
    this.writer = writer;
    this.leastFreeBytes = leastFreeBytes;
    this.store = store;
    this.folder = store.root().resolve("evidence");
  }

  @Override
  public List<Long> earlier() {
    try {
      return reads.run(_ -> List.copyOf(StoreFolder.numbered(StoreFolder.names(folder), SUFFIX)));
    } catch (IOException | WatchedReads.HungException e) {
      LOG.warn("cannot read {} ({}), so this start is slower", folder, e.getMessage());
      return List.of();
    }
  }

  @Override
  public byte @Nullable [] read(long file, int record) {
    long offset = record == 0 ? 0 : readOffsets.getOrDefault(file, 0L);
    try {
      Optional<byte[]> content = reads.run(_ -> readAt(pathOf(file), offset));
      content.ifPresent(it -> readOffsets.put(file, offset + new StoredRecord(LABEL, it).size()));
      return content.orElse(null);
    } catch (IOException | WatchedReads.HungException e) {
      LOG.warn("cannot read {} ({}), so this start is slower", pathOf(file), e.getMessage());
      return null;
    }
  }

  @Override
  public void append(long file, byte[] record) {
    if (waitingBytes.get() + record.length <= MOST_WAITING_BYTES) {
      waitingBytes.addAndGet(record.length);
      inBackground(() -> write(file, record));
    }
  }

  @Override
  public void dropBefore(long file) {
    inBackground(() -> {
      firstKept = Math.max(firstKept, file);
      try {
        deleteBefore(file);
      } catch (IOException e) {
        LOG.warn("cannot delete old files in {}: {}", folder, e.getMessage());
      }
    });
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private static Executor oneThreadWhileBusy() {
    var threads = Thread.ofPlatform().name("runs").daemon().factory();
    var pool = new ThreadPoolExecutor(1, 1, 1, MINUTES, new LinkedBlockingQueue<>(), threads);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private Optional<byte[]> readAt(Path path, long offset) throws IOException {
    try (RecordFile file = store.open(path, READ)) {
      return Optional.ofNullable(offset < file.end() ? file.read(offset, LABEL) : null);
    }
  }

  private void inBackground(Runnable task) {
    writer.execute(() -> {
      if (!isClosed) {
        task.run();
      }
    });
  }

  private void write(long number, byte[] record) {
    waitingBytes.addAndGet(-record.length);
    if (number == failedFile || number < firstKept) {
      return;
    }
    try {
      if (Files.notExists(pathOf(number))) {
        prepare();
      }
      try (RecordFile file = store.open(pathOf(number), CREATE, WRITE)) {
        var _ = file.write(List.of(new StoredRecord(LABEL, record)), file.end());
      }
    } catch (IOException e) {
      if (!isClosed && failedFile != number - 1) {
        LOG.warn("cannot write to {} ({}), so the next start is slower", folder, e.getMessage());
      }
      failedFile = number;
    }
  }

  private void prepare() throws IOException {
    if (Files.notExists(folder)) {
      // Not its parents: a data folder that was emptied under the node must stay so.
      Files.createDirectory(folder);
    }
    if (store.drive().freeBytes(folder) < leastFreeBytes) {
      deleteBefore(Long.MAX_VALUE);
      throw new IOException("under 1 GiB is free");
    }
  }

  private void deleteBefore(long first) throws IOException {
    for (long file : StoreFolder.numbered(StoreFolder.names(folder), SUFFIX).headSet(first)) {
      Files.deleteIfExists(pathOf(file));
    }
  }

  private Path pathOf(long file) {
    return folder.resolve(file + SUFFIX);
  }
}
