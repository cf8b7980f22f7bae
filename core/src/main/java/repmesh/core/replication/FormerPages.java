package repmesh.core.replication;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;

/**
 * The pages of this seat's earlier keys, newest first, each log up to a gap on the disk. It follows
 * the hashes back from the tails, since the disk may also hold what a thief has signed.
 */
final class FormerPages implements Iterator<Page> {
  private final List<FormerLog> logs;
  private final PageStore pages;
  private int at = -1;
  private @Nullable Page next;

  FormerPages(List<FormerLog> newestFirst, PageStore pages) {
    this.logs = newestFirst;
    this.pages = pages;
  }

  @Override
  public boolean hasNext() {
    while (next == null && at + 1 < logs.size()) {
      at++;
      next = find(logs.get(at).tail().head());
    }
    return next != null;
  }

  @Override
  public Page next() {
    Page page = hasNext() ? next : null;
    if (page == null) {
      throw new NoSuchElementException();
    }
    next = find(new Head(page.number() - 1, page.header().previous()));
    return page;
  }

  private @Nullable Page find(Head head) {
    FormerLog log = logs.get(at);
    for (StoredPage inTail : log.tail().unstored()) {
      if (inTail.page().head().equals(head)) {
        return inTail.page();
      }
    }
    StoredPage stored = head.number() == 0 ? null : pages.get(log.number(), head);
    return stored == null ? null : stored.page();
  }
}
