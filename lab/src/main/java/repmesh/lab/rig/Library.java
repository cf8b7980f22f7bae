package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Relayed;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Holding;

/**
 * Every sealed page, once for all seats. A seat shows a page only from when it would have heard it.
 * Logs that the real node keeps whole are kept whole here, and others for as long as news matters.
 */
final class Library {
  private static final long KEPT_MILLIS = Rules.DEFAULT.memoryMillis() + 30_000;

  /** About as long as a node has in memory the news of a log that it does not witness. */
  private static final long RECENT_MILLIS = 12_000;

  private static final int MOST_FETCHED = 256;
  private static final int MOST_FETCHED_BYTES = 256 << 10;

  private record Sealed(Page page, long atMillis) {}

  private final Cast cast;

  /** By log, in order and without gaps. */
  private final List<List<Sealed>> logs;

  Library(Cast cast) {
    this.cast = cast;
    logs = Stream.<List<Sealed>>generate(ArrayList::new).limit(cast.seats()).toList();
  }

  /** Takes the next page of its log. */
  void add(Page page) {
    int log = page.header().reporter();
    long now = cast.clock.uptimeMillis();
    List<Sealed> pages = logs.get(log);
    if (placeOf(log, page.header().number()) != pages.size()) {
      throw new IllegalStateException("a page of log " + log + " was sealed out of order");
    }
    pages.add(new Sealed(page, now));
    while (!isWhole(log) && pages.getFirst().atMillis() < now - KEPT_MILLIS) {
      pages.removeFirst();
    }
  }

  @Nullable Page last(int log) {
    return logs.get(log).isEmpty() ? null : logs.get(log).getLast().page();
  }

  @Nullable Page get(int log, long number) {
    Sealed sealed = find(log, number);
    return sealed == null ? null : sealed.page();
  }

  long millisSinceSeal(Relayed page) {
    Sealed sealed = find(page.reporter(), page.number());
    return sealed == null ? 0 : cast.clock.uptimeMillis() - sealed.atMillis();
  }

  /** The last page of a log that a seat has heard by the given uptime. */
  @Nullable Header head(int seat, int log, long nowMillis) {
    List<Sealed> heard = heard(seat, log, nowMillis);
    return heard.isEmpty() ? null : heard.getLast().page().header();
  }

  /** What a seat answers to one position of a pull. Only a witness or the author has old pages. */
  List<Bulletin> run(int seat, int log, long from, long sinceMillis, int maxBytes) {
    var run = new ArrayList<Bulletin>();
    long now = cast.clock.uptimeMillis();
    List<Sealed> heard = heard(seat, log, now);
    boolean hasAll = seat == log || cast.witnesses(seat, log);
    int bytes = 0;
    for (int i = Math.max(0, placeOf(log, from)); i < heard.size() && bytes < maxBytes; i++) {
      Bulletin bulletin = heard.get(i).page().bulletin();
      if (bulletin.header().stampMillis() >= sinceMillis) {
        if (!hasAll && heard.get(i).atMillis() < now - RECENT_MILLIS) {
          break;
        }
        run.add(bulletin);
        bytes += bulletin.weight();
      }
    }
    return run;
  }

  List<Page> fetch(Fetch fetch) {
    var run = new ArrayList<Page>();
    List<Sealed> pages = isWhole(fetch.reporter()) ? logs.get(fetch.reporter()) : List.of();
    int bytes = 0;
    for (int i = 0; i < pages.size() && bytes < MOST_FETCHED_BYTES; i++) {
      Page page = pages.get(i).page();
      if (run.size() < MOST_FETCHED && isAskedFor(page.header(), fetch)) {
        run.add(page);
        bytes += page.weight();
      }
    }
    return run;
  }

  List<Holding> holdings(List<Integer> asked) {
    return asked.stream()
        .filter(log -> isWhole(log) && !logs.get(log).isEmpty())
        .map(log -> logs.get(log).getLast().page().header())
        .map(last -> new Holding(last.reporter(), 1, last.number(), last.number(), last.hash()))
        .toList();
  }

  private static boolean isAskedFor(Header header, Fetch fetch) {
    long from = fetch.bySeq() ? header.firstSeq() : header.number();
    long until = fetch.bySeq() ? header.nextSeq() : header.number() + 1;
    return from < until && until > fetch.from() && from < fetch.from() + fetch.limit();
  }

  private List<Sealed> heard(int seat, int log, long nowMillis) {
    List<Sealed> pages = logs.get(log);
    long sealedByMillis = nowMillis - cast.hearingMillis(seat, log);
    int count = pages.isEmpty() || pages.getFirst().atMillis() > sealedByMillis ? 0 : pages.size();
    while (count > 0 && pages.get(count - 1).atMillis() > sealedByMillis) {
      count--;
    }
    return pages.subList(0, count);
  }

  private @Nullable Sealed find(int log, long number) {
    int place = placeOf(log, number);
    return place < 0 || place >= logs.get(log).size() ? null : logs.get(log).get(place);
  }

  private int placeOf(int log, long number) {
    List<Sealed> pages = logs.get(log);
    return pages.isEmpty() ? 0 : (int) (number - pages.getFirst().page().header().number());
  }

  private boolean isWhole(int log) {
    return log == cast.node || cast.nodeWitnesses(log);
  }
}
