package repmesh.core.replication.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import repmesh.core.host.Machine;
import repmesh.core.host.Shelf;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.Finality;

/**
 * Stores the pages of witnessed logs that came only by gossip. All seats mark such a page, so it
 * can become the final head, and every proof of the log's past then begins with its header.
 */
final class HeardPages {
  /** Time for the author's own copy, which has the requests' keys too. */
  private static final long WAIT_MILLIS = 1_000;

  private static final int MAX_BYTES = 16 << 20;
  private static final int HEADER_BYTES = 600;

  private record Waiting(Page page, long dueMillis) {}

  private final Machine machine;
  private final PageStore pages;
  private final Finality finality;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private long bytes;

  HeardPages(Machine machine, PageStore pages, Finality finality) {
    this.machine = machine;
    this.pages = pages;
    this.finality = finality;
  }

  void add(Page page) {
    queue.add(new Waiting(page, machine.clock().uptimeMillis() + WAIT_MILLIS));
    bytes += bytesOf(page);
    if (bytes > MAX_BYTES) {
      tick();
    }
  }

  void tick() {
    boolean hasPut = false;
    while (!queue.isEmpty()
        && (bytes > MAX_BYTES || queue.element().dueMillis <= machine.clock().uptimeMillis())) {
      Page page = queue.remove().page;
      bytes -= bytesOf(page);
      if (isMissing(page)
          && machine.disk().failure() == null
          && page.head().equals(finality.onLine(page.reporter(), page.number()))) {
        pages.put(new StoredPage(page, List.of()));
        hasPut = true;
      }
    }
    if (hasPut) {
      machine.disk().syncSoon(() -> {});
    }
  }

  /** About what it takes in memory. */
  static int bytesOf(Page page) {
    return HEADER_BYTES + page.content().length;
  }

  private boolean isMissing(Page page) {
    Shelf shelf = pages.shelf();
    // The first is the quicker, and nearly always enough.
    return shelf.ceiling(page.reporter(), page.number()) != page.number()
        && shelf.firstMissing(page.reporter(), page.number()) == page.number();
  }
}
