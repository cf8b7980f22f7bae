package repmesh.core.decision;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.time.MeshClock;

/**
 * Reads back what this node's own sensor said before the start: from its disk, newest first, and
 * from the refill whatever that lacks. An earlier key's verdicts may be a thief's, so none are
 * read.
 */
public final class RecalledVerdicts {
  private static final int ENTRIES_PER_STEP = 5_000;

  /** What reading a page is worth. */
  private static final int ENTRIES_PER_PAGE = 20;

  private final int self;
  private final long lifeMillis;
  private final FormerLife formerLife;
  private final PageStore pages;
  private final MeshClock clock;
  private final Gossip gossip;
  private final Decisions decisions;
  private final long startedUptimeMillis;
  private final long lastOnDisk;
  private final Deque<Page> refilled = new ArrayDeque<>();

  /** The disk has given the pages from this one to its last. */
  private long firstRead;

  private boolean hasMoreOnDisk = true;
  private boolean hasGap;
  private long lastOnDiskMillis = NEVER;

  public RecalledVerdicts(
      int self,
      long lifeMillis,
      FormerLife formerLife,
      PageStore pages,
      MeshClock clock,
      Gossip gossip,
      Decisions decisions) {
    this.self = self;
    this.lifeMillis = lifeMillis;
    this.formerLife = formerLife;
    this.pages = pages;
    this.clock = clock;
    this.gossip = gossip;
    this.decisions = decisions;
    startedUptimeMillis = clock.uptimeMillis();
    lastOnDisk = pages.shelf().highest(self);
    firstRead = lastOnDisk + 1;
  }

  public void heard(Page page) {
    if (page.reporter() == self
        && page.stampMillis() < startedMillis()
        && (page.number() < firstRead || page.number() > lastOnDisk)) {
      refilled.add(page);
    }
  }

  /** What was read so far was dated, or left out, by a guess of the time. */
  public void startOver() {
    if (clock.isKnown()) {
      formerLife.save(startedMillis());
    }
    decisions.dateRecalledAgain();
    firstRead = lastOnDisk + 1;
    hasMoreOnDisk = true;
    hasGap = false;
  }

  /** Does a few milliseconds of work. */
  public void step() {
    for (long left = ENTRIES_PER_STEP; left > 0 && hasMore(); left -= ENTRIES_PER_PAGE) {
      Page page = hasMoreOnDisk ? readNext() : refilled.remove();
      if (page != null && isLive(page.stampMillis())) {
        decisions.recallPage(PackedEntries.of(page.stated()), page.stampMillis());
        left -= page.header().statedCount();
      }
    }
  }

  public boolean hasMore() {
    return hasMoreOnDisk || !refilled.isEmpty();
  }

  /** Whether the log has live pages that neither the disk nor the refill has brought yet. */
  public boolean lacksPages() {
    long sinceMillis =
        Math.max(clock.nowMillis() - lifeMillis, hasGap ? NEVER : lastOnDiskMillis + 1);
    return gossip.completeUntilMillis(self, sinceMillis) < startedMillis();
  }

  private @Nullable Page readNext() {
    StoredPage stored = firstRead > 1 ? pages.get(self, firstRead - 1) : null;
    if (stored == null) {
      hasMoreOnDisk = false;
      hasGap = firstRead > 1;
      return null;
    }
    firstRead--;
    lastOnDiskMillis = Math.max(lastOnDiskMillis, stored.page().stampMillis());
    hasMoreOnDisk = isLive(stored.page().stampMillis());
    return stored.page();
  }

  private boolean isLive(long signedMillis) {
    long stampMillis = clock.doubt().latestMillis(signedMillis);
    return clock.nowMillis() - stampMillis < lifeMillis
        && stampMillis > formerLife.expiredMillis(startedMillis());
  }

  private long startedMillis() {
    return clock.nowMillis() - (clock.uptimeMillis() - startedUptimeMillis);
  }
}
