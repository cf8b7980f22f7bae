package repmesh.core.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * What one reporter said of a prefix. A benign confirmation is a clear, as in a tally.
 *
 * @param category null for a confirmation, and until the page is found
 * @param confidence in hundredths
 */
public record Statement(
    boolean attack, @Nullable Category category, int confidence, long stampMillis) {
  /** All that a page says of the prefix. */
  public static List<Statement> in(Page page, Prefix prefix) {
    return page.validEntries().stream()
        .filter(entry -> entry.prefix().equals(prefix))
        .filter(entry -> entry.kind() != Kind.CONFIRM_ATTACK && entry.confidence() > 0)
        .map(entry -> of(entry, page.stampMillis()))
        .toList();
  }

  private static Statement of(Entry entry, long stampMillis) {
    Category category = entry.kind().isVerdict() ? entry.category() : null;
    return new Statement(entry.kind() == Kind.ATTACK, category, entry.confidence(), stampMillis);
  }
}
