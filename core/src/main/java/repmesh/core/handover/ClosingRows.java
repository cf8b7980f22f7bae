package repmesh.core.handover;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.handover.HandoverSection.PledgedPage;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Closers;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Closing.Row;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Seal;
import repmesh.core.replication.Replication;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Reporter;

/**
 * Makes and judges what a closing says of the logs, for one seal. A row covers every page that may
 * have been acknowledged and that a survivor holds: by its head, or by a listed page that the next
 * term endorses once it is shown.
 *
 * <p>With every honest seat running, some row of each log gets W consents. Either at most f seats
 * have pledged a page that the others cannot get, and the rest are W; or over f say so, and then
 * the others can list it unseen.
 */
final class ClosingRows {
  /** In all rows, the pages that one survivor's word puts there. A closing must fit a frame. */
  private static final int MOST_ON_ONE_WORD = 16_384;

  /** That leaves room for the unknown page. */
  private static final int MOST_LISTED = Row.MAX_BEYOND - 1;

  private final int self;
  private final Membership membership;
  private final Gossip gossip;
  private final Finality finality;
  private final Replication replication;
  private final Seal seal;
  private final Closers closers;
  private final BitSet oldSeats = new BitSet();
  private final BitSet retiredBefore = new BitSet();
  private final StatedPages stated = new StatedPages();

  /** Lost seats alone may have acknowledged these. Later marks do not count, or none might end. */
  private final Int2LongMap marksAtSeal = new Int2LongOpenHashMap();

  ClosingRows(
      int self,
      Seal seal,
      Membership membership,
      Gossip gossip,
      Finality finality,
      Replication replication) {
    this.self = self;
    this.membership = membership;
    this.finality = finality;
    this.replication = replication;
    this.gossip = gossip;
    this.seal = seal;
    closers = membership.closersFor(seal);
    membership.inForce().seats().forEach(seat -> oldSeats.set(seat.number()));
    membership.inForce().rows().forEach(key -> retiredBefore.set(key.number(), key.retired()));
    logs().forEach(log -> marksAtSeal.put((int) log, finality.mark(log).number()));
  }

  void heard(int seat, List<PledgedPage> pages) {
    stated.heard(seat, pages);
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
            stated.all())
        .filter(it -> membership.directory().find(it.log()) != null)
        .filter(it -> it.page().number() > finality.mark(it.log()).number())
        .map(PledgedPage::log)
        .collect(Collectors.toCollection(TreeSet::new))
        .stream()
        .toList();
  }

  /** What this seat has pledged and the closing lacks, with as many pages before as fit. */
  List<PledgedPage> uncovered(Closing closing) {
    var byLog = new TreeMap<Integer, Row>();
    closing.rows().forEach(row -> byLog.put(row.log(), row));
    List<Row> rows =
        logs()
            .map(log -> byLog.getOrDefault(log, new Row(log, Head.NONE)))
            .filter(row -> !staysClosed(row.log()) && !covers(row))
            .toList();
    int share = HandoverSection.MAX_UNCOVERED / Math.max(1, rows.size());
    int most = Math.max(SavedMark.MAX_BEFORE + 1, share);
    return rows.stream()
        .flatMap(row -> uncovered(row, most).map(page -> new PledgedPage(row.log(), page)))
        .toList();
  }

  /** Its last pages may be lost, and any before them be the last that was acknowledged. */
  private Stream<Head> uncovered(Row row, int most) {
    int log = row.log();
    long last = pledged(log);
    long covered = Math.max(finalPage(log), isOnLine(log, row.head()) ? row.head().number() : 0);
    long first = Math.min(last, covered + 1);
    // A thief may have led this seat far beyond the pages that were acknowledged.
    int oldest = isSplit(log) ? most / 2 : 0;
    Stream<Head> own =
        Stream.of(
                LongStream.range(first, Math.min(last, first + oldest)),
                LongStream.rangeClosed(Math.max(first, last - most + oldest + 1), last),
                row.heads().mapToLong(Head::number).filter(it -> it > covered))
            .flatMapToLong(numbers -> numbers)
            .distinct()
            .mapToObj(number -> onLine(log, number))
            .flatMap(Stream::ofNullable);
    Stream<Head> unknown = lacksEnd(row) ? Stream.of(row.unknownPage()) : Stream.empty();
    return Stream.of(own, awaited(log).stream(), unknown).flatMap(pages -> pages);
  }

  private Row propose(int log, boolean isLastResort) {
    if (staysClosed(log)) {
      return Objects.requireNonNull(finality.unsettledRow(log));
    }
    if (isLastResort && isSplit(log) && !isGivenUp(log)) {
      long number = Math.max(membership.forkedBy(log) - 1, widelyPledged(log));
      return new Row(log, atMost(log, number), List.of(), oldSeats);
    }
    long reach = reach(log);
    var listed = new TreeSet<>(StatedPages.IN_ORDER);
    listed.addAll(awaited(log));
    if (isLastResort || isGivenUp(log)) {
      vouchedFor(log).filter(it -> it.number() > finalPage(log)).forEach(listed::add);
    }
    long beforeRivals =
        listed.stream()
            .filter(it -> it.number() <= reach && !isOnLine(log, it))
            .mapToLong(it -> Math.min(it.number(), forkedBy(log)) - 1)
            .findFirst()
            .orElse(reach);
    Head head = atMost(log, beforeRivals);
    // Seats whose pledges find no room object, so the closing waits until others have got them.
    var beyond = new TreeSet<>(StatedPages.IN_ORDER);
    listed.reversed().stream()
        .filter(it -> it.number() > head.number())
        .limit(MOST_LISTED)
        .forEach(beyond::add);
    if (isGivenUp(log)) {
      stated.of(log, _ -> true).toList().reversed().stream()
          .filter(it -> it.number() > reach && !listed.contains(it))
          .limit(Math.min(roomOnOneWord(), MOST_LISTED - beyond.size()))
          .forEach(beyond::add);
    }
    var row = new Row(log, head, List.copyOf(beyond), closedBy(log));
    return lacksEnd(row) || (stated.hasUnknownPage(log) && mayLackEnd(row, isLastResort))
        ? row.awaitingAuthor()
        : row;
  }

  private boolean accepts(Row row, boolean isLastResort) {
    int log = row.log();
    if (membership.directory().find(log) == null) {
      return false;
    }
    if (staysClosed(log)) {
      return row.equals(finality.unsettledRow(log));
    }
    if (!isOnLine(log, row.head())
        || !remembers(log)
        || (row.awaitsAuthor() && !mayLackEnd(row, isLastResort))) {
      return false;
    }
    if (isGivenUp(log)) {
      // New seats can jump to a head, but may find no way to a page that is only listed.
      return row.closedBy().equals(closedBy(log))
          && covers(row)
          && unvouched(row) <= roomOnOneWord()
          && (isLastResort || row.head().number() >= pledged(log));
    }
    if (row.isClosed()) {
      return row.closedBy().equals(oldSeats)
          && row.beyond().isEmpty()
          && isLastResort
          && isSplit(log)
          && row.head().number() >= Math.max(finalPage(log), widelyPledged(log));
    }
    return covers(row) && unvouched(row) == 0;
  }

  /** How many of the row's listed pages may be made up. */
  private long unvouched(Row row) {
    int log = row.log();
    if (row.listed().isEmpty()) {
      return 0;
    }
    var known = new TreeSet<>(StatedPages.IN_ORDER);
    known.addAll(awaited(log));
    vouchedFor(log).forEach(known::add);
    return row.listed().stream().filter(it -> !known.contains(it) && !isOnLine(log, it)).count();
  }

  private int roomOnOneWord() {
    return Math.max(1, MOST_ON_ONE_WORD / membership.directory().reporters().size());
  }

  /** A page that is listed alone will be endorsed, so it must be no rival of this seat's. */
  private boolean covers(Row row) {
    int log = row.log();
    long reach = reach(log);
    return row.listed().containsAll(awaited(log))
        && (row.awaitsAuthor() || !lacksEnd(row))
        && row.heads().anyMatch(it -> it.number() >= pledged(log) && isOnLine(log, it))
        && row.listed().stream()
            .filter(it -> it.number() <= reach)
            .map(it -> onLine(log, it.number()))
            .allMatch(own -> own != null && row.listed().contains(own));
  }

  private boolean isUntouched(int log) {
    return pledged(log) == 0
        && finality.unsettledRow(log) == null
        && !isGivenUp(log)
        && !lacksEnd(new Row(log, Head.NONE))
        && remembers(log);
  }

  /** Lost seats may have acknowledged more than the survivors have. Only the author can tell. */
  private boolean lacksEnd(Row row) {
    int log = row.log();
    if (row.isClosed() || !isForcedOn(log)) {
      return !row.isClosed() && finality.awaitsAuthor(log);
    }
    Heartbeat newest = gossip.newest(log);
    return newest == null
        || newest.stampMillis() < seal.stampMillis()
        || row.heads().noneMatch(newest.head()::equals);
  }

  /**
   * Whether an honest seat could find so. The author may never speak again, so a seat that has seen
   * the end first gives the closings that have it their chance.
   */
  private boolean mayLackEnd(Row row, boolean isLastResort) {
    int log = row.log();
    return !row.isClosed()
        && (isForcedOn(log)
            || (isLastResort ? finality.awaitedAuthor(log) : finality.awaitsAuthor(log)));
  }

  private boolean isForcedOn(int log) {
    return !closers.areOldSeats()
        && Forced.is(seal.signed().roster())
        && mayHaveWritten(membership.directory().get(log).sponsor());
  }

  /**
   * Whether a forced roster leaves the log with only what the survivors have. That goes again for a
   * log that an earlier closing has left without an end, since a holder may have come back.
   */
  private boolean isGivenUp(int log) {
    int key = membership.directory().get(log).sponsor();
    List<Reporter> keys = closers.roster().rows();
    if (closers.areOldSeats() || key >= keys.size() || !keys.get(key).retired()) {
      return false;
    }
    Row carried = finality.unsettledRow(log);
    return carried == null
        ? mayHaveWritten(key) || finality.awaitsAuthor(log)
        : !(carried.isClosed() && isSplit(log));
  }

  /** A seat writes before it counts, and the lost seats may have had rosters that these missed. */
  private boolean mayHaveWritten(int key) {
    return !retiredBefore.get(key);
  }

  private boolean staysClosed(int log) {
    Row carried = finality.unsettledRow(log);
    return carried != null && carried.isClosed() && !isGivenUp(log);
  }

  /** A key that is given up may have written on, so its log has no end. */
  private BitSet closedBy(int log) {
    Row carried = finality.unsettledRow(log);
    if (carried != null && carried.isClosed()) {
      return carried.closedBy();
    }
    return isGivenUp(log) && mayHaveWritten(membership.directory().get(log).sponsor())
        ? oldSeats
        : new BitSet();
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

  private long forkedBy(int log) {
    return membership.hasForked(log) ? membership.forkedBy(log) : Long.MAX_VALUE;
  }

  /** The last page that the row must cover. An author's signature counts as its mark. */
  private long pledged(int log) {
    long pledged = finality.pledged(log).number();
    if (isGivenUp(log)) {
      return Math.max(pledged, Math.min(marksAtSeal.get(log), reach(log)));
    }
    Head limit = finality.limit(log);
    return limit != null
        ? limit.number()
        : Math.max(pledged, log == self ? replication.lastSigned() : 0);
  }

  /** How far this seat may speak for its line. Beyond an earlier closing, that can be a thief's. */
  private long reach(int log) {
    Head limit = isGivenUp(log) ? null : finality.limit(log);
    return Math.min(finality.mark(log).number(), limit == null ? Long.MAX_VALUE : limit.number());
  }

  private long finalPage(int log) {
    return finality.finalHead(log).number();
  }

  /** What an earlier closing has listed, and this seat's line has yet to reach. */
  private List<Head> awaited(int log) {
    Row carried = finality.unsettledRow(log);
    if (carried == null) {
      return List.of();
    }
    long reach = reach(log);
    return carried
        .heads()
        .filter(it -> it.number() > finalPage(log))
        .filter(it -> it.number() > reach || !it.equals(finality.onLine(log, it.number())))
        .toList();
  }

  /** An honest seat has pledged each of these. */
  private Stream<Head> vouchedFor(int log) {
    return stated.of(log, seats -> seats.cardinality() > closers.roster().liarsAtMost());
  }

  /**
   * The last page of a split log's line that has the pledges of an acknowledgement, or 0. W of
   * those are honest, so a row that ends there needs nobody else. The author is one of the liars.
   */
  private long widelyPledged(int log) {
    boolean countsAuthor = closers.roster().isSeated(log) && closers.roster().liarsAtMost() > 0;
    int needed = LogQuorums.of(closers.roster()).toAcknowledge() - (countsAuthor ? 1 : 0);
    return stated
        .of(log, seats -> seats.cardinality() - (seats.get(log) ? 1 : 0) >= needed)
        .filter(it -> isOnLine(log, it))
        .mapToLong(Head::number)
        .max()
        .orElse(0);
  }

  /** The line's page of that number, or else the final head. */
  private Head atMost(int log, long number) {
    Head page = number > finalPage(log) ? onLine(log, number) : null;
    return page == null ? finality.finalHead(log) : page;
  }

  private boolean isOnLine(int log, Head page) {
    return page.equals(onLine(log, page.number()));
  }

  private @Nullable Head onLine(int log, long number) {
    return number > reach(log) ? null : finality.onLine(log, number);
  }

  private Stream<Integer> logs() {
    return membership.directory().reporters().stream().map(Reporter::number).sorted();
  }
}
