package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * What each tick and each offer ask of every log, packed so that it seldom misses the cache. It has
 * only seats, and of a guest says that nothing was heard.
 */
final class HeardIndex {
  /** Of each log, by the low bits of their numbers. */
  private static final int PAGES = 8;

  /** The number, and the hash. */
  private static final int WORDS_PER_PAGE = 5;

  /** A stamp of each log. */
  enum Stamp {
    /** Of its newest heartbeat. */
    NEWEST,
    /** The same, but for those that were heard ahead of their turn. */
    READ,
    /** Of the newest item that came unasked. */
    RELAYED,
    /** See {@link Gossip#heardUntilMillis}. */
    HEARD_UNTIL,
    /** Every page that is stamped so late is in the last run. */
    LAST_RUN_FROM,
    /** When the author last said that its log ends in that run. */
    LAST_RUN_UNTIL,
    /** Of its last page, or NEVER if that is of the old format. */
    LAST_PAGE,
    /** No stamp, but the number of that page. */
    LAST_NUMBER
  }

  private static final int STAMPS = Stamp.values().length;

  private long[] stamps = {};
  private long[] pages = {};

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads.
  private long loaded;

  long millis(int reporter, Stamp stamp) {
    int at = reporter * STAMPS + stamp.ordinal();
    return at < stamps.length ? stamps[at] : NEVER;
  }

  void set(int reporter, Stamp stamp, long millis) {
    if (!Reporter.isGuest(reporter)) {
      // Even to store the same array again costs the collector's barrier.
      if (stamps.length < (reporter + 1) * STAMPS) {
        stamps = LongArrays.grow(stamps, (reporter + 1) * STAMPS);
      }
      stamps[reporter * STAMPS + stamp.ordinal()] = millis;
    }
  }

  long loadAhead(int reporter) {
    return millis(reporter, Stamp.NEWEST) + millis(reporter, Stamp.LAST_NUMBER);
  }

  void add(Page page) {
    if (!Reporter.isGuest(page.reporter())) {
      int at = placeOf(page.reporter(), page.number());
      if (pages.length < at + WORDS_PER_PAGE) {
        pages = LongArrays.grow(pages, at + WORDS_PER_PAGE);
      }
      Hash hash = page.head().hash();
      pages[at] = page.number();
      pages[at + 1] = hash.a();
      pages[at + 2] = hash.b();
      pages[at + 3] = hash.c();
      pages[at + 4] = hash.d();
    }
  }

  /** For {@link #hasJustHeard}. */
  void loadAhead(List<ItemRef> refs) {
    long sum = 0;
    for (int i = 0; i < refs.size(); i++) {
      ItemRef ref = refs.get(i);
      int at = placeOf(ref.reporter(), ref.number()) + 2;
      sum += millis(ref.reporter(), Stamp.NEWEST) + (at < pages.length ? pages[at] : 0);
    }
    loaded = sum;
  }

  /** A short cut for nearly all that is offered: true only if the item would tell nothing new. */
  boolean hasJustHeard(ItemRef ref, Salt salt) {
    if (ref.stampMillis() > millis(ref.reporter(), Stamp.NEWEST)) {
      return false;
    }
    int at = placeOf(ref.reporter(), ref.number());
    return ref.sort() == ItemRef.Sort.HEARTBEAT
        || (at + WORDS_PER_PAGE <= pages.length
            && pages[at] == ref.number()
            && ref.matches(pages[at + 1], pages[at + 2], pages[at + 3], pages[at + 4], salt));
  }

  private static int placeOf(int reporter, long number) {
    return (reporter * PAGES + (int) (number % PAGES)) * WORDS_PER_PAGE;
  }
}
