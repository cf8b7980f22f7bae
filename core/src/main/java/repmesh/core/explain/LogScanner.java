package repmesh.core.explain;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageIndex;
import repmesh.core.log.PrefixScan;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;

/**
 * Scans the logs on this disk for whoever asks, at the asker's expense. It reads about one slice in
 * a tick, however many ask, and first for whoever has lately had least.
 */
final class LogScanner {
  static final int SLICE_BYTES = 512 << 10;

  private record Waiting(int peer, AskScan ask, PrefixScan scan) {}

  private final Peers peers;
  private final Disk disk;
  private final PageIndex index;
  private final IntToLongFunction lastPage;
  private final List<Waiting> queue = new ArrayList<>();
  private final Int2LongOpenHashMap servedBytes = new Int2LongOpenHashMap();
  private final Every halvings = new Every(SearchRounds.ROUND_MILLIS);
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

  void tick(long uptimeMillis) {
    if (halvings.isDue(uptimeMillis)) {
      servedBytes.replaceAll((_, bytes) -> bytes / 2);
    }
    owedBytes = Math.max(0, owedBytes - SLICE_BYTES);
    serve();
  }

  private void onAsk(int peer, AskScan ask) {
    if (queuedBy.get(peer) < Inquiries.MAX_OPEN) {
      queuedBy.addTo(peer, 1);
      queue.add(new Waiting(peer, ask, begin(ask)));
      serve();
    }
  }

  private void serve() {
    while (owedBytes < SLICE_BYTES && !queue.isEmpty()) {
      Waiting next =
          Collections.min(queue, Comparator.comparingLong(it -> servedBytes.get(it.peer)));
      boolean mayServe = peers.mayServe(next.peer);
      // Each step may open a volume, which reads it through.
      while (mayServe && next.scan.seek()) {
        if (disk.vault().isSlow()) {
          return;
        }
      }
      queue.remove(next);
      queuedBy.addTo(next.peer, -1);
      if (mayServe) {
        peers.send(next.peer, slice(next.ask, next.scan));
        owedBytes += next.scan.readBytes();
        if (next.peer != peers.self()) {
          peers.charge(next.peer, next.scan.readBytes());
          servedBytes.addTo(next.peer, next.scan.readBytes());
        }
      }
    }
  }

  private PrefixScan begin(AskScan ask) {
    Criteria criteria = ask.criteria();
    return index.scan(
        ask.log(),
        ask.wanted() == AskScan.Wanted.GREATEST_STATEMENT
            ? List.of(criteria.prefix())
            : queryOf(ask).prefixes(),
        criteria.sinceMillis(),
        criteria.untilMillis(),
        ask.fromPage());
  }

  private static EntryQuery queryOf(AskScan ask) {
    Criteria criteria = ask.criteria();
    Prefix prefix = ask.wanted() == AskScan.Wanted.NEXT ? null : criteria.prefix();
    return new EntryQuery(ask.log(), prefix, criteria.sinceMillis(), criteria.untilMillis(), 0, 1);
  }

  private Scanned slice(AskScan ask, PrefixScan scan) {
    Criteria criteria = ask.criteria();
    EntryQuery query = queryOf(ask);
    boolean isSearch = ask.wanted() != AskScan.Wanted.GREATEST_STATEMENT;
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
