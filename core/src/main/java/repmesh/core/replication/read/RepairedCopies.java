package repmesh.core.replication.read;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Disk;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.Finality;

/**
 * Stores what one pass of {@link Repair} has proved, and at a witness completes it with its
 * requests' keys.
 */
final class RepairedCopies {
  /** It waits for a sync after so much, or a disk that stalls would run out of memory. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** What it needs of its node. */
  record Parts(
      Disk disk,
      Clock clock,
      PageStore pages,
      Finality finality,
      PageSearches searches,
      Predicate<Page> isGenuine,
      Diagnostics diagnostics) {}

  /** Is told of a page whose keys only silent holders can have. */
  interface MissingKeys {
    void accept(long page, boolean isExhaustive);
  }

  private final int log;
  private final Parts parts;
  private final PageStore pages;
  private final MissingKeys keysMayExist;

  /** A liar can give its keys to nobody, page after page. Between these only few are asked. */
  private final Backoff wideSearches;

  private boolean hasPut;
  private long unsyncedBytes;

  /** Pages are acknowledged in order, so none was after one whose keys no holder has. */
  private boolean seeksKeys;

  RepairedCopies(
      int log, Parts parts, boolean keepsKeys, Backoff wideSearches, MissingKeys keysMayExist) {
    this.seeksKeys = keepsKeys;
    this.wideSearches = wideSearches;
    this.log = log;
    this.parts = parts;
    this.pages = parts.pages;
    this.keysMayExist = keysMayExist;
  }

  boolean hasPut() {
    return hasPut;
  }

  /** Of those pages, the ones that are here. False too if that takes more than a glance. */
  boolean haveKeys(long first, long last) {
    return !seeksKeys
        || (last - first < Proof.MAX_PAGES
            && LongStream.rangeClosed(first, last)
                .noneMatch(it -> pages.shelf().isSlow() || lacksKeys(it)));
  }

  boolean isSigned(StoredPage stored) {
    return pages.holds(stored.page()) || parts.isGenuine.test(stored.page());
  }

  /** Takes a run of proved pages, and gives the number from which the pass is to go on. */
  void keep(List<StoredPage> run, LongConsumer proceed) {
    long keyless = 0;
    for (StoredPage stored : run) {
      if (!put(stored) && keyless == 0 && seeksKeys) {
        keyless = stored.page().number();
      }
    }
    long first = keyless;
    Head last = run.getLast().page().head();
    Runnable next =
        first == 0 ? () -> proceed.accept(last.number() + 1) : () -> seekKeys(first, last, proceed);
    if (unsyncedBytes < MAX_UNSYNCED_BYTES) {
      next.run();
    } else {
      unsyncedBytes = 0;
      parts.disk.sync(next);
    }
  }

  /** Tells whether this copy or the disk's has the keys. */
  private boolean put(StoredPage stored) {
    StoredPage held = pages.get(log, stored.page().head());
    boolean hadKeys = held != null && held.isWhole();
    if ((held == null || (!hadKeys && stored.isWhole()))
        && !parts.disk.mayHidePages()
        && !pages.isArchived(log, stored.page().number())
        && !parts.finality.isRival(stored.page())) {
      // The signature of a page that was here already has not been checked again.
      pages.put(held == null ? stored : new StoredPage(held.page(), stored.requests()));
      hasPut = true;
      unsyncedBytes += HeardPages.bytesOf(stored.page());
      parts.diagnostics.count("pages_repaired");
    }
    return hadKeys || stored.isWhole();
  }

  private void seekKeys(long first, Head last, LongConsumer proceed) {
    boolean isWide = wideSearches.isDue(parts.clock.uptimeMillis());
    parts.searches.findInSpareTime(
        new PageSearches.Query(
            log,
            last,
            Span.pages(first, last.number()),
            isWide ? PageSearches.Reach.ALL : PageSearches.Reach.HOLDERS,
            it -> it.getFirst().isWhole() && it.stream().allMatch(this::isSigned)),
        found -> {
          if (!found.pages().isEmpty()) {
            keep(found.pages(), proceed);
            return;
          }
          // No page is archived while its keys are still wanted.
          if (!found.archiveEnds().isEmpty()) {
            proceed.accept(found.archiveEnds().getLast() + 1);
            return;
          }
          seeksKeys = false;
          if (!found.fewAreSilent()) {
            keysMayExist.accept(first, found.isExhaustive());
          } else if (isWide) {
            wideSearches.failed(parts.clock.uptimeMillis());
          }
          proceed.accept(last.number() + 1);
        });
  }

  private boolean lacksKeys(long page) {
    StoredPage held = pages.get(log, page);
    return held != null && !held.isWhole();
  }
}
