package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static repmesh.node.crypto.NodeSalt.SALT;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.node.logbook.Logbook;

/**
 * Pages at rest. Each log has a folder, and in it a file, a volume, for each stretch of page
 * numbers. So the file system is the index: memory holds only which volumes there are, as runs, and
 * the places within a few of them. Any thread may read; one at a time may change.
 */
final class Volumes {
  private static final Logbook LOG = Logbook.of(Volumes.class);

  /** More than the volumes that grow at once: at 3,000 seats 680 logs, and the index of each. */
  private static final int MAX_INDEXED = 2_048;

  /** Volumes are numbered from 1. */
  record Volume(int reporter, long number) implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(number, reporter);
    }
  }

  private final StoreFolder store;
  private final WatchedReads reads;
  private final KernelPageCache cache;
  private final Path folder;
  private final int volumePages;
  private final Int2ObjectMap<LogFolder> logs = new Int2ObjectOpenHashMap<>();
  private final SaltedMap<Volume, Places> indexed = new SaltedMap<>(SALT);

  /** Those that were passed off as empty, since they could not be opened. */
  private final SaltedSet<Volume> unreadable = new SaltedSet<>(SALT);

  private volatile @Nullable String failure;
  private boolean isReadOnly;

  /** Leaves the names alone, so that they go on showing what each volume should hold. */
  static Volumes toRead(StoreFolder store, int volumePages) throws IOException {
    var volumes = new Volumes(store, volumePages);
    volumes.isReadOnly = true;
    return volumes;
  }

  /** For an archive, which no core waits for. */
  Volumes(StoreFolder store, int volumePages) throws IOException {
    this(
        store,
        volumePages,
        new WatchedReads(Long.MAX_VALUE, Runnable::run),
        new KernelPageCache(store));
  }

  Volumes(StoreFolder store, int volumePages, WatchedReads reads, KernelPageCache cache)
      throws IOException {
    this.cache = cache;
    this.reads = reads;
    this.store = store;
    this.volumePages = volumePages;
    folder = store.root().resolve("vault");
    for (long reporter : StoreFolder.numbered(StoreFolder.names(folder), "")) {
      if (reporter <= Integer.MAX_VALUE) {
        logs.put((int) reporter, LogFolder.read(folder.resolve(Long.toString(reporter))));
      }
    }
  }

  /** Why what has been said of the pages here may be wrong, or null. */
  @Nullable String failure() {
    return failure;
  }

  /** Ends the {@link #failure} once each such volume can be opened, or is gone. */
  synchronized void retryUnreadable() {
    while (!unreadable.isEmpty()) {
      Volume volume = unreadable.first();
      Places found = scan(volume, pathOf(volume));
      if (found == null) {
        noteUnreadable(volume);
        return;
      }
      index(volume, found);
      unreadable.removeFirst();
    }
    failure = null;
  }

  Volume volumeOf(int reporter, long pageNumber) {
    return new Volume(reporter, Math.ceilDiv(pageNumber, volumePages));
  }

  long firstPageOf(Volume volume) {
    return lastPageOf(volume) - volumePages + 1;
  }

  long lastPageOf(Volume volume) {
    return volume.number * volumePages;
  }

  /** Whether each of its pages is here, or has been archived. */
  boolean isWhole(Volume volume) {
    return firstMissing(volume.reporter, firstPageOf(volume)) > lastPageOf(volume);
  }

  /** The first volume that by its name holds one of those pages. */
  synchronized Optional<Path> fullVolumeWith(int reporter, long first, long last) {
    long number = logOf(reporter).full.ceiling(volumeOf(reporter, first).number);
    var volume = new Volume(reporter, number);
    return number == 0 || Math.max(first, firstPageOf(volume)) > last
        ? Optional.empty()
        : Optional.of(pathOf(volume));
  }

  synchronized boolean isArchived(Volume volume) {
    return logOf(volume.reporter).archived.contains(volume.number);
  }

  synchronized long expiredThrough(int reporter) {
    LogFolder log = logs.get(reporter);
    return log == null ? 0 : log.expiredThrough;
  }

  /** The last of the expired pages and archived volumes that begin with that page, or 0. */
  synchronized long archivedThrough(int reporter, long from) {
    LogFolder log = logs.get(reporter);
    long expired = expiredThrough(reporter);
    if (from <= expired) {
      return Math.max(expired, archivedThrough(reporter, expired + 1));
    }
    long volume = volumeOf(reporter, from).number;
    return log == null || !log.archived.contains(volume)
        ? 0
        : (log.archived.firstMissing(volume) - 1) * volumePages;
  }

  synchronized byte @Nullable [] get(int reporter, long number) {
    Volume volume = volumeOf(reporter, number);
    Places places = placesIn(volume);
    long place = places.get(number);
    if (place < 0) {
      return null;
    }
    byte[] page;
    try {
      page = readPage(pathOf(volume), place * StoredRecord.ALIGNMENT, reporter, number);
    } catch (NoSuchFileException _) {
      index(volume, new Places());
      return null;
    } catch (IOException e) {
      LOG.warn("cannot read {} just now: {}", pathOf(volume), e.getMessage());
      noteUnreadable(volume);
      return null;
    }
    if (page == null) {
      places.remove(number);
      index(volume, places);
    }
    return page;
  }

  synchronized long highest(int reporter) {
    LogFolder log = logs.get(reporter);
    for (long last = Long.MAX_VALUE; log != null && (last = log.present.floor(last)) != 0; last--) {
      long highest = placesIn(new Volume(reporter, last)).highest();
      if (highest != 0) {
        return highest;
      }
    }
    return 0;
  }

  synchronized long ceiling(int reporter, long from) {
    LogFolder log = logs.get(reporter);
    long next = volumeOf(reporter, from).number;
    for (; log != null && (next = log.present.ceiling(next)) != 0; next++) {
      long found = placesIn(new Volume(reporter, next)).ceiling(from);
      if (found != 0) {
        return found;
      }
    }
    return 0;
  }

  synchronized long firstMissing(int reporter, long from) {
    LogFolder log = logs.get(reporter);
    for (long number = Math.max(from, expiredThrough(reporter) + 1); log != null; ) {
      long unsettled = log.firstUnsettled(volumeOf(reporter, number).number);
      number = Math.max(number, (unsettled - 1) * volumePages + 1);
      number = placesIn(new Volume(reporter, unsettled)).firstMissing(number);
      if (number <= unsettled * volumePages) {
        return number;
      }
    }
    return from;
  }

  /** The volume after this one in the order of reporters and numbers, or null. */
  synchronized @Nullable Volume after(Volume volume) {
    for (int log : reporters()) {
      long from = log == volume.reporter ? volume.number + 1 : 1;
      long next = log < volume.reporter ? 0 : logOf(log).present.ceiling(from);
      if (next != 0) {
        return new Volume(log, next);
      }
    }
    return null;
  }

  /** Somewhere in the order of {@link #after}. */
  synchronized Volume anyVolume(RandomGenerator random) {
    if (logs.isEmpty()) {
      return new Volume(0, 0);
    }
    int log = reporters()[random.nextInt(logs.size())];
    return new Volume(log, random.nextLong(logOf(log).present.floor(Long.MAX_VALUE) + 1));
  }

  private int[] reporters() {
    return logs.keySet().intStream().sorted().toArray();
  }

  /** Adds pages to one volume, durably. */
  void add(Volume volume, List<StoredRecord> pages) throws IOException {
    LogFolder log = logOf(volume.reporter);
    // That a file is there does not say that its name is durable.
    boolean isNamed = log.lastNamed == volume.number && Files.exists(pathOf(volume));
    if (!isNamed) {
      store.makeFolder(folder);
      store.makeFolder(log.path);
    }
    List<StoredRecord> records = SharedRunKeys.share(pages);
    long offset;
    try (RecordFile file = openToAdd(volume)) {
      offset = file.end();
      try {
        file.write(records, offset);
        file.sync();
        if (!isNamed) {
          store.drive().syncFolder(log.path);
          log.lastNamed = volume.number;
        }
      } catch (IOException e) {
        log.lastNamed = 0;
        file.cutBack(offset);
        unindex(volume);
        throw e;
      }
    }
    added(volume, records, offset);
  }

  /** In an archive the name is no mere hint: only it shows that a short volume is damaged. */
  void syncName(Volume volume) throws IOException {
    if (isWhole(volume) && !logOf(volume.reporter).full.contains(volume.number)) {
      throw new IOException(pathOf(volume) + " cannot be renamed");
    }
    store.drive().syncFolder(logOf(volume.reporter).path);
  }

  /** Reads a volume through, so that what has rotted counts as missing. Returns its size. */
  long scrub(Volume volume) {
    Path path = pathOf(volume);
    cache.evict(path);
    Places found = scan(volume, path);
    synchronized (this) {
      if (found == null) {
        noteUnreadable(volume);
      } else if (path.equals(pathOf(volume))) {
        // Otherwise a reader has found damage meanwhile and renamed the file, and knows better.
        index(volume, found);
      }
    }
    return path.toFile().length();
  }

  /** Deletes a volume whose pages are in an archive, and stops counting them as missing. */
  void retire(Volume volume) throws IOException {
    LogFolder log = logOf(volume.reporter);
    log.markArchived(volume.number, store.drive());
    synchronized (this) {
      log.archived.add(volume.number, volume.number);
    }
    delete(volume);
  }

  /**
   * Stops counting the pages up to that one as missing, durably. Call it before any of them goes.
   */
  void markExpired(int reporter, long page) throws IOException {
    LogFolder log = logOf(reporter);
    long through = Math.max(page, expiredThrough(reporter));
    log.markExpired(through, store.drive());
    synchronized (this) {
      log.expiredThrough = through;
    }
  }

  /** Gives every record of a volume, those that later ones have replaced too. */
  void visit(Volume volume, RecordFile.Visitor visitor) throws IOException {
    try (RecordFile file = store.open(pathOf(volume), READ)) {
      file.scan(visitor);
    }
  }

  /** Overwrites records with zeros, so that no page which stays moves. The ends are by starts. */
  void erase(Volume volume, Map<Long, Long> ends) throws IOException {
    synchronized (this) {
      logOf(volume.reporter).lastErased = volume.number;
    }
    try (RecordFile file = store.open(pathOf(volume), WRITE)) {
      for (var run : ends.entrySet()) {
        file.erase(run.getKey(), run.getValue());
      }
      file.sync();
    } finally {
      scrub(volume);
    }
  }

  void delete(Volume volume) throws IOException {
    LogFolder log = logOf(volume.reporter);
    Path path;
    synchronized (this) {
      path = pathOf(volume);
      log.present.remove(volume.number);
      log.full.remove(volume.number);
      indexed.remove(volume);
    }
    Files.deleteIfExists(path);
  }

  /** Deletes the files of that log's earlier volumes, in which no page could be read. */
  void deleteBefore(Volume volume) throws IOException {
    for (long number : logOf(volume.reporter).onDisk().headSet(volume.number)) {
      delete(new Volume(volume.reporter, number));
    }
  }

  synchronized Path pathOf(Volume volume) {
    return logOf(volume.reporter).pathOf(volume.number);
  }

  private synchronized LogFolder logOf(int reporter) {
    return logs.computeIfAbsent(
        reporter, _ -> new LogFolder(folder.resolve(Integer.toString(reporter))));
  }

  private synchronized RecordFile openToAdd(Volume volume) throws IOException {
    Path path = pathOf(volume);
    return reads.run(_ -> store.open(path, CREATE, WRITE));
  }

  private synchronized boolean isPresent(Volume volume) {
    LogFolder log = logs.get(volume.reporter);
    return log != null && log.present.contains(volume.number);
  }

  private synchronized void unindex(Volume volume) {
    indexed.remove(volume);
  }

  private synchronized void added(Volume volume, List<StoredRecord> records, long start) {
    Places places = isPresent(volume) ? indexed.getAndMoveToLast(volume) : new Places();
    if (places == null) {
      // Reading the volume finds the new pages along with the rest.
      placesIn(volume);
      return;
    }
    long offset = start;
    for (StoredRecord item : records) {
      if (item.label().isPage()) {
        places.put(item.label().number(), (int) (offset / StoredRecord.ALIGNMENT));
      }
      offset += item.size();
    }
    index(volume, places);
  }

  private Places placesIn(Volume volume) {
    Places places = indexed.getAndMoveToLast(volume);
    if (places != null) {
      return places;
    }
    if (!isPresent(volume)) {
      return new Places();
    }
    places = scan(volume, pathOf(volume));
    if (places == null) {
      noteUnreadable(volume);
      return new Places();
    }
    index(volume, places);
    return places;
  }

  private void noteUnreadable(Volume volume) {
    String advice = "Mend that, or move it away to have it repaired";
    unreadable.add(volume);
    failure = pathOf(volume) + " cannot be opened or read, and the log says why. " + advice;
  }

  private byte @Nullable [] readPage(Path path, long offset, int reporter, long number)
      throws IOException {
    byte[] content = read(path, offset, RecordLabel.page(reporter, number));
    int distance = content == null ? 0 : SharedRunKeys.distanceToKey(reporter, content);
    if (content == null || distance == 0) {
      return content;
    }
    byte[] key = read(path, offset - distance, SharedRunKeys.KEY);
    return key == null ? null : SharedRunKeys.withKey(content, key);
  }

  private byte @Nullable [] read(Path path, long offset, RecordLabel label) throws IOException {
    Optional<byte[]> found =
        reads.run(
            () -> cache.read(path, offset, label),
            _ -> {
              try (RecordFile file = store.open(path, READ)) {
                return Optional.ofNullable(file.read(offset, label));
              }
            });
    return found.orElse(null);
  }

  /**
   * Null if none of the file can be read just now, which says nothing about what it holds. Pages in
   * single bad sectors count as missing, so that repair adds them again. The file is never cut.
   */
  private @Nullable Places scan(Volume volume, Path path) {
    var places = new Places();
    try {
      return reads.run(progress -> {
        try (RecordFile file = store.open(path, READ)) {
          file.scan(
              SharedRunKeys.wholePages((item, offset) -> {
                progress.run();
                if (volumeOf(item.label().reporter(), item.label().number()).equals(volume)) {
                  places.put(item.label().number(), (int) (offset / StoredRecord.ALIGNMENT));
                }
              }));
        }
        return places;
      });
    } catch (NoSuchFileException _) {
      LOG.warn("{} is gone; its pages count as missing", path);
    } catch (RecordFile.UnreadableException e) {
      LOG.warn("{}", e.getMessage());
      return places.size() == 0 ? null : places;
    } catch (IOException e) {
      LOG.warn("cannot read {} just now: {}", path, e.getMessage());
      return null;
    }
    return places;
  }

  /** Takes {@code places} as the truth about a volume, and makes its name agree. */
  private void index(Volume volume, Places places) {
    indexed.putAndMoveToLast(volume, places);
    if (indexed.size() > MAX_INDEXED) {
      indexed.pollFirstEntry();
    }
    LogFolder log = logOf(volume.reporter);
    int count = places.size();
    if (count == 0) {
      log.present.remove(volume.number);
    } else {
      log.present.add(volume.number, volume.number);
    }
    if (!isReadOnly) {
      log.setFull(volume.number, count == volumePages, store.drive(), reads);
    }
  }
}
