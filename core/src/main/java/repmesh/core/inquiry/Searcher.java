package repmesh.core.inquiry;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.log.SetBack;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;

/**
 * Searches the logs that this node witnesses, for whoever asks. It reads only so much in a tick,
 * however many ask, and takes them in turn.
 */
final class Searcher {
  /** A tick's reading. One slice may use it all. */
  static final int SLICE_BYTES = 128 << 10;

  /** What finding and opening a page is worth, however small it is. */
  private static final int PAGE_BYTES = 512;

  /** About how many pages are read to find the one with a given stamp. */
  private static final int PAGES_TO_FIND_ONE = 16;

  private final Self self;
  private final Vault vault;

  /** An honest peer asks one thing at a time. */
  private final Int2ObjectLinkedOpenHashMap<Search> waiting = new Int2ObjectLinkedOpenHashMap<>();

  /** Reading done and not yet paid off by ticks. */
  private long owedBytes;

  Searcher(Self self, Vault vault) {
    this.self = self;
    this.vault = vault;
  }

  void search(int peer, Search search) {
    waiting.put(peer, search);
    serve();
  }

  void tick() {
    owedBytes = Math.max(0, owedBytes - SLICE_BYTES);
    serve();
  }

  private void serve() {
    while (owedBytes < SLICE_BYTES && !waiting.isEmpty()) {
      int peer = waiting.firstIntKey();
      Search search = waiting.removeFirst();
      if (self.mayServe(peer)) {
        Found found = slice(search);
        Page page = found.page();
        self.rations().charge(peer, page == null ? 0 : page.weight());
        self.count("searches_served");
        self.send(peer, found);
      }
    }
  }

  /** Reads backward, since what is sought is most often near the end of the time given. */
  private Found slice(Search search) {
    int reporter = search.reporter();
    long number = search.fromPage();
    boolean whole = true;
    if (number == 0) {
      number = vault.lastStampedBy(reporter, search.untilMillis());
      if (vault.setBackOf(reporter).passesOver(number + 1)) {
        // A liar must not hide what has been counted, by passing over it later.
        number =
            Math.max(number, vault.lastStampedBy(reporter, search.untilMillis(), SetBack.NONE));
      }
      Page last = vault.get(reporter, number);
      owedBytes += PAGES_TO_FIND_ONE * cost(last);
      whole =
          (last != null && last.header().stampMillis() == search.untilMillis())
              || vault.has(reporter, number + 1);
    }
    Page best = null;
    Statement strongest = null;
    long stopAtBytes = owedBytes + SLICE_BYTES;
    while (number > 0 && owedBytes < stopAtBytes) {
      Page page = vault.get(reporter, number);
      owedBytes += cost(page);
      if (page == null) {
        return new Found(search.request(), best, 0, false);
      }
      Statement said = Statement.answering(search, page).orElse(null);
      if (said != null && (strongest == null || Statement.STRENGTH.compare(said, strongest) > 0)) {
        best = page;
        strongest = said;
      }
      long before = page.header().setsBack() ? page.header().setBack().kept() : number - 1;
      number = page.header().previousStampMillis() < search.sinceMillis() ? 0 : before;
    }
    return new Found(search.request(), best, number, whole);
  }

  private static long cost(@Nullable Page page) {
    return (long) PAGE_BYTES + (page == null ? 0 : page.weight());
  }
}
