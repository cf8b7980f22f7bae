package repmesh.mesh.explain;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.mesh.host.Peers;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.PageHeader;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.log.StoredPage;
import repmesh.mesh.wire.MessageType;

/**
 * Scans the logs on this disk for whoever asks, at the asker's expense. It reads about one slice in
 * a tick, however many ask, and takes them in turn.
 */
final class LogScanner {
  static final int SLICE_BYTES = 512 << 10;

  /** What finding and opening a page is worth, however small it is. */
  private static final int PAGE_BYTES = 512;

  private record Waiting(int peer, AskScan ask) {}

  private final Peers peers;
  private final PageStore pages;
  private final IntToLongFunction lastPage;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private final Int2IntOpenHashMap queuedBy = new Int2IntOpenHashMap();

  /** Reading that is done, and not yet paid off by ticks. */
  private long owedBytes;

  /** {@code lastPage} gives the highest number that a log is known to have reached. */
  LogScanner(Peers peers, PageStore pages, IntToLongFunction lastPage) {
    this.peers = peers;
    this.pages = pages;
    this.lastPage = lastPage;
    peers.on(MessageType.ASK_SCAN, AskScan::read, this::onAsk);
  }

  void tick() {
    owedBytes = Math.max(0, owedBytes - SLICE_BYTES);
    serve();
  }

  private void onAsk(int peer, AskScan ask) {
    if (queuedBy.get(peer) < Inquiries.MAX_OPEN) {
      queuedBy.addTo(peer, 1);
      queue.add(new Waiting(peer, ask));
      serve();
    }
  }

  private void serve() {
    while (owedBytes < SLICE_BYTES && !queue.isEmpty()) {
      Waiting next = queue.remove();
      queuedBy.addTo(next.peer, -1);
      if (peers.mayServe(next.peer)) {
        long beforeBytes = owedBytes;
        peers.send(next.peer, scan(next.ask));
        if (next.peer != peers.self()) {
          peers.charge(next.peer, owedBytes - beforeBytes);
        }
      }
    }
  }

  private Scanned scan(AskScan ask) {
    Criteria criteria = ask.criteria();
    long number =
        ask.fromPage() > 0 ? ask.fromPage() : firstSince(ask.log(), criteria.sinceMillis());
    long stopBytes = owedBytes + SLICE_BYTES;
    Page bestPage = null;
    Statement best = null;
    boolean isComplete = true;
    while (owedBytes < stopBytes || number == PageHeader.LIMIT) {
      Page page = readFrom(ask.log(), number);
      if (page == null) {
        return new Scanned(
            ask.id(), bestPage, 0, isComplete && number > lastPage.applyAsLong(ask.log()));
      }
      isComplete &=
          page.number() == number || page.header().previousStampMillis() < criteria.sinceMillis();
      if (page.stampMillis() > criteria.untilMillis()) {
        return new Scanned(ask.id(), bestPage, 0, isComplete);
      }
      Statement said = criteria.bestIn(page).orElse(null);
      if (said != null && (best == null || criteria.order().compare(said, best) > 0)) {
        bestPage = page;
        best = said;
      }
      number = page.number() + 1;
    }
    return new Scanned(ask.id(), bestPage, number, isComplete);
  }

  /** The number after the last page here that is stamped earlier. Stamps rise along a log. */
  private long firstSince(int log, long sinceMillis) {
    long low = 1;
    long high = pages.shelf().highest(log) + 1;
    while (low < high) {
      long middle = (low + high) / 2;
      Page page = readFrom(log, middle);
      if (page != null && page.stampMillis() < sinceMillis) {
        low = page.number() + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The first page here with that number or a higher one. */
  private @Nullable Page readFrom(int log, long number) {
    long held = number < PageHeader.LIMIT ? pages.shelf().ceiling(log, number) : 0;
    StoredPage stored = held == 0 ? null : pages.get(log, held);
    owedBytes += PAGE_BYTES + (stored == null ? 0 : stored.page().content().length);
    return stored == null ? null : stored.page();
  }
}
