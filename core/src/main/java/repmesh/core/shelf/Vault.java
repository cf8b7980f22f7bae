package repmesh.core.shelf;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Disk;
import repmesh.core.host.Shelf;
import repmesh.core.log.Page;

/** The whole, sealed pages that this node keeps for good. */
public final class Vault {
  public static final int MAX_RUN_PAGES = 256;
  private static final int MAX_RUN_BYTES = 256 << 10;

  private final Shelf shelf;
  private final Int2LongMap firstMissingAtStart = new Int2LongOpenHashMap();
  private long bytesRead;

  public Vault(Disk disk) {
    this(disk.vault());
  }

  public Vault(Shelf shelf) {
    this.shelf = shelf;
  }

  public void put(Page page) {
    firstMissingAtStart(page.header().reporter());
    shelf.put(page.header().reporter(), page.header().number(), ByteWriter.encode(page::write));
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

  /** Every page before this one was here when the node started. */
  public long firstMissingAtStart(int reporter) {
    return firstMissingAtStart.computeIfAbsent(reporter, (int log) -> firstMissing(log, 1));
  }

  public long firstMissing(int reporter, long from) {
    return shelf.firstMissing(reporter, from);
  }

  /**
   * The number before that of the first page held which is stamped after {@code millis}, or else
   * the highest. It starts from the end of the log, since old volumes are slow to open.
   */
  public long lastStampedBy(int reporter, long millis) {
    LongPredicate isLater =
        number -> {
          Page page = get(reporter, number);
          return page != null && page.header().stampMillis() > millis;
        };
    long highest = highest(reporter);
    long low = highest;
    for (long step = 1; low > 1 && isLater.test(ceiling(reporter, low)); step *= 2) {
      low = Math.max(1, low - step);
    }
    long later =
        Bisection.first(Math.max(1, low), highest, from -> ceiling(reporter, from), isLater);
    return later == 0 ? highest : later - 1;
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
    var run = new ArrayList<Page>();
    int bytes = 0;
    long after = 0;
    for (long seq = fromSeq; seq < fromSeq + limit && !isFull(run.size(), bytes); ) {
      Page page = withEntry(reporter, seq, after);
      if (page == null) {
        break;
      }
      run.add(page);
      bytes += page.weight();
      after = page.header().number();
      seq = page.header().nextSeq();
    }
    return run;
  }

  private @Nullable Page withEntry(int reporter, long seq, long afterNumber) {
    long number =
        Bisection.first(
            afterNumber + 1,
            highest(reporter),
            from -> ceiling(reporter, from),
            held -> {
              Page page = get(reporter, held);
              return page != null && page.header().nextSeq() > seq;
            });
    Page page = get(reporter, number);
    return page != null && page.header().firstSeq() <= seq ? page : null;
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
