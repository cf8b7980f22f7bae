package repmesh.core.replication.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;

/**
 * Answers one {@link AskProof} from this node's disk. It finds entries by the links from the
 * anchor, so a page that is off that line can neither hide them nor stand in for them.
 */
final class Prover {
  /** The most that may be asked for. */
  static final int BATCH_BYTES = 256 << 10;

  /** Finding the first page takes about so many reads, so fewer would save little. */
  static final int SLOW_BATCH_PAGES = 8;

  private final PageStore pages;
  private final AskProof ask;
  private final Map<Long, Optional<StoredPage>> read = new TreeMap<>();

  Prover(PageStore pages, AskProof ask) {
    this.pages = pages;
    this.ask = ask;
  }

  Proof prove() {
    if (ask.anchor().number() == 0) {
      return new Proof(ask.id(), List.of(), runFrom(ask.span().from(), PageHeader.LIMIT - 1));
    }
    List<PageHeader> toFirst = descend(ask.anchor(), ask.span());
    if (toFirst.isEmpty() || ask.span().beginsBefore(toFirst.getLast())) {
      return new Proof(ask.id(), toFirst, List.of());
    }
    List<StoredPage> run = runFrom(toFirst.getLast().number(), ask.anchor().number());
    // The run may turn onto a dead branch, or the way to its end may have a gap.
    for (int size = run.size(); size > 1; size /= 2) {
      long last = run.get(size - 1).page().number();
      List<PageHeader> path = descend(ask.anchor(), Span.pages(last, last));
      if (path.getLast().number() == last) {
        return new Proof(ask.id(), path.subList(0, path.size() - 1), run.subList(0, size));
      }
    }
    return new Proof(ask.id(), toFirst.subList(0, toFirst.size() - 1), run.subList(0, 1));
  }

  /**
   * Adds to a proof without pages what this node knows of them otherwise.
   *
   * @param lastOldPage it vouches for no old page beyond this one
   * @param archivedElsewhere the last page from the span's first that others have archived, or 0
   */
  Proof withWordOnPages(
      Proof partial,
      Head earlierFinalHead,
      long provedPage,
      long lastOldPage,
      long archivedElsewhere,
      long expiredMillis) {
    Span span = ask.span();
    Head legacy = lastOldPage > 0 ? legacyWaypoint() : null;
    List<PageHeader> way = descend(earlierFinalHead, span);
    if (way.isEmpty() || span.beginsBefore(way.getLast())) {
      Head belowGap = endOfRun(provedPage);
      way = belowGap == null ? way : descend(belowGap, span);
    }
    List<Head> vouched =
        legacy != null && legacy.number() <= lastOldPage
            ? List.of(legacy)
            : way.stream()
                .filter(it -> !it.isLegacy())
                .filter(it -> !span.beginsAfter(it))
                .map(PageHeader::head)
                .toList();
    long archived =
        span.unit() == Span.Unit.PAGES
            ? Math.max(archivedElsewhere, pages.archivedThrough(ask.log(), span.from()))
            : 0;
    return new Proof(ask.id(), partial.path(), List.of(), vouched, archived, expiredMillis);
  }

  long bytesRead() {
    return read.values().stream().flatMap(Optional::stream).mapToLong(Proof::bytesOf).sum();
  }

  /** The headers from that head's to that of the span's first page, or as far as they are here. */
  private List<PageHeader> descend(Head from, Span span) {
    var path = new ArrayList<PageHeader>();
    PageHeader at = header(from);
    while (at != null && path.size() < Proof.MAX_PATH) {
      path.add(at);
      if (!span.beginsBefore(at)) {
        break;
      }
      PageHeader far = header(SkipLink.step(at, 0));
      at = far != null && !span.beginsAfter(far) ? far : header(SkipLink.step(at, at.number() - 1));
    }
    return path;
  }

  /** The old page just above the span's first that every witness would name, if it is here. */
  private @Nullable Head legacyWaypoint() {
    Page last = pages.lastLegacy(ask.log());
    if (last == null || ask.span().beginsAfter(last.header())) {
      return null;
    }
    long low = firstOfSpan(last.number());
    long end = Math.min(last.number(), pages.shelf().firstMissing(ask.log(), low) - 1);
    StoredPage stored =
        end < low
            ? null
            : get(Math.min(end, Math.ceilDiv(low, Waypoints.SPACING) * Waypoints.SPACING));
    return stored == null ? null : stored.page().head();
  }

  /** Where the pages here that begin with the span's first reach a gap, or else {@code last}. */
  private @Nullable Head endOfRun(long last) {
    long first =
        pages
            .shelf()
            .ceiling(ask.log(), firstOfSpan(Math.min(last, pages.shelf().highest(ask.log()))));
    StoredPage end =
        first == 0 || first > last
            ? null
            : get(Math.min(last, pages.shelf().firstMissing(ask.log(), first) - 1));
    return end == null ? null : end.page().head();
  }

  /** By bisection, the span's first page or the start of a gap before it. At most {@code last}. */
  private long firstOfSpan(long last) {
    long low = 1;
    for (long high = last; low < high; ) {
      long middle = (low + high) / 2;
      StoredPage held = get(Math.max(middle, pages.shelf().ceiling(ask.log(), middle)));
      if (held == null || ask.span().beginsAfter(held.page().header())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private List<StoredPage> runFrom(long first, long last) {
    var run = new ArrayList<StoredPage>();
    int bytes = 0;
    for (long number = first; number <= last && run.size() < Proof.MAX_PAGES; number++) {
      StoredPage next = get(number);
      Page before = run.isEmpty() ? null : run.getLast().page();
      if (next == null
          || (before != null
              && !next.page().header().continues(before.header(), before.head().hash()))) {
        break;
      }
      run.add(next);
      bytes += Proof.bytesOf(next);
      boolean isSlow = run.size() >= SLOW_BATCH_PAGES && pages.shelf().isSlow();
      if (bytes >= ask.batchBytes() || isSlow || ask.span().endsBy(next.page().header())) {
        break;
      }
    }
    return run;
  }

  private @Nullable PageHeader header(Head head) {
    StoredPage stored = head.number() == 0 ? null : get(head.number());
    return stored != null && stored.page().head().equals(head) ? stored.page().header() : null;
  }

  private @Nullable StoredPage get(long number) {
    return read.computeIfAbsent(number, _ -> Optional.ofNullable(pages.get(ask.log(), number)))
        .orElse(null);
  }
}
