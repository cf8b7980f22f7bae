package repmesh.core.untold;

import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.host.Self;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.roster.Reporter;

/**
 * Counts an excerpt as its author's own word, if it proves itself. Whether that author is silent is
 * not asked, since nodes could differ on it.
 */
final class ExcerptCounter {
  /** An excerpt may be stamped this long after the page that carries it. */
  static final long AHEAD_MILLIS = 2_000;

  private final Self self;
  private final IntPredicate counts;
  private final Needs needs;

  ExcerptCounter(Self self, IntPredicate counts, Needs needs) {
    this.self = self;
    this.counts = counts;
    this.needs = needs;
  }

  /** Tells whether it counted. */
  boolean count(Excerpt excerpt, long carriedMillis) {
    Header page = excerpt.header();
    Reporter author = self.directory().find(page.reporter());
    // A retired key may be stolen, and could then seal any past.
    if (author == null
        || author.isGuest()
        || author.retired()
        || !counts.test(author.number())
        || self.setBackOf(author.number()).passesOver(page.number())
        || page.stampMillis() > carriedMillis + AHEAD_MILLIS
        || !excerpt.matchesItsHeader()
        || !excerpt.page().isGenuine(self.directory(), self.verifier())) {
      self.count("excerpts_refused");
      return false;
    }
    List<News.Item> items = excerpt.items();
    self.count("excerpts_counted");
    self.count("verdicts_passed_on", items.size());
    needs.count(author.number(), page.stampMillis(), items);
    return true;
  }
}
