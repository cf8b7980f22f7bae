package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Clock;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.Closers;
import repmesh.core.membership.Closing;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Seal;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Roster;
import repmesh.core.route.Router;

/**
 * What other nodes say of one log's end, beyond its final head.
 *
 * <p>An acknowledged page has W marks. So if {@link LogQuorums#toEnd} seats have marks on this
 * node's line, one of them is honest and has marked each acknowledged page.
 */
final class MarkPoll {
  private final long id;
  private final int log;
  private final Head sought;
  private final Router.Poll route;
  private final Clock clock;
  private final Sources sources;
  private final Finality finality;
  private final IntList witnesses;

  private final Membership membership;
  private final long startMillis;
  private final IntSet waiting = new IntOpenHashSet();
  private final Map<Integer, MarkReport> reports = new TreeMap<>();

  /** For each node, how far it is known to have marked this node's line. */
  private final Int2LongMap marked = new Int2LongOpenHashMap();

  /** For each node, a page of this node's line beyond which it had nothing as the poll began. */
  private final Int2LongMap endsBy = new Int2LongOpenHashMap();

  private long term;
  private IntList seats;
  private long retryMillis;
  private long dueMillis;

  MarkPoll(
      long id,
      int log,
      Head sought,
      Membership membership,
      Router.Poll route,
      Clock clock,
      Sources sources,
      Finality finality) {
    this.id = id;
    this.log = log;
    this.sought = sought;
    this.route = route;
    this.clock = clock;
    this.sources = sources;
    this.finality = finality;
    this.witnesses = sources.witnesses(log);

    this.membership = membership;
    this.term = membership.countingTerm();
    this.seats = sources.seats();
    this.startMillis = clock.uptimeMillis();
    this.retryMillis = startMillis + Timing.SPREAD_MILLIS;
    endsBy.defaultReturnValue(Long.MAX_VALUE);
  }

  long id() {
    return id;
  }

  int log() {
    return log;
  }

  Head sought() {
    return sought;
  }

  int answers() {
    return reports.size();
  }

  long ageMillis() {
    return clock.uptimeMillis() - startMillis;
  }

  /**
   * Asks again whoever has answered, ever more seldom, and now and then the silent too. Returns how
   * many it has asked.
   */
  int askIfDue() {
    route.repeatIfDue(seat -> !waiting.contains(seat), new AskMark(id, log, sought));
    if (clock.uptimeMillis() < dueMillis) {
      return 0;
    }
    dueMillis = clock.uptimeMillis() + ageMillis() / 2;
    if (clock.uptimeMillis() >= retryMillis) {
      retryMillis = clock.uptimeMillis() + Timing.SPREAD_MILLIS;
      waiting.clear();
    }
    int before = waiting.size();
    List.of(witnesses, seats, IntList.of(log)).forEach(this::ask);
    return waiting.size() - before;
  }

  /** This node's own mark may have moved since the answers came. */
  void reweigh() {
    followTerm();
    reports.forEach(this::weigh);
  }

  void answered(int peer, MarkReport report) {
    waiting.remove(peer);
    followTerm();
    if (report.term() != term) {
      return;
    }
    reports.put(peer, report);
    Head said = vouchedFor(report.finalHead());
    if (said != null) {
      finality.adopt(log, said);
      // They were weighed against a line that this node may just have left.
      marked.clear();
      endsBy.clear();
      reweigh();
    }
    weigh(peer, report);
  }

  /** The marks that the nodes state, the most common first, and how many state each. */
  List<Map.Entry<Head, Integer>> statedMarks() {
    List<Head> marks = reports.values().stream().map(MarkReport::mark).toList();
    var counts = new TreeMap<Head, Integer>(PageSearches.BY_BYTES);
    marks.forEach(mark -> counts.merge(mark, 1, Integer::sum));
    return counts.entrySet().stream()
        .sorted(Map.Entry.<Head, Integer>comparingByValue().reversed())
        .toList();
  }

  /** Whether a change of roster has closed the log, so that it never has a known end. */
  boolean isClosed() {
    Closing.Row row = finality.unsettledRow(log);
    return row != null && row.isClosed();
  }

  /** Whether each page of a closed log that can ever be proved leads to a mark that passes. */
  boolean isClosedBelow(Predicate<Head> test) {
    Closing.Row row = finality.unsettledRow(log);
    return row != null
        && row.closedBy().stream()
                .filter(seat -> says(seat, it -> it.remembers() && test.test(it.mark())))
                .count()
            >= new LogQuorums(row.closedBy().cardinality()).toEnd();
  }

  /** Whether any node claims a mark beyond this node's. */
  boolean showsMore() {
    long own = finality.mark(log).number();
    return reports.values().stream().anyMatch(report -> report.mark().number() > own);
  }

  /**
   * The highest page of this node's line that W seats have marked for good, so that no rival can
   * ever be read. The author's signature stands for its mark.
   */
  long proved() {
    Closing.Row row = finality.unsettledRow(log);
    if (row == null || !row.isClosed()) {
      return provedAmong(seats, MarkReport::mayPledge);
    }
    // Only marks from before the change of roster can prove more of a log that it closed.
    return provedAmong(IntArrayList.toList(row.closedBy().stream()), _ -> true);
  }

  /** How many nodes say that they have marked that page of this node's line. */
  int marksOf(long page) {
    return (int) marked.values().longStream().filter(mark -> mark >= page).count();
  }

  private long provedAmong(IntList group, Predicate<MarkReport> counts) {
    var quorums = new LogQuorums(group.size());
    // Where f is 0 the two differ, since a forked author is then one liar too many.
    int needed =
        finality.hasForked(log) && group.contains(log)
            ? quorums.toBeFinal(true) + 1
            : quorums.toProve();
    return marked.size() + 1 < needed
        ? 0
        : nthLowest(
            group.intStream().mapToLong(seat -> markedForGood(seat, counts)),
            group.size() - needed + 1);
  }

  private long markedForGood(int seat, Predicate<MarkReport> counts) {
    if (seat == log) {
      return finality.mark(log).number();
    }
    MarkReport report = reports.get(seat);
    return report != null && report.remembers() && counts.test(report)
        ? Math.min(marked.get(seat), report.savedThrough())
        : 0;
  }

  /** No page beyond this one of this node's line, and none off it, had been acknowledged. */
  long end() {
    // An author that is heard gets time to answer, since seats may have been put back unawares.
    long byAuthor =
        sources.isSilent(log) || ageMillis() >= Timing.SPREAD_MILLIS ? 0 : endsBy.get(log);
    return finality.unsettledRow(log) != null
        ? Long.MAX_VALUE
        : Math.max(byAuthor, endAmong(seats));
  }

  /**
   * Whether all seats but so many as can be liars have nothing beyond or off this node's line. Of a
   * forked log, no other seat that has answered may differ.
   */
  boolean leavesNoOtherLine() {
    if (finality.hasForked(log)
        && (ageMillis() < Timing.SPREAD_MILLIS
            || seats
                .intStream()
                .anyMatch(it -> it != log && reports.containsKey(it) && !marked.containsKey(it)))) {
      return false;
    }
    return seats.intStream().filter(it -> !marked.containsKey(it)).count()
        <= Roster.liarsAmong(seats.size());
  }

  /** Whether every seat has answered, with nothing beyond or off this node's line. */
  boolean isUnanimous() {
    return seats
        .intStream()
        .allMatch(it -> marked.containsKey(it) && says(it, MarkReport::mayPledge));
  }

  boolean hasEveryAnswer() {
    return seats.intStream().allMatch(reports::containsKey);
  }

  /** Whether the sought head is on the lines of more than can be liars, or of most of a group. */
  boolean bearsOutSought(int liars) {
    // A closing waits for every page that a seat has pledged, and proves all that leads to its
    // heads.
    int doubted = finality.mayPledge(log) ? liars : 0;
    return Stream.of(witnesses, seats)
        .anyMatch(group ->
            group
                    .intStream()
                    .mapToObj(reports::get)
                    .filter(it -> it != null && it.hasSought())
                    .count()
                > Math.min(doubted, group.size() / 2));
  }

  /**
   * A new final head that an honest seat must have, or null. Those who missed its checkpoint and
   * took a rival can keep it from turning final again. A seat vouches for all of the line below its
   * final head too, as far as this node can tell that line from its own.
   */
  private @Nullable Head vouchedFor(Head said) {
    long settled = finality.finalHead(log).number();
    if (said.number() <= settled) {
      return null;
    }
    int needed = vouchersNeeded();
    List<Head> stated = laterFinalHeads();
    if (stated.size() < needed) {
      return null;
    }
    if (Collections.frequency(stated, said) >= needed) {
      return said;
    }
    if (sought.number() > settled
        && vouchers()
                .filter(it -> it.hasSought() && it.finalHead().number() >= sought.number())
                .count()
            >= needed) {
      return sought;
    }
    return stated.reversed().stream()
        .filter(head -> head.equals(finality.inMemory(log, head.number())))
        .skip(needed - 1L)
        .findFirst()
        .orElse(null);
  }

  /** The final heads beyond this node's that seats state, the lowest first. */
  List<Head> laterFinalHeads() {
    long settled = finality.finalHead(log).number();
    return vouchers()
        .map(MarkReport::finalHead)
        .filter(head -> head.number() > settled)
        .sorted(Comparator.comparingLong(Head::number))
        .toList();
  }

  /** An author that survives vouches too: it is one seat, and the others may have lagged. */
  private Stream<MarkReport> vouchers() {
    IntList kept = survivors();
    boolean onlyKept = areFew(kept);
    return reports.entrySet().stream()
        .filter(it ->
            (kept != null && kept.contains((int) it.getKey()))
                || (!onlyKept && it.getKey() != log && sources.isSeat(it.getKey())))
        .map(Map.Entry::getValue);
  }

  private int vouchersNeeded() {
    IntList kept = survivors();
    return kept != null && areFew(kept) ? kept.size() / 2 + 1 : toVouch();
  }

  /** Whether the survivors may be too few to vouch. Most of them then do. */
  private boolean areFew(@Nullable IntList kept) {
    return kept != null && kept.size() <= toVouch();
  }

  private int toVouch() {
    return new LogQuorums(seats.size()).toVouch();
  }

  /** The seats that a forced roster keeps, or null if none waits for its closing. */
  private @Nullable IntList survivors() {
    Seal seal = membership.openSeal();
    Closers closers = seal == null ? null : membership.closersFor(seal);
    return closers == null || closers.areOldSeats()
        ? null
        : IntArrayList.toList(seats.intStream().filter(closers.roster()::isSeated));
  }

  private void followTerm() {
    if (term != membership.countingTerm()) {
      term = membership.countingTerm();
      seats = sources.seats();
      reports.clear();
      marked.clear();
      endsBy.clear();
      waiting.clear();
      dueMillis = 0;
    }
  }

  private void ask(IntList nodes) {
    route.ask(
        IntArrayList.toList(nodes.intStream().filter(waiting::add)), new AskMark(id, log, sought));
  }

  private void weigh(int peer, MarkReport report) {
    long settled = finality.finalHead(log).number();
    long number = report.mark().number();
    if (number <= settled || report.mark().equals(finality.onLine(log, number))) {
      marked.put(peer, Math.max(marked.get(peer), number));
      if (report.remembers() && report.mayPledge()) {
        endsBy.put(peer, Math.min(endsBy.get(peer), Math.max(number, settled)));
      }
    }
  }

  private boolean says(int seat, Predicate<MarkReport> test) {
    MarkReport report = reports.get(seat);
    return report != null && test.test(report);
  }

  private long endAmong(IntList group) {
    if (endsBy.size() < new LogQuorums(group.size()).toEnd()) {
      return Long.MAX_VALUE;
    }
    return endBy(group.intStream(), new LogQuorums(group.size()).toEnd());
  }

  private long endBy(IntStream group, int needed) {
    return nthLowest(group.mapToLong(endsBy::get), needed);
  }

  private static long nthLowest(LongStream pages, int nth) {
    return pages.sorted().skip(nth - 1L).findFirst().orElse(Long.MAX_VALUE);
  }
}
