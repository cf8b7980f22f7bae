package repmesh.core.handover;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.handover.HandoverSection.PledgedPage;
import repmesh.core.log.Head;
import repmesh.core.membership.Closers;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Closing.Row;
import repmesh.core.membership.Membership;
import repmesh.core.replication.Replication;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * Makes and judges what a closing says of the logs, for one seal.
 *
 * <p>With every honest seat running, some row of each log always gets W consents. Either at most f
 * seats have pledged a page that the others cannot get, and the rest are W; or over f say so, and
 * then the others can list it unseen.
 */
final class ClosingRows {
  /** Of all the heartbeats of one seat. */
  private static final int MOST_PAGES_OF_A_SEAT = 16 * HandoverSection.MAX_UNCOVERED;

  private static final Comparator<Head> IN_ORDER =
      Comparator.comparingLong(Head::number).thenComparing(Head::hash, (a, b) -> a.compareBytes(b));

  private final int self;
  private final Membership membership;
  private final Finality finality;
  private final Replication replication;
  private final Closers closers;
  private final BitSet oldSeats = new BitSet();

  /**
   * The keys that a forced roster gives up. They may have written on, so their logs have no end.
   */
  private final BitSet givenUp = new BitSet();

  /** By log, the seats that say that they have pledged each page. */
  private final Map<Integer, Map<Head, BitSet>> pledgers = new TreeMap<>();

  private final Int2IntOpenHashMap pagesOfSeat = new Int2IntOpenHashMap();

  ClosingRows(
      int self,
      Closers closers,
      Membership membership,
      Finality finality,
      Replication replication) {
    this.self = self;
    this.membership = membership;
    this.finality = finality;
    this.replication = replication;
    this.closers = closers;
    membership.inForce().seats().forEach(seat -> oldSeats.set(seat.number()));
    if (!closers.areOldSeats()) {
      oldSeats.stream().filter(key -> !closers.roster().isSeated(key)).forEach(givenUp::set);
    }
  }

  void heard(int seat, List<PledgedPage> pages) {
    for (PledgedPage it : pages) {
      if (pagesOfSeat.get(seat) < MOST_PAGES_OF_A_SEAT) {
        BitSet seats =
            pledgers
                .computeIfAbsent(it.log(), _ -> new TreeMap<>(IN_ORDER))
                .computeIfAbsent(it.page(), _ -> new BitSet());
        pagesOfSeat.addTo(seat, seats.get(seat) ? 0 : 1);
        seats.set(seat);
      }
    }
  }

  /**
   * @param isLastResort whether to close forked logs, and to list pages that not all can get
   */
  List<Row> propose(boolean isLastResort) {
    return logs().map(log -> propose(log, isLastResort)).toList();
  }

  /**
   * The rows to which this seat cannot consent, or null if a log that it has pledged has none.
   *
   * @param isLastResort whether honest makers have had time to settle a forked log
   */
  @Nullable BitSet objections(Closing closing, boolean isLastResort) {
    var except = new BitSet();
    var listed = new BitSet();
    for (int i = 0; i < closing.rows().size(); i++) {
      Row row = closing.rows().get(i);
      listed.set(row.log());
      except.set(i, !accepts(row, isLastResort));
    }
    return logs().allMatch(log -> listed.get(log) || isUntouched(log)) ? except : null;
  }

  /** The logs of which a closing, or another seat, has pages beyond this seat's mark. */
  List<Integer> lagging(Closing closing) {
    return Stream.concat(
            closing.rows().stream()
                .flatMap(row -> row.heads().map(it -> new PledgedPage(row.log(), it))),
            pledgers.entrySet().stream()
                .flatMap(log ->
                    log.getValue().keySet().stream().map(it -> new PledgedPage(log.getKey(), it))))
        .filter(it -> membership.directory().find(it.log()) != null)
        .filter(it -> it.page().number() > finality.mark(it.log()).number())
        .map(PledgedPage::log)
        .collect(Collectors.toCollection(TreeSet::new))
        .stream()
        .toList();
  }

  /** What this seat has pledged and the closing lacks, with the pages just before. */
  List<PledgedPage> uncovered(Closing closing) {
    var rows = new TreeMap<Integer, Row>();
    closing.rows().forEach(row -> rows.put(row.log(), row));
    var pages = new ArrayList<PledgedPage>();
    logs()
        .forEach(log -> {
          Row row = rows.getOrDefault(log, new Row(log, Head.NONE));
          if ((!row.isClosed() || givenUp.get(log)) && !covers(row)) {
            long last = pledged(log);
            long first = Math.min(last, Math.max(row.head().number(), finalPage(log)) + 1);
            LongStream.rangeClosed(Math.max(first, last - SavedMark.MAX_BEFORE), last)
                .mapToObj(number -> finality.onLine(log, number))
                .<Head>flatMap(Stream::ofNullable)
                .forEach(page -> pages.add(new PledgedPage(log, page)));
            awaited(log).forEach(page -> pages.add(new PledgedPage(log, page)));
          }
        });
    return pages;
  }

  private Row propose(int log, boolean isLastResort) {
    Row carried = finality.unsettledRow(log);
    if (carried != null && carried.isClosed()) {
      return carried;
    }
    if (givenUp.get(log)) {
      return new Row(log, finality.mark(log), List.of(), oldSeats);
    }
    if (isLastResort && isSplit(log)) {
      Head beforeFork = finality.onLine(log, Math.max(0, membership.forkedBy(log) - 1));
      boolean isLater = beforeFork != null && beforeFork.number() > finalPage(log);
      return new Row(
          log,
          beforeFork != null && isLater ? beforeFork : finality.finalHead(log),
          List.of(),
          oldSeats);
    }
    List<Head> beyond =
        Stream.concat(awaited(log).stream(), isLastResort ? vouchedFor(log) : Stream.empty())
            .filter(it -> it.number() > finalPage(log))
            .collect(Collectors.toCollection(() -> new TreeSet<>(IN_ORDER)))
            .stream()
            .limit(Row.MAX_BEYOND)
            .toList();
    long mark = finality.mark(log).number();
    Head head =
        finality.onLine(
            log, beyond.isEmpty() ? mark : Math.min(mark, beyond.getFirst().number() - 1));
    return new Row(log, head == null ? finality.finalHead(log) : head, beyond, new BitSet());
  }

  private boolean accepts(Row row, boolean isLastResort) {
    int log = row.log();
    if (membership.directory().find(log) == null) {
      return false;
    }
    Row carried = finality.unsettledRow(log);
    if (carried != null && carried.isClosed()) {
      return row.equals(carried);
    }
    if (!isOnLine(log, row.head()) || !remembers(log)) {
      return false;
    }
    if (row.isClosed()) {
      return row.closedBy().equals(oldSeats)
          && row.beyond().isEmpty()
          && (givenUp.get(log)
              ? covers(row) || isLastResort
              : isLastResort && isSplit(log) && row.head().number() >= finalPage(log));
    }
    return !givenUp.get(log)
        && covers(row)
        && row.beyond().stream()
            .allMatch(it ->
                isOnLine(log, it)
                    || awaited(log).contains(it)
                    || vouchedFor(log).anyMatch(it::equals));
  }

  private boolean covers(Row row) {
    int log = row.log();
    return row.beyond().containsAll(awaited(log))
        && row.heads().anyMatch(it -> it.number() >= pledged(log) && isOnLine(log, it));
  }

  private boolean isUntouched(int log) {
    return pledged(log) == 0
        && finality.unsettledRow(log) == null
        && !givenUp.get(log)
        && remembers(log);
  }

  /** Where the old seats are given up, whatever a seat has is all that there is. */
  private boolean remembers(int log) {
    return !closers.areOldSeats()
        || (log == self ? replication.mayCloseOwnLog() : replication.remembers(log));
  }

  /** Such a log can have left the seats apart for good. */
  private boolean isSplit(int log) {
    return membership.hasForked(log) || membership.isUnsettled(log);
  }

  /** An author's signature counts as its mark. */
  private long pledged(int log) {
    return Math.max(finality.pledged(log).number(), log == self ? replication.lastSigned() : 0);
  }

  private long finalPage(int log) {
    return finality.finalHead(log).number();
  }

  /** What an earlier closing has listed, and this seat's line has yet to reach. */
  private List<Head> awaited(int log) {
    Row carried = finality.unsettledRow(log);
    return carried == null
        ? List.of()
        : carried.heads().filter(it -> it.number() > finalPage(log) && !isOnLine(log, it)).toList();
  }

  /** An honest seat has pledged each of these. */
  private Stream<Head> vouchedFor(int log) {
    return pledgers.getOrDefault(log, Map.of()).entrySet().stream()
        .filter(it -> it.getValue().cardinality() > closers.roster().liarsAtMost())
        .map(Map.Entry::getKey);
  }

  private boolean isOnLine(int log, Head page) {
    return page.equals(finality.onLine(log, page.number()));
  }

  private Stream<Integer> logs() {
    return membership.directory().reporters().stream().map(Reporter::number).sorted();
  }
}
