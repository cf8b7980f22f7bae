package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import repmesh.core.host.SegmentLog;
import repmesh.node.logbook.Logbook;

/**
 * A file for each segment. Each commit of the {@link Journal} first syncs what waits here, and
 * fails if that does.
 */
final class FileSegmentLog implements SegmentLog {
  private static final Logbook LOG = Logbook.of(FileSegmentLog.class);
  private static final String SUFFIX = ".segment";
  private static final RecordLabel RECORD = RecordLabel.value("");

  private record Batch(NavigableMap<Long, List<StoredRecord>> records, long firstKept) {}

  private record Found(List<byte[]> records, FileTime written) {}

  private final StoreFolder store;
  private final Journal journal;
  private final WatchedReads reads;
  private final Path folder;

  /** By segment, until they are durable. An empty list only asks for a sync of the file. */
  private final NavigableMap<Long, List<StoredRecord>> waiting = new TreeMap<>();

  private volatile long waitingBytes;
  private long firstKept;

  /** Only the committing thread uses it. */
  private long droppedBefore;

  FileSegmentLog(StoreFolder store, Journal journal, WatchedReads reads) {
    this.store = store;
    this.journal = journal;
    this.reads = reads;
    this.folder = store.root().resolve("claims");
  }

  @Override
  public void append(long segment, byte[] record) {
    if (journal.awaitRoom(() -> waitingBytes)) {
      add(segment, List.of(new StoredRecord(RECORD, record)));
      journal.putElsewhere();
    }
  }

  @Override
  public void replay(Consumer<byte[]> visitor) {
    var byTime = new TreeMap<FileTime, List<Long>>();
    try {
      for (long segment : reads.run(_ -> present())) {
        Found found = reads.run(progress -> read(segment, progress));
        found.records.forEach(visitor);
        byTime.computeIfAbsent(found.written, _ -> new ArrayList<>()).add(segment);
      }
    } catch (IOException e) {
      // The node must not start on a part of its history, and vote as if that were all.
      throw new UncheckedIOException(e.getMessage(), e);
    } catch (WatchedReads.HungException e) {
      String reason = "a read from %s hangs. Mend the disk, and start again".formatted(folder);
      throw new UncheckedIOException(reason, new IOException(reason, e));
    }
    // A process that was killed may have left its last write unsynced.
    if (!byTime.isEmpty()) {
      byTime.lastEntry().getValue().forEach(segment -> add(segment, List.of()));
    }
  }

  @Override
  public void dropBefore(long segment) {
    synchronized (this) {
      firstKept = Math.max(firstKept, segment);
    }
    journal.putElsewhere();
  }

  /** Makes all that was appended durable. What it cannot write waits for the next call. */
  void commit() throws IOException {
    Batch batch = batch();
    for (var segment : batch.records.entrySet()) {
      write(pathOf(segment.getKey()), segment.getValue());
      written(segment.getKey(), segment.getValue());
    }
    // A record may restate what is dropped, so it is durable first.
    if (batch.firstKept > droppedBefore) {
      droppedBefore = batch.firstKept;
      deleteBefore(droppedBefore);
    }
  }

  /** A file that stays loses nothing, so it fails no commit. The next drop tries again. */
  private void deleteBefore(long firstSegment) {
    try {
      for (long segment : present().headSet(firstSegment)) {
        Files.deleteIfExists(pathOf(segment));
      }
    } catch (IOException e) {
      LOG.warn("cannot tidy {}: {}", folder, e.toString());
    }
  }

  private synchronized void add(long segment, List<StoredRecord> items) {
    waiting.computeIfAbsent(segment, _ -> new ArrayList<>()).addAll(items);
    waitingBytes = waitingBytes + bytesOf(items);
  }

  private synchronized Batch batch() {
    var records = new TreeMap<Long, List<StoredRecord>>();
    waiting.forEach((segment, items) -> records.put(segment, List.copyOf(items)));
    return new Batch(records, firstKept);
  }

  private synchronized void written(long segment, List<StoredRecord> items) {
    waiting.computeIfPresent(
        segment,
        (_, all) -> {
          all.subList(0, items.size()).clear();
          return all.isEmpty() ? null : all;
        });
    waitingBytes = waitingBytes - bytesOf(items);
  }

  private Found read(long segment, Runnable progress) throws IOException {
    var records = new ArrayList<byte[]>();
    try (RecordFile file = store.open(pathOf(segment), READ)) {
      file.scan((item, _) -> {
        records.add(item.content());
        progress.run();
      });
    }
    return new Found(records, Files.getLastModifiedTime(pathOf(segment)));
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
        if (end == 0 || items.isEmpty()) {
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

  private static long bytesOf(List<StoredRecord> items) {
    return items.stream().mapToLong(StoredRecord::size).sum();
  }
}
