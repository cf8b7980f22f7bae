package repmesh.node.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;
import repmesh.node.logbook.Logbook;
import repmesh.node.store.SpoolRecord.Kind;

/**
 * The pages that were heard, and those of them that the {@link Vault} keeps, until they are in its
 * volumes. Each commit of the {@link Journal} first syncs what waits here, and fails if that does.
 * A thread reads the earlier runs' files ahead of the core.
 */
final class FileSpool implements Spool, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSpool.class);
  private static final int MOST_WAITING_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 48 << 20;
  private static final int BATCH_BYTES = 256 << 10;

  /** The horizon can stand still for days. Beyond either of these old segments go, if they may. */
  private static final int MOST_SEGMENTS = 128;

  private static final long MOST_BYTES = 16L << 30;

  /** A page counts as just heard until so many others have been. */
  private static final int JUST_HEARD = 256;

  private static final class Batch {
    final Queue<byte[]> records = new ArrayDeque<>();
    int bytes;
  }

  private final SpoolFiles files;
  private final SpoolIndex index = new SpoolIndex();
  private final KeptRecords kept = new KeptRecords();
  private final SpoolShares shares = new SpoolShares();
  private final Runnable afterPut;

  /** Guards the files. It is not the core's lock, which must never wait for the disk. */
  private final Object writing = new Object();

  /** The vault's last pages stay in memory, for the same reason as {@link RecentItems}. */
  private final Queue<SpoolRecord> recent = new ArrayDeque<>();

  private final long mostRecentBytes;
  private long recentBytes;

  /** Records are handed over in batches, since a start passes over millions. */
  private final Queue<Batch> readAhead = new ConcurrentLinkedQueue<>();

  private Batch reading = new Batch();
  private Batch taking = new Batch();
  private final Semaphore roomAhead = new Semaphore(READ_AHEAD_BYTES);
  private volatile boolean isReading;

  private final List<SpoolRecord> waiting = new ArrayList<>();
  private long waitingBytes;
  private long warnedSegment = -1;
  private volatile long firstKept;
  private volatile long firstAwaited;
  private volatile long roomBytes = MOST_BYTES;
  private volatile boolean isFull;
  private volatile boolean isClosed;

  FileSpool(
      StoreFolder store,
      WatchedReads reads,
      KernelPageCache cache,
      long mostRecentBytes,
      Runnable afterPut) {
    this.mostRecentBytes = mostRecentBytes;
    this.files = new SpoolFiles(store, reads, cache);
    this.afterPut = afterPut;
  }

  void start() {
    isReading = true;
    Thread.ofPlatform().name("spool").daemon().start(this::readEarlierRuns);
  }

  @Override
  public boolean put(long segment, int reporter, long number, byte[] record) {
    if (!admit(new SpoolRecord(segment, reporter, number, Kind.HEARD, record), record.length)) {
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
    SpoolRecord record = index.find(reporter, number);
    if (record == null) {
      return null;
    }
    Optional<byte[]> content;
    try {
      content = files.read(record.segment, record.offset, record.label());
    } catch (WatchedReads.HungException _) {
      return null;
    } catch (IOException _) {
      content = Optional.empty();
    }
    if (content.isEmpty()) {
      index.remove(record);
    }
    return content.orElse(null);
  }

  @Override
  public byte @Nullable [] nextOfEarlierRuns() {
    if (taking.records.isEmpty() && !readAhead.isEmpty()) {
      taking = readAhead.remove();
      roomAhead.release(taking.bytes);
    }
    return taking.records.poll();
  }

  @Override
  public boolean hasMoreOfEarlierRuns() {
    return isReading || !readAhead.isEmpty() || !taking.records.isEmpty();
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

  SpoolFiles files() {
    return files;
  }

  KeptRecords kept() {
    return kept;
  }

  /** Finds the vault's pages that earlier runs left here. Throws if it cannot read them all. */
  void findKept() throws IOException {
    for (long segment : files.present()) {
      if (!files.isShelved(segment)) {
        files.scan(
            segment,
            (item, offset) -> {
              SpoolRecord record = SpoolRecord.found(segment, item.label(), offset);
              if (record != null && record.kind != Kind.HEARD) {
                kept.add(record);
              }
            });
      }
    }
  }

  /** Takes a page for the vault, if it has just been heard and is new there. */
  boolean keep(int reporter, long number, byte[] page, BooleanSupplier isNew) {
    SpoolRecord heard = justHeard(reporter, number);
    if (heard == null || !isNew.getAsBoolean()) {
      return false;
    }
    synchronized (this) {
      if (heard.canStandFor(page)) {
        heard.kind = Kind.BOTH;
        kept.add(heard);
        return true;
      }
      var record = new SpoolRecord(heard.segment, reporter, number, Kind.KEPT, page);
      waiting.add(record);
      waitingBytes += page.length;
      kept.add(record);
    }
    afterPut.run();
    return true;
  }

  /** Makes all that was put durable. What it cannot write waits for the next call. */
  void commit() throws IOException {
    synchronized (writing) {
      List<SpoolRecord> batch = takeWaiting();
      while (!batch.isEmpty()) {
        long segment = batch.getFirst().segment;
        write(segment, batch.stream().filter(it -> it.segment == segment).toList());
        batch.removeIf(it -> it.segment == segment);
      }
    }
  }

  /** The pages that those segments had then are all durable elsewhere. */
  void shelved(Map<Long, Long> segments) throws IOException {
    synchronized (writing) {
      kept.release(segments);
      for (long segment : files.present()) {
        if (!kept.needs(segment)) {
          files.noteShelved(segment);
        }
      }
    }
  }

  /** It takes no more than it leaves free, so it stops growing before the disk is full. */
  void makeRoom() throws IOException {
    synchronized (writing) {
      NavigableSet<Long> segments = files.present();
      long bytes = segments.stream().mapToLong(files::sizeOf).sum();
      roomBytes = Math.min(MOST_BYTES, (bytes + files.freeBytes()) / 2);
      for (long segment : List.copyOf(segments)) {
        boolean isShort = segments.size() > MOST_SEGMENTS || bytes > roomBytes;
        if ((segment < firstKept || (segment < firstAwaited && isShort)) && !kept.needs(segment)) {
          segments.remove(segment);
          bytes -= files.sizeOf(segment);
          index.drop(segment);
          files.delete(segment);
        }
      }
      index.dropBefore(firstKept);
      isFull = bytes > roomBytes;
    }
  }

  private synchronized boolean admit(SpoolRecord record, int bytes) {
    if (waitingBytes >= MOST_WAITING_BYTES
        || isFull
        || !shares.admits(
            record.segment, record.reporter, StoredRecord.HEADER_BYTES + bytes, roomBytes)) {
      if (record.segment > warnedSegment) {
        warnedSegment = record.segment;
        LOG.warn(
            "{} has no room for some pages, so this node does not vouch for them", files.folder());
      }
      return false;
    }
    waitingBytes += bytes;
    return waiting.add(record);
  }

  private synchronized @Nullable SpoolRecord justHeard(int reporter, long number) {
    int first = waitingBytes < MOST_WAITING_BYTES ? waiting.size() - JUST_HEARD : waiting.size();
    for (int i = waiting.size() - 1; i >= Math.max(0, first); i--) {
      if (waiting.get(i).reporter == reporter && waiting.get(i).number == number) {
        return waiting.get(i);
      }
    }
    return null;
  }

  private synchronized List<SpoolRecord> takeWaiting() {
    waiting.forEach(record -> record.isTaken = true);
    return new ArrayList<>(waiting);
  }

  private void write(long segment, List<SpoolRecord> records) throws IOException {
    List<StoredRecord> items =
        records.stream()
            .map(it -> new StoredRecord(it.label(), Objects.requireNonNull(it.content)))
            .toList();
    long[] offsets = files.append(segment, items);
    long bytes = 0;
    for (int i = 0; i < records.size(); i++) {
      SpoolRecord record = records.get(i);
      record.offset = offsets[i];
      if (record.kind == Kind.HEARD) {
        record.content = null;
      } else {
        keepInMemory(record);
      }
      if (record.kind != Kind.KEPT) {
        index.put(record);
      }
      bytes += items.get(i).content().length;
    }
    synchronized (this) {
      waiting.removeIf(it -> it.isTaken && it.segment == segment);
      waitingBytes -= bytes;
    }
  }

  private void keepInMemory(SpoolRecord record) {
    recent.add(record);
    recentBytes += record.bytesInMemory();
    while (recentBytes > mostRecentBytes) {
      recentBytes -= recent.element().bytesInMemory();
      recent.remove().content = null;
    }
  }

  private void readEarlierRuns() {
    try {
      for (long segment : files.present()) {
        if (segment >= firstKept && !isClosed) {
          readAhead(segment);
        }
      }
    } catch (IOException e) {
      warnUnread(files.folder(), e);
    } finally {
      isReading = false;
    }
  }

  private void readAhead(long segment) {
    try {
      files.scan(
          segment,
          (item, offset) -> {
            if (isClosed || segment < firstKept) {
              throw new InterruptedIOException();
            }
            SpoolRecord record = SpoolRecord.found(segment, item.label(), offset);
            if (record != null && record.kind != Kind.KEPT) {
              index.put(record);
              reading.records.add(item.content());
              reading.bytes = Math.min(READ_AHEAD_BYTES, reading.bytes + item.content().length);
              if (reading.bytes >= BATCH_BYTES) {
                handOver();
              }
            }
          });
    } catch (InterruptedIOException _) {
      // Nobody wants the rest.
    } catch (IOException e) {
      warnUnread(files.pathOf(segment), e);
    }
    handOver();
  }

  private void handOver() {
    if (!reading.records.isEmpty() && !isClosed) {
      roomAhead.acquireUninterruptibly(reading.bytes);
      readAhead.add(reading);
      reading = new Batch();
    }
  }

  private static void warnUnread(Path path, IOException cause) {
    LOG.warn("cannot read {} ({}), so its pages are fetched again", path, cause.getMessage());
  }
}
