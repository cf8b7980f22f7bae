package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;

/**
 * Keeps a key that has several numbers from beginning a second log. The first may be at other
 * witnesses, so every seat is asked for it. Only a page that the key has sealed counts, since any
 * seat can invite any key.
 */
final class OtherLogs {
  /** Seats that stay silent for so many rounds are passed over, if they are few enough. */
  private static final int ROUNDS = 3;

  private static final long REST_MILLIS = 500;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final IntPredicate hasBegun;

  /** By the log that is looked for. */
  private final Map<Integer, Search> searches = new TreeMap<>();

  private static final class Search {
    final IntSet denied = new IntOpenHashSet();
    int awaited;
    int rounds;
    long restUntilMillis;
    boolean foundNothing;
  }

  OtherLogs(Self self, Vault vault, Fetcher fetcher, IntPredicate hasBegun) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.hasBegun = hasBegun;
  }

  /** False too while that is not known. An author repeats its page, which drives the search. */
  boolean mayBegin(int log) {
    if (self.directory().hasAnotherLog(log, hasBegun)) {
      return false;
    }
    // Liars can add thousands of invitations, but only once a first has shown them the key.
    return self.directory().withKey(self.directory().get(log).key()).stream()
        .filter(other -> other.number() != log)
        .limit(1)
        .allMatch(other -> isEmpty(other.number()));
  }

  private boolean isEmpty(int log) {
    Search search = searches.computeIfAbsent(log, _ -> new Search());
    if (search.foundNothing || search.awaited > 0) {
      return search.foundNothing;
    }
    List<Integer> silent =
        self.roster().seats().stream()
            .map(Reporter::number)
            .filter(seat -> !search.denied.contains((int) seat))
            .toList();
    // As at a start: with silent liars, more answers than these may never come.
    int seats = self.roster().seatCount();
    int needed = Math.min(RecoveryQuorum.answersNeeded(seats), seats - self.roster().liarsAtMost());
    search.foundNothing =
        silent.isEmpty() || (search.rounds >= ROUNDS && seats - silent.size() >= needed);
    if (search.foundNothing) {
      search.denied.clear();
    } else if (self.uptimeMillis() >= search.restUntilMillis) {
      search.rounds++;
      search.awaited = silent.size();
      search.restUntilMillis = self.uptimeMillis() + REST_MILLIS;
      silent.forEach(seat -> ask(seat, log, search));
    }
    return search.foundNothing;
  }

  private void ask(int seat, int log, Search search) {
    fetcher.entries(
        seat,
        log,
        1,
        1,
        _ -> false,
        answer -> take(seat, answer.pages(), search),
        () -> search.awaited--);
  }

  /** The page stays on this disk, so it settles the matter for later runs too. */
  private void take(int seat, List<Page> pages, Search search) {
    search.awaited--;
    Page page = pages.isEmpty() ? null : pages.getFirst();
    if (page == null || !page.isWellFormed()) {
      search.denied.add(seat);
    } else if (!hasBegun.test(page.header().reporter())) {
      vault.put(page);
    }
  }
}
