package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.RunFiles;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.Shelf;
import repmesh.core.host.Spool;
import repmesh.core.log.Page;
import repmesh.core.log.PageIndex;
import repmesh.core.log.StoredPage;

/** A disk as a cache over a medium. Only a sync moves writes to the medium for certain. */
public final class SimulatedDisk implements Disk, SegmentLog {

  /** What one layer of the disk holds. */
  private record Layer(SimulatedShelf vault, NavigableMap<String, byte[]> values) {
    void copyFrom(Layer other) {
      vault.copyFrom(other.vault);
      values.clear();
      values.putAll(other.values);
    }
  }

  private enum Kind {
    VALUE,
    RECORD,
    OTHER
  }

  private record Write(Kind kind, Consumer<Layer> apply, Runnable whenDurable) {
    Write(Consumer<Layer> apply, Runnable whenDurable) {
      this(Kind.OTHER, apply, whenDurable);
    }
  }

  private record Waiter(long writes, Runnable done) {}

  private final World world;
  private final SimulatedMachine machine;
  private final RandomGenerator random;
  private final Layer cache = new Layer(new SimulatedShelf(this::putInVault), new TreeMap<>());
  private final Layer medium = blankLayer();
  private final Deque<Write> unsynced = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long writes;
  private long appended;
  private long lostMillis = -1;
  private int slowerMillis;
  private int leastSyncMillis;
  private boolean full;
  private @Nullable String failure;
  private final SimulatedRunFiles runs = new SimulatedRunFiles();
  private final SimulatedSpool spool =
      new SimulatedSpool(() -> full, synced -> write(new Write(_ -> {}, synced)));

  SimulatedDisk(World world, SimulatedMachine machine, RandomGenerator random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
  }

  @Override
  public Shelf vault() {
    return cache.vault;
  }

  @Override
  public RunFiles runs() {
    return runs;
  }

  @Override
  public Spool spool() {
    return spool;
  }

  @Override
  public void save(String name, byte[] value) {
    write(new Write(Kind.VALUE, layer -> layer.values.put(name, value), () -> {}));
  }

  @Override
  public byte @Nullable [] load(String name) {
    return cache.values.get(name);
  }

  @Override
  public void syncWithin(long millis, Runnable done) {
    syncAfter(millis == 0 ? 0 : random.nextInt((int) millis + 1), done);
  }

  @Override
  public @Nullable String failure() {
    return failure;
  }

  @Override
  public void append(long segment, byte[] record) {
    String name = recordName(segment, appended++);
    write(new Write(Kind.RECORD, layer -> layer.values.put(name, record), () -> {}));
  }

  @Override
  public void replay(Consumer<byte[]> visitor) {
    List.copyOf(recordsBefore(cache, Long.MAX_VALUE).values()).forEach(visitor);
  }

  @Override
  public void dropBefore(long segment) {
    write(new Write(layer -> recordsBefore(layer, segment).clear(), () -> {}));
  }

  /** Whether the page would outlive a power loss. */
  public boolean keeps(int reporter, long number) {
    return medium.vault.get(reporter, number) != null;
  }

  /** When it was last wiped, damaged or rolled back, or -1. */
  public long lostMillis() {
    return lostMillis;
  }

  /** Neither full nor slow. */
  public boolean isSound() {
    return !full && slowerMillis == 0 && leastSyncMillis == 0;
  }

  /** While it is full, writes stay in the cache and no sync completes. */
  public void setFull(boolean full) {
    this.full = full;
    if (!full) {
      failure = null;
      syncAfter(0, () -> {});
    }
  }

  public void setSlower(int millis) {
    slowerMillis = millis;
  }

  /** Every sync takes so much longer, and no write reaches the medium without one. */
  public void delayEverySync(int millis) {
    leastSyncMillis = millis;
  }

  /** Loses each page and each named value with the given odds. */
  public void damage(double odds) {
    lostMillis = world.nowMillis();
    medium.vault.lose(() -> random.nextDouble() < odds);
    spool.lose(() -> random.nextDouble() < odds);
    runs.lose(odds);
    medium.values.values().removeIf(_ -> random.nextDouble() < odds);
    cache.copyFrom(medium);
    unsynced.forEach(write -> write.apply.accept(cache));
  }

  /** Loses one page, while the node is down. */
  public void lose(int reporter, long number) {
    medium.vault.set(reporter, number, null);
    cache.vault.set(reporter, number, null);
    spool.lose(reporter, number);
  }

  /** Moves a log's pages up to that one off the disk, as far as it has them without a gap. */
  public void archive(int reporter, long upTo) {
    medium.vault.log(reporter).archive(upTo);
    cache.vault.log(reporter).archive(archivedUpTo(reporter));
  }

  @Override
  public void expire(long beforeMillis, Map<Integer, Long> lastPages) {
    lastPages.forEach((log, last) -> {
      long through = archivedUpTo(log);
      for (byte[] next;
          through < last
              && (next = medium.vault.get(log, through + 1)) != null
              && StoredPage.readHeld(new ByteReader(next)).page().stampMillis() < beforeMillis; ) {
        through++;
      }
      archive(log, through);
    });
  }

  public long archivedUpTo(int reporter) {
    return medium.vault.log(reporter).archivedUpTo();
  }

  /** Loses one named value, while the node is down. */
  public void lose(String name) {
    medium.values.remove(name);
    cache.values.remove(name);
  }

  /** Copies the disk, and returns what puts that copy back while the node is down. */
  public Runnable backUp() {
    Layer copy = blankLayer();
    copy.copyFrom(medium);
    Runnable restoreSpool = spool.backUp();
    return () -> {
      restoreSpool.run();
      runs.lose(1);
      lostMillis = world.nowMillis();
      unsynced.clear();
      medium.copyFrom(copy);
      cache.copyFrom(copy);
    };
  }

  /**
   * The same data folder under a new key. Both nodes are down. The new node has to refill its
   * spool, but for pages that are archived: nobody else may be able to serve those.
   */
  public void takeFrom(SimulatedDisk other) {
    appended = other.appended;
    medium.copyFrom(other.cache);
    cache.copyFrom(medium);
    spool.takeFrom(other.spool, this::archivedUpTo);
  }

  /** The process is gone, and with it any of the writes that no sync had covered. */
  void crash(boolean powerLost) {
    waiters.clear();
    failure = null;
    double odds = random.nextBoolean() || leastSyncMillis > 0 ? 1 : random.nextDouble();
    loseUnsynced(odds);
    if (powerLost) {
      flush(writes);
    }
    spool.crash(() -> random.nextDouble() < odds);
    runs.lose(powerLost ? odds / 4 : 0);
    cache.copyFrom(medium);
    unsynced.forEach(write -> write.apply.accept(cache));
  }

  /** A value that is left has all the records before it. */
  private void loseUnsynced(double odds) {
    boolean isValueLeft = false;
    for (Iterator<Write> newest = unsynced.descendingIterator(); newest.hasNext(); ) {
      Kind kind = newest.next().kind;
      if (random.nextDouble() < odds && !(kind == Kind.RECORD && isValueLeft)) {
        newest.remove();
      } else {
        isValueLeft |= kind == Kind.VALUE;
      }
    }
  }

  private void putInVault(int reporter, long number, byte[] page) {
    byte[] shared = world.intern(page);
    if (reporter >= PageIndex.FIRST_SHELF) {
      write(new Write(layer -> layer.vault.set(reporter, number, shared), () -> {}));
      return;
    }
    byte[] signed = signedPart(page);
    write(
        new Write(
            layer -> layer.vault.set(reporter, number, shared),
            () -> world.tell(watcher -> watcher.stored(machine, reporter, number, signed))));
  }

  private void write(Write write) {
    write.apply.accept(cache);
    unsynced.add(write);
    writes++;
    if (full) {
      failure = "the disk is full";
    }
  }

  private void syncAfter(int waitMillis, Runnable done) {
    long covered = writes;
    var waiter = new Waiter(covered, done);
    waiters.add(waiter);
    int tookMillis = 1 + random.nextInt(world.physics().syncMillis() + slowerMillis);
    machine.after(waitMillis + leastSyncMillis + tookMillis, () -> synced(covered));
  }

  private void synced(long covered) {
    if (failure != null) {
      return;
    }
    flush(covered);
    for (int due = waiters.size(); due > 0 && waiters.element().writes <= covered; due--) {
      waiters.remove().done.run();
    }
  }

  private void flush(long covered) {
    while (unsynced.size() > writes - covered) {
      Write write = unsynced.remove();
      write.apply.accept(medium);
      write.whenDurable.run();
    }
  }

  private static Layer blankLayer() {
    return new Layer(new SimulatedShelf((_, _, _) -> {}), new TreeMap<>());
  }

  /** A holder may lack the page's idempotency keys, so the judges are shown it without them. */
  private byte[] signedPart(byte[] stored) {
    Page page = StoredPage.readHeld(new ByteReader(stored)).page();
    machine.signedPages().gotOut(page);
    return ByteWriter.encode(page::write);
  }

  /** Records are named values, so that they meet the same faults. */
  private static String recordName(long segment, long order) {
    return "segment/" + HexFormat.of().toHexDigits(segment) + HexFormat.of().toHexDigits(order);
  }

  private static Map<String, byte[]> recordsBefore(Layer layer, long segment) {
    return layer.values.subMap(recordName(0, 0), recordName(segment, 0));
  }
}
