package repmesh.node.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;
import repmesh.node.store.Volumes.Volume;
import repmesh.node.store.WatchedReads.HungException;

/**
 * The pages in the journal, the spool and the volumes, as one shelf. A log's newest page stays
 * where it was spooled, and any other goes to the journal. A page joins its volume before it leaves
 * either, so looking there last never misses one that is on the move.
 */
final class Vault implements Shelf {
  /** The most that is held in memory while a journal file is emptied. */
  private static final int STEP_BYTES = 2 << 20;

  private final Journal journal;
  private final Volumes volumes;
  private final FileSpool spool;
  private final KeptRecords kept;
  private final SpooledPages spooled;
  private final ReadBudget budget = new ReadBudget(System.nanoTime());

  Vault(Journal journal, FileSpool spool, SpooledPages spooled, Volumes volumes)
      throws IOException {
    this.journal = journal;
    this.spool = spool;
    this.kept = spool.kept();
    this.spooled = spooled;
    this.volumes = volumes;
    spool.findKept();
    // The spool takes only a number that is new, so any other record of it is as late or later.
    for (int log : kept.logs()) {
      kept.remove(kept.of(log).stream().filter(this::isElsewhere).toList());
    }
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    if (!spool.keep(reporter, number, page, () -> number > highest(reporter))) {
      journal.put(new StoredRecord(RecordLabel.page(reporter, number), page));
      SpoolRecord replaced = kept.get(reporter, number);
      if (replaced != null) {
        kept.remove(List.of(replaced));
      }
    }
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    long fromNanos = System.nanoTime();
    try {
      byte[] page = getUnshelved(reporter, number);
      return page != null ? page : volumes.get(reporter, number);
    } catch (HungException | IOException _) {
      // The disk now says that it may hide pages.
      return null;
    } finally {
      budget.waited(fromNanos, System.nanoTime());
    }
  }

  /** The page if it has yet to join its volume, where it replaces any other. */
  byte @Nullable [] getUnshelved(int reporter, long number) throws IOException {
    byte[] page = journal.get(RecordLabel.page(reporter, number));
    return page != null ? page : spooled.get(reporter, number);
  }

  @Override
  public boolean isSlow() {
    return budget.isSpent(System.nanoTime());
  }

  @Override
  public long highest(int reporter) {
    return Math.max(
        Math.max(journal.highest(reporter), kept.highest(reporter)),
        unlessHung(() -> volumes.highest(reporter), 0));
  }

  @Override
  public long ceiling(int reporter, long from) {
    long start = Math.max(from, 1);
    long recent = lower(journal.ceiling(reporter, start), kept.ceiling(reporter, start));
    return recent == start
        ? start
        : lower(recent, unlessHung(() -> volumes.ceiling(reporter, start), 0));
  }

  @Override
  public long firstMissing(int reporter, long from) {
    for (long number = Math.max(from, 1); ; ) {
      long notInJournal = journal.firstMissing(reporter, number);
      long notInSpool = kept.firstMissing(reporter, notInJournal);
      number = unlessHung(() -> volumes.firstMissing(reporter, notInSpool), notInSpool);
      if (number == notInJournal) {
        return number;
      }
    }
  }

  /** A full volume that cannot be read is not missing and shows no page, yet is not archived. */
  @Override
  public long archivedThrough(int reporter, long from) {
    long last = volumes.archivedThrough(reporter, from);
    return last == 0 ? 0 : Math.min(last, Shelf.super.archivedThrough(reporter, from));
  }

  /** Makes all that still counts in a closed journal file durable elsewhere. */
  void empty(RecordFile file) throws IOException {
    var pages = new ArrayList<StoredRecord>();
    long bytes = 0;
    for (RecordLabel label : journal.labelsIn(file)) {
      if (!label.isPage()) {
        if (journal.carryOver(label, file) > STEP_BYTES) {
          journal.awaitDurable();
        }
        continue;
      }
      if (bytes > STEP_BYTES
          || (!pages.isEmpty() && !volumeOf(label).equals(volumeOf(pages.getFirst().label())))) {
        shelve(pages, file);
        bytes = 0;
      }
      byte[] page = journal.get(label);
      if (page != null) {
        pages.add(new StoredRecord(label, page));
        bytes += page.length;
      }
    }
    shelve(pages, file);
    journal.awaitDurable();
  }

  private void shelve(List<StoredRecord> pages, RecordFile from) throws IOException {
    if (!pages.isEmpty()) {
      volumes.add(volumeOf(pages.getFirst().label()), pages);
      pages.forEach(page -> journal.release(page.label(), from));
      pages.clear();
    }
  }

  private boolean isElsewhere(SpoolRecord record) {
    long number = record.number;
    return journal.firstMissing(record.reporter, number) > number
        || unlessHung(() -> volumes.firstMissing(record.reporter, number), number) > number;
  }

  /** Of two numbers, where 0 is none. */
  private static long lower(long one, long other) {
    return one == 0 || (other != 0 && other < one) ? other : one;
  }

  /** The disk then says that it may hide pages. */
  private long unlessHung(LongSupplier search, long ifNone) {
    long fromNanos = System.nanoTime();
    try {
      return search.getAsLong();
    } catch (HungException _) {
      return ifNone;
    } finally {
      // It may have opened a volume.
      budget.waited(fromNanos, System.nanoTime());
    }
  }

  private Volume volumeOf(RecordLabel label) {
    return volumes.volumeOf(label.reporter(), label.number());
  }
}
