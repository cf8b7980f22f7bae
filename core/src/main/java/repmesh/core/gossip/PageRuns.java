package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;

/**
 * Which pages of one log have been heard, as runs without a gap. Only the pages at the ends of a
 * run are remembered: they are enough to place any other page, or to prove that it is a rival. Each
 * run has spent some of the allowance since the horizon, which bounds their number.
 */
final class PageRuns {
  private record End(PageHeader header, SignedHead signed) {
    long number() {
      return header.number();
    }

    @Nullable ForkProof conflictWith(End later) {
      var proof = new ForkProof(signed, later.signed, later.header, header);
      return number() > 0 && proof.conflicts() ? proof : null;
    }
  }

  /** It copies what is asked most, since each step to a header would miss the cache. */
  private static final class Run {
    final End first;
    final long firstNumber;
    final long afterMillis;
    End last;
    long lastNumber;

    /** The latest time at which the author said that its log ends within the run. */
    long untilMillis;

    Run(End first, End last, long untilMillis) {
      this.first = first;
      this.last = last;
      this.untilMillis = untilMillis;
      firstNumber = first.number();
      lastNumber = last.number();
      // All below a page of the old format has expired.
      afterMillis = first.header.isLegacy() ? NEVER - 1 : first.header.previousStampMillis();
    }

    boolean reachesBackTo(long sinceMillis) {
      return firstNumber == 0 || afterMillis < sinceMillis;
    }

    boolean coversAll(long sinceMillis, long after) {
      return reachesBackTo(sinceMillis) || firstNumber <= after + 1;
    }
  }

  private final int reporter;

  /** By the number of the first page. The log's origin counts as page 0, and is always there. */
  private final NavigableMap<Long, Run> runs = new TreeMap<>();

  /** The last of them, which nearly every question is about. */
  private Run top;

  PageRuns(int reporter) {
    this.reporter = reporter;
    var unsigned = new SignedHead(reporter, NEVER, Head.NONE, Hash.NONE, new byte[0]);
    var origin = new End(PageHeader.origin(reporter), unsigned);
    top = new Run(origin, origin, NEVER);
    runs.put(0L, top);
  }

  /** What the next page is held against. */
  long loadAhead() {
    End end = top.last;
    return top.untilMillis + end.header.usage().quotaUntilMillis() + end.signed.head().hash().d();
  }

  int count() {
    return runs.size();
  }

  boolean has(long number) {
    return atOrBelow(number).lastNumber >= number;
  }

  /** Whether a run begins with the next page, and that names this one's hash. */
  boolean beginsAfter(Page page) {
    Run above = atOrBelow(page.number() + 1);
    return above.firstNumber == page.number() + 1
        && !page.header().isLegacy()
        && above.first.header.follows(page.header(), page.head().hash());
  }

  PageHeader last() {
    return top.last.header;
  }

  SignedHead lastSigned() {
    return top.last.signed;
  }

  /** The earliest time to which the last run reaches back. */
  long lastRunFromMillis() {
    return top.firstNumber == 0 ? NEVER : top.afterMillis + 1;
  }

  long lastRunUntilMillis() {
    return top.untilMillis;
  }

  long firstOfLastRun() {
    return Math.max(1, top.firstNumber);
  }

  /** Visits so many runs below the last, the newest first: each one's last head, and its length. */
  void forEachEarlierRun(int most, ObjLongConsumer<SignedHead> visitor) {
    // A stream of a sub-map would first count all of it.
    Stream.iterate(
            runs.lowerEntry(top.firstNumber), Objects::nonNull, it -> runs.lowerEntry(it.getKey()))
        .map(Map.Entry::getValue)
        .filter(run -> run.lastNumber > 0)
        .limit(most)
        .forEach(run ->
            visitor.accept(run.last.signed, run.lastNumber - Math.max(1, run.firstNumber) + 1));
  }

  /** The signed head of a page at either end of a run. */
  @Nullable SignedHead signedAt(long number) {
    Run run = atOrBelow(number);
    End end = run.firstNumber == number ? run.first : run.last;
    return number > 0 && end.number() == number ? end.signed : null;
  }

  /** Shows that a page of an unheard number cannot be on one line with those around it. */
  @Nullable ForkProof conflictWith(Page page) {
    var end = new End(page.header(), page.signed());
    ForkProof below = atOrBelow(page.number()).last.conflictWith(end);
    Map.Entry<Long, Run> above =
        page.number() > top.lastNumber ? null : runs.higherEntry(page.number());
    return below != null || above == null ? below : end.conflictWith(above.getValue().first);
  }

  void add(Page page) {
    var end = new End(page.header(), page.signed());
    Run above = page.number() > top.lastNumber ? null : runs.remove(page.number() + 1);
    Run run = atOrBelow(page.number());
    if (run.lastNumber == page.number() - 1) {
      run.last = end;
      run.lastNumber = page.number();
      run.untilMillis = Math.max(run.untilMillis, page.stampMillis());
    } else {
      run = new Run(end, end, page.stampMillis());
      put(run);
    }
    if (above != null) {
      put(new Run(run.first, above.last, above.untilMillis));
    }
  }

  /** All pages between those two count as heard, if both are. */
  void join(long first, long last) {
    if (has(first) && has(last)) {
      Run lower = atOrBelow(first);
      Run upper = atOrBelow(last);
      runs.subMap(lower.firstNumber, true, upper.firstNumber, true).clear();
      put(new Run(lower.first, upper.last, upper.untilMillis));
    }
  }

  /** Takes the author's word that its log ended at that page at that time. */
  void endedAt(long number, long stampMillis) {
    Run run = atOrBelow(number);
    if (run.lastNumber >= number && stampMillis > run.untilMillis) {
      run.untilMillis = stampMillis;
    }
  }

  /**
   * Until when every page is here that is stamped {@code sinceMillis} or later and comes after page
   * {@code after}, or NEVER.
   */
  long completeUntilMillis(long sinceMillis, long after) {
    return lastCovering(sinceMillis, after).untilMillis;
  }

  /** The last page before the first gap since that time that ends after page {@code after}. */
  PageHeader lastWithoutGap(long sinceMillis, long after) {
    return lastCovering(sinceMillis, after).last.header;
  }

  PageHeader endOfRunAtOrBelow(long number) {
    return atOrBelow(number).last.header;
  }

  private Run lastCovering(long sinceMillis, long after) {
    Run run = top;
    while (!run.coversAll(sinceMillis, after)) {
      run = atOrBelow(run.firstNumber - 1);
    }
    return run;
  }

  /** The newest gaps within {@code first} to {@code last} that may hold pages since that time. */
  List<PageGap> gaps(long first, long last, long sinceMillis, int most) {
    var gaps = new ArrayList<PageGap>();
    long end = last;
    for (Run run = top; ; run = atOrBelow(run.firstNumber - 1)) {
      long start = Math.max(first, run.lastNumber + 1);
      if (start <= end) {
        gaps.add(new PageGap(reporter, start, end));
      }
      end = Math.min(end, run.firstNumber - 1);
      if (end < first || gaps.size() == most || run.reachesBackTo(sinceMillis)) {
        return gaps;
      }
    }
  }

  /**
   * Keeps the newest of the runs that ended before that time: it shows where the later ones begin.
   */
  void forgetBefore(long millis) {
    for (Long oldest = runs.higherKey(0L); oldest != null; oldest = runs.higherKey(0L)) {
      Map.Entry<Long, Run> next = runs.higherEntry(oldest);
      PageHeader last = next == null ? null : next.getValue().last.header;
      if (last == null || (last.stampMillis() >= millis && !last.isLegacy())) {
        return;
      }
      runs.remove(oldest);
    }
  }

  private void put(Run run) {
    runs.put(run.firstNumber, run);
    if (run.lastNumber >= top.lastNumber) {
      top = run;
    }
  }

  private Run atOrBelow(long number) {
    return number >= top.firstNumber
        ? top
        : Objects.requireNonNull(runs.floorEntry(number)).getValue();
  }
}
