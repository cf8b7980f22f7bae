package repmesh.core.replication.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.FormerRequests;
import repmesh.core.roster.Reporter;

/**
 * Reads the logs of this seat's earlier keys back from their ends, as far as idempotency keys are
 * kept, for {@link FormerRequests}. It has one question open at a time. A search that leaves a
 * doubt is repeated, ever more seldom, until the node has been fresh for as long as keys are kept.
 */
final class FormerRequestSearch {
  /** A proof gives pages in their order, so the log is read backward in stretches of so many. */
  private static final int STRETCH_PAGES = 256;

  /** What a fresh node has not got for so long may never come. */
  private static final long PATIENCE_MILLIS = 2 * Timing.PROMISE_MILLIS;

  private static final int MAX_BRANCHES = 16;
  private static final int MAX_BRANCH_PAGES = 1 << 13;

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
  private boolean hasDoubts;
  private boolean hasLeftPages;
  private long freshMillis;
  private long dueAtFreshMillis;

  FormerRequestSearch(
      FormerRequests requests, Membership membership, LogReads reads, PageSearches searches) {
    this.requests = requests;
    this.membership = membership;
    this.reads = reads;
    this.searches = searches;
    logs = new ArrayDeque<>(requests.logs());
  }

  /** Begins, or asks again what had no answer. Only time in which it could search counts. */
  void review(boolean isFresh) {
    boolean maySearch = isFresh && !logs.isEmpty() && hasLeft(logs.element());
    freshMillis += maySearch ? StoredLogs.REVIEW_MILLIS : 0;
    resume();
  }

  private void resume() {
    if (requests.isComplete() || isAsking) {
      return;
    }
    if (freshMillis >= KeyRetention.MILLIS) {
      requests.complete();
    } else if (logs.isEmpty() || requests.isFull() || readMillis >= KeyRetention.MILLIS) {
      endSearch();
    } else if (lastOfStretch > 0) {
      find(end, nextPage, lastOfStretch, true, this::found);
    } else if (freshMillis >= dueAtFreshMillis && hasLeft(logs.element())) {
      isAsking = true;
      reads.findEnd(logs.element(), this::foundEnd);
    }
  }

  private void endSearch() {
    requests.searched(hasLeftPages);
    if (!hasDoubts && !hasLeftPages) {
      requests.complete();
    }
    logs.clear();
    logs.addAll(requests.logs());
    lastOfStretch = 0;
    readMillis = 0;
    hasDoubts = false;
    hasLeftPages = false;
    dueAtFreshMillis = freshMillis + Math.max(Timing.PROMISE_MILLIS, freshMillis / 4);
  }

  /** While a key counts, it may still be writing on another machine. */
  private boolean hasLeft(int log) {
    List<Reporter> rows = membership.inForce().rows();
    return log < rows.size() && rows.get(log).retired();
  }

  private void foundEnd(Anchor anchor, @Nullable MarkPoll poll) {
    isAsking = false;
    end = anchor.head();
    if (anchor.isEnd()) {
      beginStretch(end.number());
    } else if (poll != null && poll.isClosed()) {
      var marks = new ArrayDeque<Head>();
      poll.statedMarks().stream()
          .map(Map.Entry::getKey)
          .filter(mark -> mark.number() > end.number())
          .limit(MAX_BRANCHES)
          .forEach(marks::add);
      readBranches(poll, marks, end.number() + 1, new ArrayList<>());
    } else if (freshMillis >= PATIENCE_MILLIS) {
      hasLeftPages = true;
      beginStretch(end.number());
    }
  }

  /** A closed log never has a known end, but the seats' marks show all that it can go on with. */
  private void readBranches(MarkPoll poll, Deque<Head> marks, long page, List<Head> read) {
    Head mark = marks.peek();
    if (mark == null) {
      hasLeftPages |= !poll.isClosedBelow(it -> it.number() <= end.number() || read.contains(it));
      beginStretch(end.number());
      return;
    }
    find(
        mark,
        page,
        mark.number(),
        false,
        found -> {
          found.pages().forEach(it -> doubt(it.page()));
          long next = page + found.pages().size();
          if (next > mark.number()) {
            read.add(mark);
          }
          if (next > mark.number() || next == page || next > end.number() + MAX_BRANCH_PAGES) {
            marks.remove();
            next = end.number() + 1;
          }
          readBranches(poll, marks, next, read);
        });
  }

  private void find(
      Head anchor, long first, long last, boolean needsKeys, Consumer<PageSearches.Found> done) {
    isAsking = true;
    searches.find(
        new PageSearches.Query(
            logs.element(),
            anchor,
            Span.pages(first, last),
            PageSearches.Reach.ALL,
            pages -> !needsKeys || pages.getFirst().isWhole()),
        found -> {
          isAsking = false;
          done.accept(found);
        });
  }

  private void found(PageSearches.Found found) {
    if (!found.pages().isEmpty()) {
      found.pages().stream().takeWhile(StoredPage::isWhole).forEach(stretch::add);
      goOnFrom(stretch.getLast().page().number() + 1);
    } else if (!found.archiveEnds().isEmpty()) {
      goOnFrom(found.archiveEnds().getFirst() + 1);
    } else if (found.isExhaustive() || found.fewAreSilent() || freshMillis >= PATIENCE_MILLIS) {
      find(end, nextPage, lastOfStretch, false, this::foundWithoutKeys);
    }
  }

  private void foundWithoutKeys(PageSearches.Found found) {
    stretch.addAll(found.pages());
    hasLeftPages |= found.pages().isEmpty();
    if (!found.pages().isEmpty()) {
      goOnFrom(stretch.getLast().page().number() + 1);
    } else if (found.isExhaustive() || found.fewAreSilent()) {
      goOnFrom(Math.max(nextPage, found.stuckAt()) + 1);
    } else {
      goOnFrom(lastOfStretch + 1);
    }
  }

  private void goOnFrom(long page) {
    nextPage = page;
    if (nextPage <= lastOfStretch) {
      resume();
      return;
    }
    for (StoredPage stored : stretch.reversed()) {
      if (stored.isWhole()) {
        requests.add(stored);
      } else {
        doubt(stored.page());
      }
      readMillis += KeyRetention.millisOf(stored.page().header());
    }
    // Before a stretch that is archived or lost whole, there is no more to be had.
    beginStretch(stretch.isEmpty() ? 0 : Math.max(0, lastOfStretch - STRETCH_PAGES));
  }

  private void doubt(Page page) {
    hasDoubts = true;
    requests.doubt(page);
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
