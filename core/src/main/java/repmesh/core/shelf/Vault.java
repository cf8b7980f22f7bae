package repmesh.core.shelf;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Disk;
import repmesh.core.host.Shelf;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.SetBack;

/** The whole, sealed pages that this node keeps for good. */
public final class Vault {
  public static final int MAX_RUN_PAGES = 256;
  private static final int MAX_RUN_BYTES = 256 << 10;

  private final Shelf shelf;
  private final @Nullable Disk disk;
  private final Int2LongMap archivedElsewhere = new Int2LongOpenHashMap();
  private final Int2LongMap saidArchived = new Int2LongOpenHashMap();
  private final Int2LongMap onceArchived = new Int2LongOpenHashMap();
  private final Int2LongMap firstMissingAtStart = new Int2LongOpenHashMap();
  private final Int2LongMap checkedUpTo = new Int2LongOpenHashMap();
  private final Int2LongMap doubtedFrom = new Int2LongOpenHashMap();

  /** By log. The next page is most often compared with this one, which then need not be read. */
  private final Int2ObjectMap<SealedHeader> lastPut = new Int2ObjectOpenHashMap<>();

  private IntFunction<SetBack> setBacks = _ -> SetBack.NONE;
  private long bytesRead;

  public Vault(Disk disk) {
    this.shelf = disk.vault();
    this.disk = disk;
  }

  public Vault(Shelf shelf) {
    this.shelf = shelf;
    this.disk = null;
  }

  /**
   * Stamps are in order only without the pages that are passed over, so searches must know those.
   */
  public void heed(IntFunction<SetBack> setBacks) {
    this.setBacks = setBacks;
  }

  public SetBack setBackOf(int reporter) {
    return setBacks.apply(reporter);
  }

  public void put(Page page) {
    int log = page.header().reporter();
    long number = page.header().number();
    firstMissingAtStart(log);
    // A page that was lost comes back on another's word, unless a checked one names it.
    long checked = checkedUpTo(log);
    if (number <= checked && (number == checked || has(log, number) || !has(log, number + 1))) {
      noteChecked(log, number - 1);
    }
    shelf.put(log, number, ByteWriter.encode(page::write));
    lastPut.put(log, page.sealed());
  }

  /**
   * Whether the page fills a gap, and contradicts neither of the pages around it. Only such a page
   * may be stored on another's word: every search here relies on the order that this keeps.
   */
  public boolean hasPlaceFor(Header page) {
    if (has(page.reporter(), page.number()) || isArchived(page.reporter(), page.number())) {
      return false;
    }
    SealedHeader after = after(page.reporter(), page.number());
    return fitsAfterEarlierPages(page)
        && (after == null || !ForkProof.conflict(page, after.header()))
        && (disk == null || !disk.mayHidePages());
  }

  public boolean fitsAfterEarlierPages(Header page) {
    SealedHeader before = before(page.reporter(), page.number());
    return before == null || !ForkProof.conflict(before.header(), page);
  }

  /** The nearest page held below that number. */
  public @Nullable SealedHeader before(int reporter, long number) {
    return nearest(reporter, () -> floor(reporter, number - 1));
  }

  /** The nearest page held above that number. */
  public @Nullable SealedHeader after(int reporter, long number) {
    return nearest(reporter, () -> ceiling(reporter, number + 1));
  }

  /** A page that turns out to be damaged is missing from then on, so the search is made again. */
  private @Nullable SealedHeader nearest(int reporter, LongSupplier search) {
    SealedHeader last = lastPut.get(reporter);
    for (long tried = 0, number;
        (number = search.getAsLong()) != 0 && number != tried;
        tried = number) {
      if (last != null && last.header().number() == number) {
        return last;
      }
      Page page = get(reporter, number);
      if (page != null) {
        return page.sealed();
      }
    }
    return null;
  }

  /** The highest number held up to {@code to}, or 0. Old volumes are slow, so it starts near. */
  private long floor(int reporter, long to) {
    if (to < 1 || has(reporter, to)) {
      return to;
    }
    long high = highest(reporter);
    if (high <= to) {
      return high;
    }
    long low = 0;
    high = to;
    for (long step = 1; low < high; step = Math.min(2 * step, to)) {
      long middle = Math.max(high - step, (low + high + 1) / 2);
      long held = ceiling(reporter, middle);
      if (held == 0 || held > high) {
        high = middle - 1;
      } else {
        low = held;
      }
    }
    return low;
  }

  /** Whether the page would take a file of its own, being far from all others of its log. */
  public boolean opensAVolume(Header page) {
    if (page.number() == 1 || has(page.reporter(), page.number() - 1)) {
      return false;
    }
    long first = (page.number() - 1) / Shelf.VOLUME_PAGES * Shelf.VOLUME_PAGES + 1;
    long held = ceiling(page.reporter(), first);
    return held == 0 || held >= first + Shelf.VOLUME_PAGES;
  }

  /** Whether every page between two that are held is here too. An archived one is not. */
  public boolean holdsAllBetween(int reporter, long first, long last) {
    // Pages leave by the volume, so one look into each will do.
    for (long number = first + 1; number < last; number += Shelf.VOLUME_PAGES) {
      if (!has(reporter, number)) {
        return false;
      }
    }
    return has(reporter, last - 1) && shelf.firstMissing(reporter, first) > last;
  }

  public boolean isArchived(int reporter, long number) {
    return number >= 1 && !has(reporter, number) && firstMissing(reporter, number) != number;
  }

  /** The pages up to this one are known to be those that the mesh has under their numbers. */
  public long checkedUpTo(int reporter) {
    return checkedUpTo.computeIfAbsent(reporter, (int log) -> load(checkedName(log)));
  }

  /** The same for pages from that one on. No hash leads across what others have archived. */
  public long checkedUpTo(int reporter, long from) {
    return from <= archivedElsewhere(reporter) ? 0 : checkedUpTo(reporter);
  }

  public void noteChecked(int reporter, long upTo) {
    checkedUpTo.put(reporter, upTo);
    if (disk != null) {
      disk.save(checkedName(reporter), ByteWriter.encode(out -> out.number(upTo)));
    }
  }

  /** False for a log that is new here, and on a disk from before there was such a note. */
  public boolean hasNotedChecked(int reporter) {
    return disk != null && disk.load(checkedName(reporter)) != null;
  }

  private static String checkedName(int reporter) {
    return "checked-" + reporter;
  }

  private long load(String name) {
    byte[] saved = disk == null ? null : disk.load(name);
    return saved == null ? 0 : ByteReader.decode(saved, ByteReader::number);
  }

  /** The pages from this one on may be of a forker's other branch. 0 ends the doubt. */
  public void doubtFrom(int reporter, long number) {
    doubtedFrom.put(reporter, number);
  }

  /** 0 if no page is in doubt. */
  public long doubtedFrom(int reporter) {
    return doubtedFrom.get(reporter);
  }

  /** Every page up to this one is held or surely archived, and none of them is in doubt. */
  public long wholeUpTo(int reporter) {
    return beforeDoubt(reporter, firstMissing(reporter, 1) - 1);
  }

  /** The same, but for pages that are {@linkplain #noteSaidArchived said to be archived}. */
  public long gapFreeUpTo(int reporter) {
    return beforeDoubt(reporter, firstMissing(reporter, saidArchived(reporter) + 1) - 1);
  }

  /**
   * Others say so, too few for a proof. It changes only {@link #gapFreeUpTo}: those pages are still
   * missing, and no reader is told that they are archived.
   */
  public void noteSaidArchived(int reporter, long upTo) {
    if (disk != null && upTo > saidArchived(reporter) && upTo >= firstMissing(reporter, 1)) {
      saidArchived.put(reporter, upTo);
      disk.save(saidArchivedName(reporter), ByteWriter.encode(out -> out.number(upTo)));
    }
  }

  private long saidArchived(int reporter) {
    return saidArchived.computeIfAbsent(reporter, (int log) -> load(saidArchivedName(log)));
  }

  private static String saidArchivedName(int reporter) {
    return "said-archived-" + reporter;
  }

  /** How far this disk counts as a copy of the log. It vouches for nothing. */
  public long copyUpTo(int reporter) {
    long archived = Math.max(saidArchived(reporter), onceArchived(reporter));
    return beforeDoubt(reporter, firstMissing(reporter, archived + 1) - 1);
  }

  /** The witnesses of their time say so, who could all be liars now. Only for {@link #copyUpTo}. */
  public void noteOnceArchived(int reporter, long upTo) {
    if (disk != null && upTo > onceArchived(reporter)) {
      onceArchived.put(reporter, upTo);
      disk.save(onceArchivedName(reporter), ByteWriter.encode(out -> out.number(upTo)));
    }
  }

  public long onceArchived(int reporter) {
    return onceArchived.computeIfAbsent(reporter, (int log) -> load(onceArchivedName(log)));
  }

  private static String onceArchivedName(int reporter) {
    return "once-archived-" + reporter;
  }

  private long beforeDoubt(int reporter, long number) {
    return doubtedFrom(reporter) == 0 ? number : Math.min(number, doubtedFrom(reporter) - 1);
  }

  public @Nullable Page get(int reporter, long number) {
    byte[] bytes = number < 1 ? null : shelf.get(reporter, number);
    bytesRead += bytes == null ? 0 : bytes.length;
    return bytes == null ? null : ByteReader.decode(bytes, Page::read);
  }

  /** {@link Hash#NONE} if the page is not here. */
  public Hash hash(int reporter, long number) {
    Page page = get(reporter, number);
    return page == null ? Hash.NONE : page.header().hash();
  }

  long bytesRead() {
    return bytesRead;
  }

  public boolean has(int reporter, long number) {
    return shelf.ceiling(reporter, number) == number;
  }

  public long highest(int reporter) {
    return shelf.highest(reporter);
  }

  /** The lowest number held from {@code from} on, or 0. */
  public long ceiling(int reporter, long from) {
    return shelf.ceiling(reporter, from);
  }

  /** The lowest number held. What an old backup has of pages since archived does not count. */
  public long lowest(int reporter) {
    long archived = archivedElsewhere(reporter);
    return Math.max(archived + 1, ceiling(reporter, archived + 1));
  }

  /** Every page before this one was here when the node started. */
  public long firstMissingAtStart(int reporter) {
    return firstMissingAtStart.computeIfAbsent(reporter, (int log) -> firstMissing(log, 1));
  }

  public long firstMissing(int reporter, long from) {
    return shelf.firstMissing(reporter, Math.max(from, archivedElsewhere(reporter) + 1));
  }

  /** The log's witnesses have archived it up to that page, so from now on it counts so here too. */
  public void noteArchived(int reporter, long upTo) {
    if (disk != null && upTo >= firstMissing(reporter, 1)) {
      archivedElsewhere.put(reporter, upTo);
      disk.save(archivedName(reporter), ByteWriter.encode(out -> out.number(upTo)));
    }
  }

  private long archivedElsewhere(int reporter) {
    return archivedElsewhere.computeIfAbsent(reporter, (int log) -> load(archivedName(log)));
  }

  private static String archivedName(int reporter) {
    return "archived-" + reporter;
  }

  /**
   * The number before that of the first page held which is stamped after {@code millis}, or else
   * the highest. It starts from the end of the log, since old volumes are slow to open.
   */
  public long lastStampedBy(int reporter, long millis) {
    return lastStampedBy(reporter, millis, setBackOf(reporter));
  }

  /** The same, among the pages that are not passed over by that set-back. */
  public long lastStampedBy(int reporter, long millis, SetBack setBack) {
    LongUnaryOperator held =
        from -> {
          long number = ceiling(reporter, from);
          return setBack.passesOver(number) ? ceiling(reporter, setBack.first()) : number;
        };
    LongPredicate isLater =
        number -> {
          Page page = get(reporter, number);
          return page != null && page.header().stampMillis() > millis;
        };
    long highest = highest(reporter);
    long low = highest;
    for (long step = 1; low > 1 && isLater.test(held.applyAsLong(low)); step *= 2) {
      low = Math.max(1, low - step);
    }
    long later = Bisection.first(Math.max(1, low), highest, held, isLater);
    long last = later == 0 ? highest : later - 1;
    return setBack.passesOver(last) ? setBack.kept() : last;
  }

  /** Some of the pages held among the {@code limit} numbers that start at {@code from}. */
  public List<Page> pagesFrom(int reporter, long from, int limit) {
    var run = new ArrayList<Page>();
    int bytes = 0;
    long number = ceiling(reporter, Math.max(1, from));
    for (;
        number != 0 && number < from + limit && !isFull(run.size(), bytes);
        number = ceiling(reporter, number + 1)) {
      Page page = get(reporter, number);
      if (page != null) {
        run.add(page);
        bytes += page.weight();
      }
    }
    return run;
  }

  /** The first pages of those that hold {@code limit} entries from {@code fromSeq}, with no gap. */
  public List<Page> pagesWithEntries(int reporter, long fromSeq, int limit) {
    return byEntries(reporter, fromSeq, limit, false);
  }

  /** The same, but for an entry that is not held it gives the next page that is, and goes on. */
  public List<Page> pagesFromEntry(int reporter, long fromSeq, int limit) {
    return byEntries(reporter, fromSeq, limit, true);
  }

  private List<Page> byEntries(int reporter, long fromSeq, int limit, boolean passesGaps) {
    var run = new ArrayList<Page>();
    int bytes = 0;
    long after = 0;
    // The first run is one chain. It is searched first, so that nothing beyond can lead past it.
    long chainEnd =
        beforeDoubt(reporter, firstMissing(reporter, Math.max(1, ceiling(reporter, 1))) - 1);
    for (long seq = fromSeq; seq < fromSeq + limit && !isFull(run.size(), bytes); ) {
      Page page = firstBeyond(reporter, seq, after + 1, chainEnd);
      if (page == null) {
        page = firstBeyond(reporter, seq, Math.max(after, chainEnd) + 1, highest(reporter));
      }
      if (page == null || (!passesGaps && page.header().firstSeq() > seq)) {
        break;
      }
      run.add(page);
      bytes += page.weight();
      after = page.header().number();
      seq = page.header().nextSeq();
    }
    return run;
  }

  /** The first page between two numbers by whose end the log has that entry. */
  private @Nullable Page firstBeyond(int reporter, long seq, long low, long high) {
    return get(
        reporter,
        Bisection.first(
            low,
            high,
            from -> ceiling(reporter, from),
            held -> {
              Page page = get(reporter, held);
              return page != null && page.header().nextSeq() > seq;
            }));
  }

  /** Whether an answer has no room for more than these pages. */
  public static boolean isFull(List<Page> run) {
    return isFull(run.size(), run.stream().mapToInt(Page::weight).sum());
  }

  /** The same, for so many pages of that weight. */
  public static boolean isFull(int pages, long bytes) {
    return pages >= MAX_RUN_PAGES || bytes >= MAX_RUN_BYTES;
  }
}
