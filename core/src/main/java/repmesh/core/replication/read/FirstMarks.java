package repmesh.core.replication.read;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Head;
import repmesh.core.log.Page;

/**
 * Checks a head that most witnesses name as an old log's end against those that the others name.
 * Only the witnesses have marked old pages, and most of them can be liars with a stolen key.
 */
final class FirstMarks {
  /** The way down to an older page may be long or archived, and any liar can name one. */
  private static final long RECENT_MILLIS = 3_600_000;

  private final PageSearches searches;
  private final Predicate<Page> isGenuine;
  private final long sinceMillis;

  /** This node's own last old page tells when the mesh was stopped for the upgrade. */
  FirstMarks(PageSearches searches, Predicate<Page> isGenuine, @Nullable Page ownLast) {
    this.searches = searches;
    this.isGenuine = isGenuine;
    sinceMillis = ownLast == null ? 0 : ownLast.stampMillis() - RECENT_MILLIS;
  }

  /** Answers once whether each of the named heads is shown under that one, or is made up or old. */
  void check(int log, Head offered, List<Head> named, Consumer<Boolean> done) {
    if (named.isEmpty()) {
      done.accept(true);
      return;
    }
    Head other = named.getFirst();
    Runnable checkRest = () -> check(log, offered, named.subList(1, named.size()), done);
    fetch(
        log,
        other,
        other,
        page -> {
          if (page.stampMillis() < sinceMillis) {
            checkRest.run();
          } else if (other.number() <= offered.number()) {
            fetch(log, offered, other, _ -> checkRest.run(), () -> done.accept(false));
          } else {
            fetch(log, other, offered, _ -> checkRest.run(), () -> done.accept(false));
          }
        },
        checkRest);
  }

  private void fetch(int log, Head anchor, Head head, Consumer<Page> found, Runnable otherwise) {
    var query =
        new PageSearches.Query(
            log,
            anchor,
            Span.pages(head.number(), head.number()),
            PageSearches.Reach.HOLDERS,
            pages -> isGenuine.test(pages.getFirst().page()));
    searches.find(
        query,
        result -> {
          if (!result.pages().isEmpty() && result.pages().getFirst().page().head().equals(head)) {
            found.accept(result.pages().getFirst().page());
          } else {
            otherwise.run();
          }
        });
  }
}
