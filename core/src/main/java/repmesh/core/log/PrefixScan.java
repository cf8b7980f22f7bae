package repmesh.core.log;

import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * Reads, oldest first, the pages of one log and one stretch of time that may name some prefixes.
 */
public final class PrefixScan {
  /** What finding and opening a record is worth, however small it is. */
  static final int RECORD_BYTES = 512;

  private final PageIndex index;
  private final PageStore pages;
  private final int log;

  /** Null for every page. */
  private final @Nullable Collection<Prefix> prefixes;

  private final long sinceMillis;
  private final long untilMillis;

  private long nextPage;

  /** Its time begins at this page or before. */
  private long startsBy;

  /** The first page of the segment that {@link #candidates} is of. */
  private long segmentPage;

  private BitSet candidates = new BitSet();
  private long readBytes;
  private boolean hasGap;
  private boolean isDone;

  PrefixScan(
      PageIndex index,
      PageStore pages,
      int log,
      @Nullable Collection<Prefix> prefixes,
      long sinceMillis,
      long untilMillis,
      long fromPage) {
    this.index = index;
    this.pages = pages;
    this.log = log;
    this.prefixes = prefixes;
    this.sinceMillis = sinceMillis;
    this.untilMillis = untilMillis;
    nextPage = Math.max(1, fromPage);
    startsBy = fromPage > 0 ? fromPage : PageHeader.LIMIT;
  }

  /**
   * Halves the pages among which its time may begin, and tells whether there was more than one.
   * Stamps rise along a log.
   */
  public boolean seek() {
    if (startsBy == PageHeader.LIMIT) {
      startsBy = pages.shelf().highest(log) + 1;
    }
    if (nextPage >= startsBy) {
      return false;
    }
    long middle = (nextPage + startsBy) / 2;
    Page page = readFrom(middle);
    if (page != null && page.stampMillis() < sinceMillis) {
      nextPage = page.number() + 1;
    } else {
      startsBy = middle;
    }
    return true;
  }

  public boolean isDone() {
    return isDone;
  }

  /** Where to go on. Once it is done: the first page that is too new, or the one after the last. */
  public long nextPage() {
    return nextPage;
  }

  /** Whether this disk lacks pages of that time before {@link #nextPage}. */
  public boolean hasGap() {
    return hasGap;
  }

  /** The work so far. */
  public long readBytes() {
    return readBytes;
  }

  /** Reads a page, or a segment's index. A page that it returns need not name any of them. */
  public @Nullable Page step() {
    if (seek()) {
      return null;
    }
    long held = ceiling(nextPage);
    if (held == 0) {
      isDone = true;
      return null;
    }
    int offset = (int) ((held - 1) % PageIndex.SEGMENT_PAGES);
    if (held - offset != segmentPage) {
      segmentPage = held - offset;
      if (prefixes == null) {
        candidates.set(0, PageIndex.SEGMENT_PAGES);
      } else {
        candidates = index.candidates(log, held, prefixes, bytes -> readBytes += bytes);
      }
      // Only a page tells the time.
      candidates.set(PageIndex.SEGMENT_PAGES - 1);
      return null;
    }
    long expected = held == nextPage ? segmentPage + candidates.nextSetBit(offset) : nextPage;
    Page page = readFrom(expected);
    hasGap |=
        page != null
            && page.number() != expected
            && page.header().previousStampMillis() >= sinceMillis;
    if (page == null || page.stampMillis() > untilMillis) {
      isDone = true;
      nextPage = page == null ? expected : page.number();
      return null;
    }
    nextPage = page.number() + 1;
    return page;
  }

  static int costOf(@Nullable StoredPage stored) {
    return RECORD_BYTES + (stored == null ? 0 : stored.page().content().length);
  }

  /** The first undamaged page here with that number or a higher one. */
  private @Nullable Page readFrom(long number) {
    for (long held = ceiling(number); held != 0; held = ceiling(held + 1)) {
      StoredPage stored = pages.get(log, held);
      readBytes += costOf(stored);
      if (stored != null) {
        return stored.page();
      }
    }
    return null;
  }

  private long ceiling(long number) {
    return number < PageHeader.LIMIT ? pages.shelf().ceiling(log, number) : 0;
  }
}
