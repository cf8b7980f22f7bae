package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.host.Disk;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.Shelf;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Timing;
import repmesh.core.log.PageIndex;
import repmesh.core.roster.Rules;

/** The disks of all simulated seats as one, in memory. */
final class SharedDisk implements Disk, Shelf, SegmentLog {
  private final Consumer<Runnable> afterSync;
  private final IntPredicate isKeptWhole;
  private final long pagesKept;

  /** By log, and by the number of the page less one. */
  private final List<List<byte @Nullable []>> logs;

  /** Of a log that is not kept whole, pages stay for as long as they are evidence. */
  SharedDisk(int seats, IntPredicate isKeptWhole, Consumer<Runnable> afterSync) {
    this.afterSync = afterSync;
    this.isKeptWhole = isKeptWhole;
    pagesKept =
        (Rules.DEFAULT.memoryMillis() + 2 * CertifiedDebts.MINUTE_MILLIS)
            / Timing.pageMillis(seats);
    logs = Stream.<List<byte @Nullable []>>generate(ArrayList::new).limit(seats).toList();
  }

  /** No seat's core starts twice, so a value that is saved is never read again. */
  SideRecord sideRecord(byte @Nullable [] atStart) {
    return new SideRecord() {
      @Override
      public byte @Nullable [] load() {
        return atStart;
      }

      @Override
      public void save(byte[] value, Runnable whenDurable) {
        afterSync.accept(whenDurable);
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
  public void save(String name, byte[] value) {}

  @Override
  public byte @Nullable [] load(String name) {
    return null;
  }

  @Override
  public void syncWithin(long millis, Runnable done) {
    afterSync.accept(done);
  }

  @Override
  public @Nullable String failure() {
    return null;
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    if (reporter >= PageIndex.FIRST_SHELF) {
      return;
    }
    List<byte @Nullable []> log = logs.get(reporter);
    while (log.size() < number) {
      log.add(null);
    }
    log.set((int) number - 1, page);
    if (number > pagesKept && !isKeptWhole.test(reporter)) {
      log.set((int) (number - pagesKept) - 1, null);
    }
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    return number < 1 || number > highest(reporter)
        ? null
        : logs.get(reporter).get((int) number - 1);
  }

  @Override
  public long highest(int reporter) {
    return reporter >= PageIndex.FIRST_SHELF ? 0 : logs.get(reporter).size();
  }

  @Override
  public long ceiling(int reporter, long from) {
    return LongStream.rangeClosed(from, highest(reporter))
        .filter(number -> get(reporter, number) != null)
        .findFirst()
        .orElse(0);
  }

  /** Pages are put in order, so there are no gaps. */
  @Override
  public long firstMissing(int reporter, long from) {
    return get(reporter, from) == null ? from : highest(reporter) + 1;
  }

  @Override
  public void append(long segment, byte[] record) {}

  @Override
  public void replay(Consumer<byte[]> visitor) {}

  @Override
  public void dropBefore(long segment) {}
}
