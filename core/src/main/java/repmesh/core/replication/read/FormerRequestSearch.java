package repmesh.core.replication.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.replication.FormerRequests;
import repmesh.core.roster.Reporter;

/**
 * Reads the logs of this seat's earlier keys back from their ends, as far as idempotency keys are
 * kept, for {@link FormerRequests}. It has one question open at a time.
 */
final class FormerRequestSearch {
  /** A proof gives pages in their order, so the log is read backward in stretches of so many. */
  private static final int STRETCH_PAGES = 256;

  /** A log that has no known end for so long at a fresh node may never have one. */
  private static final long NO_END_MILLIS = 2 * Timing.PROMISE_MILLIS;

  private final FormerRequests requests;
  private final Membership membership;
  private final LogReads reads;
  private final PageSearches searches;
  private final Deque<Integer> logs;
  private final List<StoredPage> stretch = new ArrayList<>();
  private Head end = Head.NONE;
  private long lastOfStretch;
  private long nextPage;
  private long readMillis;
  private boolean isAsking;
  private long freshMillis;

  FormerRequestSearch(
      FormerRequests requests, Membership membership, LogReads reads, PageSearches searches) {
    this.requests = requests;
    this.membership = membership;
    this.reads = reads;
    this.searches = searches;
    logs = new ArrayDeque<>(requests.logs());
  }

  /**
   * Begins, or asks again what had no answer.
   *
   * @param freshMillis for how long the node has been fresh
   */
  void review(long freshMillis) {
    this.freshMillis = freshMillis;
    resume();
  }

  private void resume() {
    if (requests.isComplete() || isAsking) {
      return;
    }
    if (logs.isEmpty() || requests.isFull() || readMillis >= KeyRetention.MILLIS) {
      requests.complete();
    } else if (lastOfStretch > 0) {
      isAsking = true;
      searches.find(
          new PageSearches.Query(
              logs.element(),
              end,
              Span.pages(nextPage, lastOfStretch),
              PageSearches.Reach.ALL,
              pages -> pages.getFirst().isWhole()),
          this::found);
    } else if (hasLeft(logs.element())) {
      isAsking = true;
      reads.findEnd(logs.element(), this::foundEnd);
    }
  }

  /** While a key counts, it may still be writing on another machine. */
  private boolean hasLeft(int log) {
    List<Reporter> rows = membership.inForce().rows();
    return log < rows.size() && rows.get(log).retired();
  }

  /** Such a log never has a known end. */
  private boolean isClosed(int log) {
    Closing opening = membership.opening();
    return opening != null
        && opening.rows().stream().anyMatch(row -> row.log() == log && row.isClosed());
  }

  private void foundEnd(Anchor anchor) {
    isAsking = false;
    // No read gives the pages beyond such an anchor either.
    if (anchor.isEnd() || isClosed(logs.element()) || freshMillis >= NO_END_MILLIS) {
      end = anchor.head();
      beginStretch(end.number());
    }
  }

  private void found(PageSearches.Found found) {
    isAsking = false;
    if (!found.pages().isEmpty()) {
      found.pages().stream().takeWhile(StoredPage::isWhole).forEach(stretch::add);
      nextPage = stretch.getLast().page().number() + 1;
    } else if (!found.archiveEnds().isEmpty()) {
      nextPage = found.archiveEnds().getFirst() + 1;
    } else if (found.isExhaustive() || found.fewAreSilent()) {
      // As for a repair: the silent holders are too few to wait for.
      nextPage = Math.max(nextPage, found.stuckAt()) + 1;
    } else {
      return;
    }
    if (nextPage <= lastOfStretch) {
      resume();
      return;
    }
    for (StoredPage stored : stretch.reversed()) {
      requests.add(stored);
      readMillis += KeyRetention.millisOf(stored.page().header());
    }
    // Before a stretch that is archived or lost whole, there is no more to be had.
    beginStretch(stretch.isEmpty() ? 0 : Math.max(0, lastOfStretch - STRETCH_PAGES));
  }

  private void beginStretch(long lastPage) {
    stretch.clear();
    lastOfStretch = lastPage;
    nextPage = Math.max(1, lastPage - STRETCH_PAGES + 1);
    if (lastPage == 0) {
      logs.remove();
    }
    resume();
  }
}
