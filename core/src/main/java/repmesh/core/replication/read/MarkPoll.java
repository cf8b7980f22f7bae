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
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.Detours;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Roster;

/**
 * What other nodes say of one log's end, beyond its final head.
 *
 * <p>An acknowledged page has W marks. So if {@link LogQuorums#toEnd} seats have marks on this
 * node's line, one of them is honest and has marked each acknowledged page.
 *
 * <p>Those of an earlier roster need not meet so many of the present. So until this node has taken
 * the log over, the count must hold among the earlier seats too, where a retired key is silent
 * unless its seat's next key answers for it.
 */
final class MarkPoll {
  private final long id;
  private final int log;
  private final Head sought;
  private final Peers peers;
  private final Clock clock;
  private final Sources sources;
  private final Finality finality;
  private final IntList witnesses;

  private final IntList seats;
  private final Succession succession;
  private final long startMillis;
  private final IntSet waiting = new IntOpenHashSet();
  private final Map<Integer, MarkReport> reports = new TreeMap<>();

  /** For each node, how far it is known to have marked this node's line. */
  private final Int2LongMap marked = new Int2LongOpenHashMap();

  /** For each node, a page of this node's line beyond which it had nothing as the poll began. */
  private final Int2LongMap endsBy = new Int2LongOpenHashMap();

  private long retryMillis;
  private long dueMillis;

  MarkPoll(
      long id,
      int log,
      Head sought,
      Succession succession,
      Peers peers,
      Clock clock,
      Sources sources,
      Finality finality) {
    this.id = id;
    this.log = log;
    this.sought = sought;
    this.peers = peers;
    this.clock = clock;
    this.sources = sources;
    this.finality = finality;
    this.witnesses = sources.witnesses(log);

    this.succession = succession;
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

  /** The term in force as the poll began. */
  long term() {
    return succession.term();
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
    if (clock.uptimeMillis() < dueMillis) {
      return 0;
    }
    dueMillis = clock.uptimeMillis() + ageMillis() / 2;
    if (clock.uptimeMillis() >= retryMillis) {
      retryMillis = clock.uptimeMillis() + Timing.SPREAD_MILLIS;
      waiting.clear();
    }
    int before = waiting.size();
    List.of(witnesses, seats, IntList.of(log), succession.panel()).forEach(this::ask);
    return waiting.size() - before;
  }

  void askBy(Detours.Repeats detours) {
    detours.sendIfDue(seats.intStream(), new AskMark(id, log, sought));
  }

  /** This node's own mark may have moved since the answers came. */
  void reweigh() {
    reports.forEach(this::weigh);
  }

  void answered(int peer, MarkReport report) {
    waiting.remove(peer);
    MarkReport before = reports.put(peer, report);
    // What it said before it had taken the log over says nothing of earlier terms.
    if (before != null
        && (before.term() < report.term()
            || before.coversFormerKey() != report.coversFormerKey())) {
      endsBy.remove(peer);
    }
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
    var quorums = new LogQuorums(seats.size());
    // Where f is 0 the two differ, since a forked author is then one liar too many.
    int needed =
        finality.hasForked(log) && seats.contains(log)
            ? quorums.toBeFinal(true) + 1
            : quorums.toProve();
    if (marked.size() + 1 < needed) {
      return 0;
    }
    return nthLowest(seats.intStream().mapToLong(this::markedForGood), seats.size() - needed + 1);
  }

  /** How many nodes say that they have marked that page of this node's line. */
  int marksOf(long page) {
    return (int) marked.values().longStream().filter(mark -> mark >= page).count();
  }

  private long markedForGood(int seat) {
    if (seat == log) {
      return finality.mark(log).number();
    }
    MarkReport report = reports.get(seat);
    return report != null && report.remembers()
        ? Math.min(marked.get(seat), report.savedThrough())
        : 0;
  }

  /** No page beyond this one of this node's line, and none off it, had been acknowledged. */
  long end() {
    // An author that is heard gets time to answer, since seats may have been put back unawares.
    long byAuthor =
        sources.isSilent(log) || ageMillis() >= Timing.SPREAD_MILLIS ? 0 : endsBy.get(log);
    return Math.max(Math.max(byAuthor, endAmong(seats)), endOfThePast());
  }

  /**
   * Whether W of the newest roster's seats have nothing beyond or off this node's line, and of the
   * keys in force that are not retired, all but so many as can be liars. Of a forked log, no other
   * seat that has answered may differ.
   *
   * @param keepsSeatsLine whether the line is that of this seat's former key. The seat then goes
   *     back on no word, so the keys in force need not answer
   */
  boolean leavesNoOtherLine(boolean keepsSeatsLine) {
    if (finality.hasForked(log)
        && (ageMillis() < Timing.SPREAD_MILLIS
            || seats
                .intStream()
                .anyMatch(it -> it != log && reports.containsKey(it) && !marked.containsKey(it)))) {
      return false;
    }
    IntList newest = succession.newest();
    return newest.intStream().filter(marked::containsKey).count() >= Quorums.wide(newest.size())
        && (keepsSeatsLine
            || seats.intStream().filter(it -> sources.isSeat(it) && !marked.containsKey(it)).count()
                <= Roster.liarsAmong(seats.size()));
  }

  /** Whether every seat has answered, with nothing beyond or off this node's line. */
  boolean isUnanimous() {
    return seats.intStream().allMatch(marked::containsKey);
  }

  /** Whether the sought head is on the lines of more than can be liars, or of most of a group. */
  boolean bearsOutSought(int liars) {
    int doubted =
        succession.pasts().stream()
            .mapToInt(Succession.Past::doubtedMarks)
            .reduce(liars, Math::min);
    return Stream.of(witnesses, seats)
        .anyMatch(group ->
            group
                    .intStream()
                    .mapToObj(reports::get)
                    .filter(it -> it != null && it.hasSought())
                    .count()
                > Math.min(doubted, group.size() / 2));
  }

  boolean hasEveryAnswer() {
    return seats.intStream().allMatch(reports::containsKey);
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
    int needed = new LogQuorums(seats.size()).toVouch();
    List<Head> stated =
        reports.entrySet().stream()
            .filter(it -> it.getKey() != log && sources.isSeat(it.getKey()))
            .map(it -> it.getValue().finalHead())
            .filter(head -> head.number() > settled)
            .toList();
    if (stated.size() < needed) {
      return null;
    }
    return Collections.frequency(stated, said) >= needed
        ? said
        : stated.stream()
            .filter(head -> head.equals(finality.inMemory(log, head.number())))
            .sorted(Comparator.comparingLong(Head::number).reversed())
            .skip(needed - 1L)
            .findFirst()
            .orElse(null);
  }

  private void ask(IntList nodes) {
    peers.send(
        IntArrayList.toList(nodes.intStream().filter(waiting::add)), new AskMark(id, log, sought));
  }

  private void weigh(int peer, MarkReport report) {
    long settled = finality.finalHead(log).number();
    long number = report.mark().number();
    if (number <= settled || report.mark().equals(finality.onLine(log, number))) {
      marked.put(peer, Math.max(marked.get(peer), number));
      if (report.remembers()) {
        endsBy.put(peer, Math.min(endsBy.get(peer), Math.max(number, settled)));
      }
    }
  }

  /** By the author, by an honest seat that has taken the log over, or by each earlier term. */
  private long endOfThePast() {
    if (succession.pasts().isEmpty()) {
      return 0;
    }
    long bySuccessors =
        seats
            .intStream()
            .filter(seat -> says(seat, it -> it.term() >= term()))
            .mapToLong(endsBy::get)
            .sorted()
            .skip(Roster.liarsAmong(seats.size()))
            .findFirst()
            .orElse(Long.MAX_VALUE);
    long byTerms = succession.pasts().stream().mapToLong(this::endIn).max().orElseThrow();
    return Math.min(endsBy.get(log), Math.min(bySuccessors, byTerms));
  }

  /** If too few of its keys are left to meet every majority, it takes all that is left of it. */
  private long endIn(Succession.Past past) {
    IntList left = past.heirs().isEmpty() ? seats : past.heirs();
    long remembering =
        past.heirs()
            .intStream()
            .filter(heir -> past.seats().contains(heir) || says(heir, it -> !it.hasNewDisk()))
            .count();
    return Math.min(
        Math.min(endAmong(past.seats()), endByNextKeys(past)),
        remembering < past.needed() ? Long.MAX_VALUE : endBy(left.intStream(), left.size()));
  }

  /**
   * A thief's receipts are on no machine, and other seats may lie by now. So all but f of the seats
   * that are left must agree too.
   */
  private long endByNextKeys(Succession.Past past) {
    if (past.nextKeys().isEmpty()) {
      return Long.MAX_VALUE;
    }
    IntStream voices =
        past.seats()
            .intStream()
            .map(key -> {
              int next = past.nextKeys().getOrDefault(key, key);
              return says(next, MarkReport::coversFormerKey) ? next : key;
            });
    int allButLiars = Math.max(1, past.heirs().size() - Roster.liarsAmong(seats.size()));
    return Math.max(
        endAmong(IntArrayList.toList(voices)), endBy(past.heirs().intStream(), allButLiars));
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
