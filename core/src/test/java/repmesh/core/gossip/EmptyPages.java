package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.Pages;

/** Logs for a {@link Follower}. */
final class EmptyPages {
  private EmptyPages() {}

  /** Adds empty pages, 100 ms apart. */
  static List<Bulletin> grow(int author, List<Bulletin> start, int more, long fromMillis) {
    var pages = new ArrayList<>(start);
    Header head = start.isEmpty() ? Header.origin(author) : start.getLast().header();
    Pages.after(Follower.ROSTER, head, more, fromMillis, 0)
        .forEach(page -> pages.add(page.bulletin()));
    return pages;
  }
}
