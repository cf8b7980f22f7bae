package repmesh.core.custody;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;

/**
 * Finds out whether some pages of a log are of one chain, by fetching those between them. A liar
 * can name a page that is far off, so the way is remembered: the next read goes on from where this
 * one ran out of time, and skips what has been walked.
 */
public final class ChainWalks {
  private static final int MOST_LOGS = 4;

  /** For one log: four million pages, in about 6 MB. Later pages are walked each time. */
  private static final int MOST_MARKS = 16_384;

  private final Self self;
  private final Fetcher fetcher;
  private final ForkCheck forkCheck;

  /** By log and number, headers that each lead to the next. */
  private final Int2ObjectLinkedOpenHashMap<NavigableMap<Long, Header>> marksByLog =
      new Int2ObjectLinkedOpenHashMap<>();

  public ChainWalks(Self self, Fetcher fetcher, ForkCheck forkCheck) {
    this.self = self;
    this.fetcher = fetcher;
    this.forkCheck = forkCheck;
  }

  /** {@code done} hears whether each of the pages has been shown to lead to the next. */
  void join(List<Page> pages, List<Integer> sources, long deadlineMillis, BooleanConsumer done) {
    var stops = new ArrayDeque<SealedHeader>();
    pages.stream()
        .map(Page::sealed)
        .sorted(Comparator.comparingLong(it -> it.header().number()))
        .forEach(stops::add);
    Header start = stops.getFirst().header();
    new Walk(start, stops, new ArrayDeque<>(sources), deadlineMillis, done).goOn();
  }

  private NavigableMap<Long, Header> marksFrom(Header start) {
    NavigableMap<Long, Header> marks = marksByLog.getAndMoveToLast(start.reporter());
    if (marks == null || start.number() < marks.firstKey() || start.number() > marks.lastKey()) {
      marks = new TreeMap<>();
      marks.put(start.number(), start);
      marksByLog.putAndMoveToLast(start.reporter(), marks);
      if (marksByLog.size() > MOST_LOGS) {
        marksByLog.removeFirst();
      }
    }
    return marks;
  }

  private final class Walk {
    private final Deque<SealedHeader> stops;
    private final Deque<Integer> sources;
    private final NavigableMap<Long, Header> marks;
    private final long deadlineMillis;
    private final BooleanConsumer done;
    private Header at;

    Walk(
        Header start,
        Deque<SealedHeader> stops,
        Deque<Integer> sources,
        long deadlineMillis,
        BooleanConsumer done) {
      this.at = start;
      this.stops = stops;
      this.sources = sources;
      this.marks = marksFrom(start);
      this.deadlineMillis = deadlineMillis;
      this.done = done;
    }

    void goOn() {
      if (!passStops() || stops.isEmpty()) {
        done.accept(stops.isEmpty());
      } else if (sources.isEmpty() || self.uptimeMillis() >= deadlineMillis) {
        done.accept(false);
      } else {
        int source = sources.removeFirst();
        int limit = (int) Math.min(Vault.MAX_RUN_PAGES, lastNumber() - at.number());
        fetcher.pagesToRead(
            source, at.reporter(), at.number() + 1, limit, pages -> take(source, pages, limit));
      }
    }

    /** Goes as far as needs no more pages. False if it has come to another page than a stop's. */
    private boolean passStops() {
      while (!stops.isEmpty()) {
        Header stop = stops.getFirst().header();
        if (at.equals(marks.get(at.number()))) {
          at = marks.floorEntry(stop.number()).getValue();
        }
        if (stop.number() > at.number() + 1) {
          return true;
        }
        if (stop.follows(at, at.hash())) {
          step(stop);
        } else if (!stop.equals(at)) {
          return false;
        }
        stops.removeFirst();
      }
      return true;
    }

    /** The sources take turns, and one that gives less than it could is not asked again. */
    private void take(int source, List<Page> pages, int limit) {
      long before = at.number();
      boolean fits = true;
      for (int i = 0; i < pages.size() && fits && !stops.isEmpty(); i++) {
        Page page = pages.get(i);
        if (page.header().follows(at, at.hash())) {
          forkCheck.compare(page.sealed(), stops.getFirst());
          step(page.header());
          fits = passStops();
        }
      }
      boolean isWhole = pages.size() == limit || Vault.isFull(pages);
      if (!fits) {
        done.accept(false);
        return;
      }
      if (at.number() > before && (isWhole || sources.isEmpty())) {
        sources.addLast(source);
      }
      goOn();
    }

    private void step(Header next) {
      Header mark = marks.get(next.number());
      if (mark != null && !mark.equals(next)) {
        // What was remembered is of another branch.
        marksByLog.remove(next.reporter());
      } else if (at.equals(marks.lastEntry().getValue()) && marks.size() < MOST_MARKS) {
        if (marks.size() > 1 && at.number() % Vault.MAX_RUN_PAGES != 0) {
          marks.pollLastEntry();
        }
        marks.put(next.number(), next);
      }
      at = next;
    }

    private long lastNumber() {
      return stops.getLast().header().number();
    }
  }
}
