package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import repmesh.core.custody.Fetcher;
import repmesh.core.decision.UnreadEntries;
import repmesh.core.host.Self;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.shelf.Vault;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.untold.UntoldSpans.Span;

/**
 * Reads the untold entries of the logs on which a lift hangs. Liars can be all the witnesses of a
 * log, so no witness is believed about what it holds. But they cannot forge a page, nor leave out
 * one whose header this node has followed.
 *
 * <p>What it finds is not counted, since other nodes may not get the same pages. It keeps the log
 * in doubt until a holder has told it.
 */
final class UntoldReader implements UnreadEntries {
  /** More wait until some lifts are done. */
  private static final int MOST_PREFIXES = 128;

  private static final int MOST_OPEN_FETCHES = 16;
  private static final int MOST_LOGS_PER_TICK = 64;

  /** A lift that waits asks again well within this, and an eighth of its wait. */
  private static final long FORGET_MILLIS = 5_000;

  /** For the whole node, between questions about logs that none of their witnesses has given. */
  private static final long RETRY_MILLIS = 200;

  private record Found(int confidence, long stampMillis) {}

  /** How far one log has been read for one prefix. */
  private static final class Search {
    final long sinceMillis;
    final List<Found> found = new ArrayList<>(0);
    long untilMillis;
    long nextSeq;
    long readMillis;

    Search(long sinceMillis, long firstSeq) {
      this.sinceMillis = sinceMillis;
      this.nextSeq = firstSeq;
    }

    boolean isAt(Header page) {
      return page.firstSeq() <= nextSeq && nextSeq < page.nextSeq();
    }

    boolean covers(Span span, long toMillis) {
      return nextSeq >= span.nextSeq() || readMillis > toMillis;
    }
  }

  /** One pass through the log serves all its searches. */
  private static final class Reading {
    final SaltedMap<Prefix, Search> searches;

    /** Those who have been asked since the log's holders were last gone through. */
    final IntSet tried = new IntOpenHashSet();

    long passedSeq;
    boolean isFetching;
    boolean isInVain;

    Reading(Salt salt) {
      searches = new SaltedMap<>(salt);
    }
  }

  private final Self self;
  private final Fetcher fetcher;
  private final Needs needs;
  private final IntFunction<IntList> witnessesOf;
  private final Salt salt;
  private final UntoldSpans spans;
  private final Int2ObjectLinkedOpenHashMap<Reading> readings = new Int2ObjectLinkedOpenHashMap<>();
  private final SaltedMap<Prefix, Long> forgetAtMillis;
  private int openFetches;
  private long retryAtMillis;

  UntoldReader(Self self, Fetcher fetcher, Needs needs, ProxyTeller proxy, long memoryMillis) {
    this.self = self;
    this.fetcher = fetcher;
    this.needs = needs;
    this.witnessesOf = proxy::witnessesOf;
    this.salt = proxy.salt();
    this.forgetAtMillis = new SaltedMap<>(salt);
    this.spans = new UntoldSpans(memoryMillis);
  }

  /** A page of any log has been followed. */
  void heard(Header page, News news) {
    if (SilentLogs.leavesUntold(page, news)) {
      spans.add(page);
    }
  }

  @Override
  public boolean mayAccuse(int log, Window window) {
    Span span = spans.between(log, window.sinceMillis(), window.untilMillis());
    if (span == null) {
      return false;
    }
    Reading reading = readings.get(log);
    Search search = reading == null ? null : reading.searches.get(window.prefix());
    return search == null
        || search.sinceMillis > window.sinceMillis()
        || !search.covers(span, window.untilMillis())
        || search.found.stream().anyMatch(it -> it.stampMillis >= window.sinceMillis());
  }

  @Override
  public void read(int log, Window window) {
    Span span = spans.between(log, window.sinceMillis(), window.untilMillis());
    if (span == null
        || (forgetAtMillis.size() >= MOST_PREFIXES
            && !forgetAtMillis.containsKey(window.prefix()))) {
      return;
    }
    long waitedMillis = Math.max(0, self.nowMillis() - window.untilMillis());
    forgetAtMillis.put(window.prefix(), self.uptimeMillis() + FORGET_MILLIS + waitedMillis / 8);
    Reading reading = readings.computeIfAbsent(log, _ -> new Reading(salt));
    Search search = reading.searches.get(window.prefix());
    if (search == null || search.sinceMillis > window.sinceMillis()) {
      search = new Search(window.sinceMillis(), span.firstSeq());
      reading.searches.put(window.prefix(), search);
    }
    search.untilMillis = Math.max(search.untilMillis, window.untilMillis());
  }

  void tick() {
    forgetAtMillis.values().removeIf(millis -> self.uptimeMillis() >= millis);
    int mostOpen = self.spareTime().isShortOfCpu() ? MOST_OPEN_FETCHES / 4 : MOST_OPEN_FETCHES;
    for (int left = Math.min(readings.size(), MOST_LOGS_PER_TICK); left > 0; left--) {
      int log = readings.firstIntKey();
      Reading reading = readings.getAndMoveToLast(log);
      review(log, reading);
      if (reading.isFetching) {
        continue;
      }
      if (reading.searches.isEmpty()) {
        readings.remove(log);
      } else if (openFetches < mostOpen
          && (!reading.isInVain || self.uptimeMillis() >= retryAtMillis)) {
        fetchNext(log, reading);
      }
    }
  }

  private void review(int log, Reading reading) {
    reading.searches.keySet().removeIf(prefix -> !forgetAtMillis.containsKey(prefix));
    reading.searches.forEach((prefix, search) ->
        search.found.removeIf(it -> !needs.wouldAdd(prefix, log, it.confidence, it.stampMillis)));
  }

  /** Goes on upwards, and only then back for the searches that have begun behind it. */
  private void fetchNext(int log, Reading reading) {
    long lowest = Long.MAX_VALUE;
    long next = Long.MAX_VALUE;
    long end = 0;
    for (Search search : reading.searches.values()) {
      Span span = spans.between(log, search.sinceMillis, search.untilMillis);
      if (span != null && !search.covers(span, search.untilMillis)) {
        lowest = Math.min(lowest, search.nextSeq);
        next = search.nextSeq >= reading.passedSeq ? Math.min(next, search.nextSeq) : next;
        end = Math.max(end, span.nextSeq());
      }
    }
    if (lowest == Long.MAX_VALUE) {
      return;
    }
    long fromSeq = next == Long.MAX_VALUE ? lowest : next;
    long endSeq = end;
    int holder = nextHolder(log, reading);
    retryAtMillis = reading.isInVain ? self.uptimeMillis() + RETRY_MILLIS : retryAtMillis;
    reading.isFetching = true;
    openFetches++;
    self.count("untold_fetches");
    fetcher.entriesToRead(
        holder,
        log,
        fromSeq,
        Math.clamp(endSeq - fromSeq, 1, Integer.MAX_VALUE),
        pages -> take(reading, holder, fromSeq, endSeq, pages));
  }

  /** This node itself, then those to whom it has a link. */
  private int nextHolder(int log, Reading reading) {
    IntList witnesses = witnessesOf.apply(log);
    var holders = new IntArrayList();
    holders.add(self.number());
    for (int i = 0; i < witnesses.size(); i++) {
      holders.add(witnesses.getInt((self.witnessGroup() + i) % witnesses.size()));
    }
    holders.add(log);
    if (reading.tried.containsAll(holders)) {
      reading.tried.clear();
      reading.isInVain = true;
    }
    holders.removeAll(reading.tried);
    return holders
        .intStream()
        .filter(seat -> seat == self.number() || self.isLinked(seat))
        .findFirst()
        .orElse(holders.getInt(0));
  }

  private void take(Reading reading, int holder, long fromSeq, long endSeq, List<Page> pages) {
    reading.isFetching = false;
    openFetches--;
    long seq = fromSeq;
    for (Page page : pages) {
      if (page.header().firstSeq() > seq || !page.isWellFormed()) {
        break;
      }
      scan(reading, page);
      seq = page.header().nextSeq();
    }
    // A liar must not get to hand the pages out one by one.
    if (seq >= endSeq || (seq > fromSeq && Vault.isFull(pages))) {
      reading.isInVain = false;
    } else {
      reading.tried.add(holder);
    }
    // What nobody has must not keep the other searches from their turn.
    reading.passedSeq = seq == fromSeq && reading.isInVain ? seq + 1 : seq;
  }

  private static void scan(Reading reading, Page page) {
    Header header = page.header();
    for (Entry entry : page.openBody().entries()) {
      Search search = entry.kind() == Kind.ATTACK ? reading.searches.get(entry.prefix()) : null;
      if (search != null && search.isAt(header) && entry.confidence() > 0) {
        // The newer serves wherever one that is no more confident does.
        search.found.removeIf(it -> it.confidence <= entry.confidence());
        search.found.add(new Found(entry.confidence(), header.stampMillis()));
      }
    }
    for (Search search : reading.searches.values()) {
      if (search.isAt(header)) {
        search.nextSeq = header.nextSeq();
        search.readMillis = header.stampMillis();
      }
    }
  }
}
