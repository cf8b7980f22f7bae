package repmesh.core.explain;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntToLongFunction;
import repmesh.core.host.Disk;
import repmesh.core.host.Peers;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageIndex;
import repmesh.core.log.PrefixScan;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;

/**
 * Scans the logs on this disk for whoever asks, at the asker's expense. It reads about one slice in
 * a tick, however many ask, and takes them in turn.
 */
final class LogScanner {
  static final int SLICE_BYTES = 512 << 10;

  private record Waiting(int peer, AskScan ask) {}

  private final Peers peers;
  private final Disk disk;
  private final PageIndex index;
  private final IntToLongFunction lastPage;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private final Int2IntOpenHashMap queuedBy = new Int2IntOpenHashMap();

  /** Reading that is done, and not yet paid off by ticks. */
  private long owedBytes;

  /** {@code lastPage} gives the highest number that a log is known to have reached. */
  LogScanner(Peers peers, Disk disk, PageIndex index, IntToLongFunction lastPage) {
    this.peers = peers;
    this.disk = disk;
    this.index = index;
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
    Prefix prefix = ask.wanted() == AskScan.Wanted.NEXT ? null : criteria.prefix();
    var query =
        new EntryQuery(ask.log(), prefix, criteria.sinceMillis(), criteria.untilMillis(), 0, 1);
    boolean isSearch = ask.wanted() != AskScan.Wanted.GREATEST_STATEMENT;
    PrefixScan scan =
        index.scan(
            ask.log(),
            isSearch ? query.prefixes() : List.of(criteria.prefix()),
            criteria.sinceMillis(),
            criteria.untilMillis(),
            ask.fromPage());
    Page bestPage = null;
    Statement best = null;
    boolean hasOtherStance = false;
    // Finding the start is not counted here, so that every slice gets further.
    long stopBytes = scan.readBytes() + SLICE_BYTES;
    long firstPage = scan.nextPage();
    while (!scan.isDone()
        && ((scan.readBytes() < stopBytes
                && (scan.nextPage() == firstPage || !disk.vault().isSlow()))
            || scan.nextPage() == PageHeader.LIMIT)) {
      Page page = scan.step();
      if (page != null && isSearch) {
        if (!query.matchesIn(page).isEmpty()) {
          bestPage = page;
          break;
        }
      }
      List<Statement> all = page == null ? List.of() : Statement.in(page, criteria.prefix());
      hasOtherStance |= all.stream().anyMatch(it -> it.attack() != criteria.attack());
      Statement said = criteria.bestOf(all).orElse(null);
      if (said != null && (best == null || criteria.order().compare(said, best) > 0)) {
        bestPage = page;
        best = said;
      }
    }
    owedBytes += scan.readBytes();
    // A search has had the mesh's word on the end, and later pages were not acknowledged.
    long end = Math.max(ask.lastPage(), isSearch ? 0 : lastPage.applyAsLong(ask.log()));
    boolean lacksTheEnd =
        scan.isDone()
            && scan.nextPage() > disk.vault().highest(ask.log())
            && scan.nextPage() <= end;
    return new Scanned(
        ask.id(),
        bestPage,
        scan.isDone() ? 0 : scan.nextPage(),
        !scan.hasGap() && !lacksTheEnd && !disk.mayHidePages(),
        hasOtherStance);
  }
}
