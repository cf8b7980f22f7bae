package repmesh.core.replication.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.StampedEntries;
import repmesh.core.log.StoredPage;

/**
 * Fetches what the seats have marked beyond the point at which a read has failed. The seats in
 * reach prove none of it, but a client that got a 200 knows its own entries.
 */
final class DisputedBranches {
  private static final int MAX_BRANCHES = 4;

  private static final int MAX_ENTRIES = 1_000;

  private final List<Reading.Branch> found = new ArrayList<>();
  private final long fromSeq;
  private final int limit;
  private int running;

  DisputedBranches(long fromSeq, int limit) {
    this.fromSeq = fromSeq;
    this.limit = Math.min(limit, MAX_ENTRIES);
  }

  void fetch(MarkPoll poll, Head passed, PageSearches searches, Predicate<Page> isGenuine) {
    var span = new Span(Span.Unit.ENTRIES, fromSeq, limit);
    poll.statedMarks().stream()
        .filter(mark -> mark.getKey().number() > passed.number())
        .limit(MAX_BRANCHES)
        .forEach(mark -> {
          running++;
          searches.find(
              new PageSearches.Query(
                  poll.log(),
                  mark.getKey(),
                  span,
                  PageSearches.Reach.ALL,
                  pages -> isGenuine.test(pages.getLast().page())),
              result -> add(result.pages(), mark.getValue()));
        });
  }

  /** Only what this node's disk has, up to that page. */
  void fetchOwn(int log, Head last, int marks, PageSearches searches) {
    var span = new Span(Span.Unit.ENTRIES, fromSeq, limit);
    running++;
    searches.find(
        new PageSearches.Query(log, last, span, PageSearches.Reach.NOBODY, _ -> true),
        result -> add(result.pages(), marks));
  }

  boolean isDone() {
    return running == 0;
  }

  List<Reading.Branch> found() {
    return found.stream()
        .sorted(Comparator.comparingInt(Reading.Branch::marks).reversed())
        .toList();
  }

  private void add(List<StoredPage> pages, int marks) {
    running--;
    var entries = new StampedEntries();
    for (StoredPage stored : pages) {
      Page page = stored.page();
      long skipped = fromSeq + entries.size() - page.header().firstSeq();
      if (skipped < 0) {
        break;
      }
      page.validEntries().stream()
          .skip(skipped)
          .limit(limit - entries.size())
          .forEach(entry -> entries.append(entry, page.stampMillis()));
    }
    if (!entries.isEmpty()) {
      found.add(new Reading.Branch(new Reading.Entries(fromSeq, entries), marks));
    }
  }
}
