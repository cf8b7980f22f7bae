package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.table.Salt;

/** What this node has heard, and all that it can serve from. */
record Holdings(
    HeardLogs logs,
    PageCache cache,
    SavedPages saved,
    ArrivalFeed feed,
    PageStore disk,
    BooleanSupplier isUnreadable) {
  /** Whether a page that seems to be missing may be on the disk. */
  boolean mayHidePages() {
    return isUnreadable.getAsBoolean();
  }

  void loadAhead(IntList authors) {
    logs.loadAhead(authors);
    cache.loadAhead(authors);
  }

  /** Takes a page that has just been heard, and tells whether the spool had room for it. */
  boolean add(Page page, long nowMillis, long uptimeMillis) {
    cache.add(page, uptimeMillis);
    return saved.add(page, saved.recordOf(page), nowMillis);
  }

  /** The signed head of a heard page, if it is still in memory. */
  @Nullable SignedHead signedAt(int reporter, long number) {
    SignedHead end = logs.of(reporter).runs().signedAt(number);
    return end == null ? cache.signedAt(reporter, number) : end;
  }

  /** Whether an offered item would tell this node anything, if only that its author has forked. */
  boolean lacks(ItemRef ref, Salt salt) {
    if (logs.index().hasJustHeard(ref, salt) || !logs.followsHeartbeats(ref.reporter())) {
      return false;
    }
    HeardLog log = logs.of(ref.reporter());
    boolean isNewer = ref.stampMillis() > log.newestMillis() && logs.mayBeat(log);
    boolean isFollowed = logs.followsPages(ref.reporter());
    boolean counts = isFollowed && ref.stampMillis() >= logs.sinceMillis(ref.reporter());
    return switch (ref.sort()) {
      case HEARTBEAT -> isNewer;
      case PAGE -> counts && lacksPage(ref, salt);
      case PAGE_AND_HEARTBEAT -> isNewer || (counts && lacksPage(ref, salt));
      case LAST_HEAD -> isFollowed && (ref.number() > log.highest() || differs(ref, salt));
    };
  }

  /** What this node has of an item. */
  List<Item> find(ItemRef ref) {
    HeardLog log = logs.of(ref.reporter());
    return switch (ref.sort()) {
      case HEARTBEAT -> items(null, heartbeat(ref));
      case PAGE -> items(cache.get(ref.reporter(), ref.number()), null);
      case PAGE_AND_HEARTBEAT -> items(cache.get(ref.reporter(), ref.number()), heartbeat(ref));
      case LAST_HEAD ->
          log.runs().last().number() == 0 ? List.of() : List.of(Item.of(log.runs().lastSigned()));
    };
  }

  /** The highest page in the gap that this node has, in memory or on its disk. */
  @Nullable Page highestIn(PageGap gap) {
    int log = gap.reporter();
    Page cached = cache.floor(log, gap.last());
    Page best = cached != null && gap.contains(cached) ? cached : null;
    long first = best == null ? gap.first() : best.number() + 1;
    long held = highestOnDisk(log, first, gap.last());
    long heard = saved.floor(log, gap.last());
    Page page = heard >= first && heard >= held ? saved.get(log, heard) : null;
    if (page != null) {
      return page;
    }
    StoredPage stored = held == 0 ? null : disk.get(log, held);
    return stored == null ? best : stored.page();
  }

  /** Whether it can serve the page without holding it. */
  boolean hasHeard(int reporter, long number) {
    return cache.has(reporter, number) || saved.floor(reporter, number) == number;
  }

  /** Or 0. The shelf looks only upwards, so this bisects, after one try at the very end. */
  private long highestOnDisk(int reporter, long first, long last) {
    long found = 0;
    long low = first;
    long high = Math.min(last, disk.shelf().highest(reporter));
    for (long probe = high; low <= high; probe = (low + high) / 2) {
      long held = disk.shelf().ceiling(reporter, probe);
      if (held == 0 || held > high) {
        high = probe - 1;
      } else {
        found = held;
        low = held + 1;
      }
    }
    return found;
  }

  private boolean lacksPage(ItemRef ref, Salt salt) {
    return !logs.of(ref.reporter()).runs().has(ref.number()) || differs(ref, salt);
  }

  private boolean differs(ItemRef ref, Salt salt) {
    SignedHead own = signedAt(ref.reporter(), ref.number());
    return own != null && !ref.matches(own.head().hash(), salt);
  }

  private @Nullable Heartbeat heartbeat(ItemRef ref) {
    HeardLog log = logs.of(ref.reporter());
    return log.newestMillis() >= ref.stampMillis() ? log.newest() : null;
  }

  private static List<Item> items(@Nullable Page page, @Nullable Heartbeat heartbeat) {
    if (heartbeat == null) {
      return page == null ? List.of() : List.of(Item.of(page, null));
    }
    if (page == null) {
      return List.of(Item.of(heartbeat));
    }
    return Arrays.equals(page.signed().signature(), heartbeat.signed().signature())
            && page.signed().sectionsHash().equals(heartbeat.signed().sectionsHash())
        ? List.of(Item.of(page, heartbeat.sections()))
        : List.of(Item.of(page, null), Item.of(heartbeat));
  }
}
