package repmesh.core.testing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Disk;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.Shelf;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Spool;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;

/** A folder in memory, behind every storage port. A power cut loses what was not synced. */
public final class MemoryFolder implements Disk, Shelf, SegmentLog {
  /** What a folder holds. */
  public record Content(
      Map<String, byte[]> values,
      NavigableMap<Place, byte[]> pages,
      NavigableMap<Place, byte[]> records,
      List<Spooled> spooled) {
    public static Content empty() {
      return new Content(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    }

    Content copy() {
      return new Content(
          new TreeMap<>(values),
          new TreeMap<>(pages),
          new TreeMap<>(records),
          new ArrayList<>(spooled));
    }
  }

  /** A record of the spool. */
  public record Spooled(long segment, Place place, byte[] record) {}

  /** A page in a log, or a record in a segment. */
  public record Place(long group, long number) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return group != other.group
          ? Long.compare(group, other.group)
          : Long.compare(number, other.number);
    }
  }

  private final Consumer<Runnable> afterSync;
  private final Deque<Consumer<Content>> unsynced = new ArrayDeque<>();
  private final MemoryRunFiles runs = new MemoryRunFiles();
  private Content visible = Content.empty();
  private Content durable = Content.empty();
  private final Map<Integer, Long> archivedThrough = new TreeMap<>();
  private long writes;
  private long pageReads;
  private @Nullable String failure;
  private boolean isUnreadable;
  private boolean isSlow;
  private boolean isReplayHung;
  private boolean isSpoolFull;
  private boolean areSyncsHung;
  private @Nullable MemorySpool spool;
  private Runnable onReplay = () -> {};
  private Runnable beforeWrite = () -> {};

  public MemoryFolder(Consumer<Runnable> afterSync) {
    this.afterSync = afterSync;
  }

  /** What would outlive a power cut now. */
  public Content backup() {
    return durable.copy();
  }

  public void restore(Content backup) {
    runs.files().clear();
    unsynced.clear();
    durable = backup.copy();
    visible = backup.copy();
    if (spool != null) {
      spool.keepOnly(visible.spooled);
    }
  }

  /** Moves a log's first pages off this disk, as an operator does. */
  public void archive(int reporter, long through) {
    archivedThrough.put(reporter, through);
    write(content ->
        content.pages.subMap(new Place(reporter, 0), new Place(reporter, through + 1)).clear());
    flush();
  }

  @Override
  public void expire(long beforeMillis, Map<Integer, Long> lastPages) {
    lastPages.forEach((log, last) -> {
      long through = 0;
      for (long next; (next = ceiling(log, through + 1)) != 0 && next <= last; through = next) {
        StoredPage stored = new PageStore(this).get(log, next);
        if (stored == null || stored.page().stampMillis() >= beforeMillis) {
          break;
        }
      }
      if (through > 0) {
        archive(log, Math.max(through, archivedThrough.getOrDefault(log, 0L)));
      }
    });
  }

  /** From now on it shows no page, as a disk whose files cannot be opened. */
  public void makeUnreadable() {
    isUnreadable = true;
  }

  public long pageReads() {
    return pageReads;
  }

  public void makeReadable() {
    isUnreadable = false;
  }

  @Override
  public boolean mayHidePages() {
    return isUnreadable;
  }

  public void makeSlow() {
    isSlow = true;
  }

  @Override
  public boolean isSlow() {
    return isSlow;
  }

  public void wipe() {
    archivedThrough.clear();
    restore(Content.empty());
  }

  public SideRecord sideRecord(String name) {
    return new SideRecord() {
      @Override
      public byte @Nullable [] load() {
        return MemoryFolder.this.load(name);
      }

      @Override
      public void save(byte[] value, Runnable whenDurable) {
        MemoryFolder.this.save(name, value);
        sync(whenDurable);
      }

      @Override
      public @Nullable String failure() {
        return null;
      }
    };
  }

  @Override
  public Shelf vault() {
    return this;
  }

  @Override
  public MemoryRunFiles runs() {
    return runs;
  }

  @Override
  public Spool spool() {
    spool = new MemorySpool(this, visible.spooled, () -> onReplay.run());
    return spool;
  }

  /** Changes the records of the spool, while the node is down. */
  public void editSpool(Consumer<List<Spooled>> edit) {
    flush();
    edit.accept(durable.spooled);
    visible = durable.copy();
  }

  /** From now on the read of earlier runs' records never returns. */
  public void hangReplay() {
    isReplayHung = true;
  }

  public void setSpoolFull(boolean isFull) {
    isSpoolFull = isFull;
  }

  boolean isSpoolFull() {
    return isSpoolFull;
  }

  /** A sync that begins meanwhile never ends. */
  public void setSyncsHung(boolean areHung) {
    areSyncsHung = areHung;
  }

  boolean isReplayHung() {
    return isReplayHung;
  }

  void onEachReplayedPage(Runnable task) {
    onReplay = task;
  }

  @Override
  public void save(String name, byte[] value) {
    write(content -> content.values.put(name, value));
  }

  @Override
  public byte @Nullable [] load(String name) {
    return visible.values.get(name);
  }

  @Override
  public void syncWithin(long millis, Runnable done) {
    if (areSyncsHung) {
      return;
    }
    long covered = writes;
    afterSync.accept(() -> {
      flushUpTo(covered);
      done.run();
    });
  }

  @Override
  public @Nullable String failure() {
    return failure;
  }

  /** It only says so, and goes on working. */
  public void report(@Nullable String failure) {
    this.failure = failure;
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    write(content -> content.pages.put(new Place(reporter, number), page));
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    pageReads++;
    return isUnreadable ? null : visible.pages.get(new Place(reporter, number));
  }

  @Override
  public long highest(int reporter) {
    return numberIn(reporter, visible.pages.floorKey(new Place(reporter, Long.MAX_VALUE)));
  }

  @Override
  public long ceiling(int reporter, long from) {
    return numberIn(reporter, visible.pages.ceilingKey(new Place(reporter, from)));
  }

  @Override
  public long firstMissing(int reporter, long from) {
    long number = Math.max(from, archivedThrough.getOrDefault(reporter, 0L) + 1);
    while (!isUnreadable && visible.pages.containsKey(new Place(reporter, number))) {
      number++;
    }
    return number;
  }

  @Override
  public void append(long segment, byte[] record) {
    var place = new Place(segment, writes);
    write(content -> content.records.put(place, record));
  }

  @Override
  public void replay(Consumer<byte[]> visitor) {
    List.copyOf(visible.records.values()).forEach(visitor);
  }

  @Override
  public void dropBefore(long segment) {
    write(content -> content.records.headMap(new Place(segment, 0)).clear());
  }

  /** The kernel writes out what a killed process has left. */
  public void flush() {
    flushUpTo(writes);
  }

  private void flushUpTo(long covered) {
    while (writes - unsynced.size() < covered) {
      unsynced.remove().accept(durable);
    }
  }

  public void beforeEachWrite(Runnable task) {
    beforeWrite = task;
  }

  void write(Consumer<Content> change) {
    beforeWrite.run();
    change.accept(visible);
    unsynced.add(change);
    writes++;
  }

  private static long numberIn(int reporter, @Nullable Place place) {
    return place != null && place.group == reporter ? place.number : 0;
  }
}
