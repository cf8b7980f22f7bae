package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A file for each segment of the spool. One whose last record is the note {@code shelved} has no
 * page that the vault lacks, so a start need not read it. One thread at a time may change them.
 */
final class SpoolFiles {
  private static final String SUFFIX = ".pages";
  private static final StoredRecord SHELVED =
      new StoredRecord(RecordLabel.value("shelved"), new byte[0]);

  private final StoreFolder store;
  private final Path folder;
  private final WatchedReads reads;
  private final KernelPageCache cache;
  private final Set<Long> shelved = new TreeSet<>();

  /** The segments whose names this run has synced. */
  private final Set<Long> named = new TreeSet<>();

  /** Of the files that were last written. Only around a minute's end are there two. */
  private final TreeMap<Long, SpoolRunKeys> runKeys = new TreeMap<>();

  SpoolFiles(StoreFolder store, WatchedReads reads, KernelPageCache cache) {
    this.store = store;
    this.folder = store.root().resolve("heard");
    this.reads = reads;
    this.cache = cache;
  }

  Path folder() {
    return folder;
  }

  NavigableSet<Long> present() throws IOException {
    return StoreFolder.numbered(StoreFolder.names(folder), SUFFIX);
  }

  long sizeOf(long segment) {
    return pathOf(segment).toFile().length();
  }

  long freeBytes() {
    return store.drive().freeBytes(store.root());
  }

  /** Makes the items durable, and returns where each starts. */
  long[] append(long segment, List<StoredRecord> items) throws IOException {
    if (Files.notExists(folder)) {
      // Not its parents: a data folder that was emptied under the node must stay so.
      Files.createDirectory(folder);
    }
    shelved.remove(segment);
    try (RecordFile file = store.open(pathOf(segment), CREATE, WRITE)) {
      long offset = file.end();
      // Put back only once the batch is durable.
      SpoolRunKeys keys = Objects.requireNonNullElseGet(runKeys.remove(segment), SpoolRunKeys::new);
      SpoolRunKeys.Batch batch = keys.share(items, offset);
      try {
        file.write(batch.records(), offset);
        file.sync();
        if (offset == 0 || !named.contains(segment)) {
          named.remove(segment);
          syncNames();
          named.add(segment);
        }
      } catch (IOException e) {
        file.cutBack(offset);
        throw e;
      }
      runKeys.headMap(segment - 1).clear();
      runKeys.put(segment, keys);
      return batch.offsets();
    }
  }

  /** The note only saves time, so it is not synced. */
  void noteShelved(long segment) throws IOException {
    if (!shelved.contains(segment)) {
      try (RecordFile file = store.open(pathOf(segment), WRITE)) {
        file.write(List.of(SHELVED), file.end());
      }
      shelved.add(segment);
    }
  }

  /** Reads the file's end. */
  boolean isShelved(long segment) throws IOException {
    try (RecordFile file = open(segment)) {
      if (file.endsWith(SHELVED)) {
        shelved.add(segment);
      }
    }
    return shelved.contains(segment);
  }

  /** Syncs the file first: a killed process leaves records that can be read but are not durable. */
  void scan(long segment, RecordFile.Visitor visitor) throws IOException {
    try (RecordFile file = open(segment)) {
      file.sync();
      syncNames();
      file.scan(SharedRunKeys.wholePages(visitor));
    }
  }

  /** Empty if the record or its run key is damaged. It waits only so long for a disk that hangs. */
  Optional<byte[]> read(long segment, long offset, RecordLabel label) throws IOException {
    Optional<byte[]> page = readRecord(segment, offset, label);
    int distance = page.map(it -> SharedRunKeys.distanceToKey(label.reporter(), it)).orElse(0);
    return distance == 0
        ? page
        : readRecord(segment, offset - distance, SharedRunKeys.KEY)
            .map(key -> SharedRunKeys.withKey(page.orElseThrow(), key));
  }

  private Optional<byte[]> readRecord(long segment, long offset, RecordLabel label)
      throws IOException {
    return reads.run(
        () -> cache.read(pathOf(segment), offset, label),
        _ -> {
          try (RecordFile file = open(segment)) {
            return Optional.ofNullable(file.read(offset, label));
          }
        });
  }

  RecordFile open(long segment) throws IOException {
    return store.open(pathOf(segment), READ);
  }

  void delete(long segment) throws IOException {
    shelved.remove(segment);
    named.remove(segment);
    runKeys.remove(segment);
    Files.deleteIfExists(pathOf(segment));
  }

  Path pathOf(long segment) {
    return folder.resolve(segment + SUFFIX);
  }

  private void syncNames() throws IOException {
    store.drive().syncFolder(folder);
    store.drive().syncFolder(store.root());
  }
}
