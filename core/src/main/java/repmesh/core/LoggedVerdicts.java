package repmesh.core;

import org.jspecify.annotations.Nullable;
import repmesh.core.custody.Author;
import repmesh.core.decision.LocalDecisions;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;

/**
 * Gives a node that starts its local decisions back, from its own log. Its last seal tells it
 * whether the disk has lost any.
 */
final class LoggedVerdicts {
  /** More than the time is slewed between two ticks. */
  private static final long STEP_MILLIS = 1_000;

  private final Self self;
  private final Vault vault;
  private final LocalDecisions local;
  private final long lifeMillis;

  /** The end of the log, for as long as verdicts that may be alive are missing. */
  private @Nullable Header awaited;

  /** The vault has the entries from this page to the end. Null while it lacks the last page's. */
  private @Nullable Header heldFrom;

  /** A crash can come between a seal and its page, but a seal waits for its draft. */
  private final @Nullable Page lastFromDraft;

  /** The last seal, until its entries are restored. Its news may have reached nobody. */
  private @Nullable Header unrestored;

  private final Every looks = new Every(500);

  /** The time at an uptime of 0, by the machine's clock. */
  private final long startedMillis;

  private boolean hasKnownTheTime;

  /** If the time at an uptime of 0 falls below this, the node has given up a tentative time. */
  private long givenUpBelowMillis = Long.MIN_VALUE;

  LoggedVerdicts(
      Self self,
      Vault vault,
      LocalDecisions local,
      long lifeMillis,
      @Nullable Header lastSealed,
      @Nullable Page lastDrafted) {
    this.self = self;
    this.vault = vault;
    this.local = local;
    this.lifeMillis = lifeMillis;
    this.startedMillis = self.nowMillis() - self.uptimeMillis();
    this.lastFromDraft =
        lastDrafted != null && lastDrafted.header().equals(lastSealed) ? lastDrafted : null;
    this.unrestored = lastSealed != null && lastSealed.entryCount() > 0 ? lastSealed : null;
    // By a clock that is behind, nothing is restored until the time is known.
    this.awaited =
        lastSealed == null
                || (holdsALifeUpTo(lastSealed)
                    && !(holdsBack() && Author.isPassedOver(self, lastSealed)))
            ? null
            : lastSealed;
    // The log is read back only with a majority in reach. What is on this disk counts at once.
    if (holdsBack()) {
      restore();
    }
  }

  boolean areAnyMissing() {
    return awaited != null;
  }

  /**
   * @param isReadBack whether the pages that the disk lacked have been fetched
   * @param followed the last page of this node's log whose news it has
   */
  void tick(boolean isReadBack, long followed, boolean isTheTimeTentative) {
    // By a clock that was ahead, what is on the disk had expired.
    if (!hasKnownTheTime && self.knowsTheTime()) {
      hasKnownTheTime = true;
      if (holdsBack() && self.nowMillis() < startedMillis + self.uptimeMillis()) {
        restore();
      }
    }
    // So it had by a tentative time, and the news that was replayed then does not come again.
    if (self.timeAtStart() < givenUpBelowMillis) {
      restore();
    }
    givenUpBelowMillis = isTheTimeTentative ? self.timeAtStart() - STEP_MILLIS : Long.MIN_VALUE;
    if ((awaited == null && unrestored == null) || !self.knowsTheTime()) {
      return;
    }
    restoreTheLastPage();
    if (awaited == null) {
      return;
    }
    // Repair brings the pages back also while too few seats answer for the node to write.
    boolean hasPages = isReadBack || (looks.isDue(self.uptimeMillis()) && holdsALifeUpTo(awaited));
    if (hasPages) {
      restore();
    }
    // The last seal may never have left the node, so its news is awaited only for its entries.
    long needed = unrestored == null ? Math.max(1, awaited.number() - 1) : awaited.number();
    boolean hasAllAsNews = !holdsBack() && followed >= needed;
    if (hasPages || hasAllAsNews || awaited.stampMillis() + lifeMillis <= self.nowMillis()) {
      awaited = null;
    }
  }

  private void restoreTheLastPage() {
    if (unrestored == null) {
      return;
    }
    Page page =
        lastFromDraft != null ? lastFromDraft : vault.get(self.number(), unrestored.number());
    if (page != null) {
      restore(page, self.nowMillis());
    }
    if (page != null || awaited == null) {
      unrestored = null;
    }
  }

  private void restore() {
    long nowMillis = self.nowMillis();
    if (lastFromDraft != null && !vault.has(self.number(), lastFromDraft.header().number())) {
      restore(lastFromDraft, nowMillis);
    }
    for (long number = vault.highest(self.number()); number > 0; number = heldBefore(number)) {
      Page page = vault.get(self.number(), number);
      if (page != null && page.header().stampMillis() <= nowMillis - lifeMillis) {
        return;
      }
      if (page != null) {
        restore(page, nowMillis);
      }
    }
  }

  private void restore(Page page, long nowMillis) {
    if (page.header().entryCount() > 0 && !Author.isPassedOver(self, page.header())) {
      for (Entry entry : page.openBody().entries()) {
        local.logged(News.Item.of(entry), page.header().stampMillis(), nowMillis);
      }
    }
  }

  private long heldBefore(long number) {
    if (vault.has(self.number(), number - 1)) {
      return number - 1;
    }
    SealedHeader before = vault.before(self.number(), number);
    return before == null ? 0 : before.header().number();
  }

  /** It goes by the stamps, since the clock may be wrong. */
  private boolean holdsALifeUpTo(Header end) {
    if (heldFrom == null
        && end.entryCount() > 0
        && lastFromDraft == null
        && !vault.has(self.number(), end.number())) {
      return false;
    }
    Header later = heldFrom == null ? end : heldFrom;
    heldFrom = later;
    while (later.firstSeq() > 1 && later.previousStampMillis() > end.stampMillis() - lifeMillis) {
      // Pages with no entries may be missing: only the witnesses had them, who may all be liars.
      SealedHeader before = vault.before(self.number(), later.number());
      if (before == null || before.header().nextSeq() != later.firstSeq()) {
        return false;
      }
      later = before.header();
      heldFrom = later;
    }
    return true;
  }

  private boolean holdsBack() {
    return self.profile().holdsBack(self.roster().seatCount());
  }
}
