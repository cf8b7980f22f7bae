package repmesh.core.replication.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.LostReceipts;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * Brings this node's marks up to all that earlier rosters, or receipts that it has lost,
 * acknowledged. It also teaches a new key its marks where too few old keys are left for a
 * checkpoint to.
 */
final class LogTakeover {
  private final Membership membership;
  private final Gossip gossip;
  private final Finality finality;
  private final PastRosters past;
  private final LostReceipts lost;
  private final MarkPolls polls;
  private final PageSearches searches;
  private final Predicate<Page> isGenuine;
  private final Map<Integer, MarkPoll> asking = new TreeMap<>();
  private final Deque<Integer> unasked = new ArrayDeque<>();

  /** These may be split for good. */
  private final Every forkedLogs = new Every(3 * MarkPolls.TIMEOUT_MILLIS);

  /** For each log, the last term in which no seat had a page beyond this node's mark. */
  private final Map<Integer, Long> unanimousIn = new TreeMap<>();

  LogTakeover(
      Membership membership,
      Gossip gossip,
      Finality finality,
      PastRosters past,
      LostReceipts lost,
      MarkPolls polls,
      PageSearches searches,
      Predicate<Page> isGenuine) {
    this.searches = searches;
    this.isGenuine = isGenuine;
    this.lost = lost;
    this.membership = membership;
    this.gossip = gossip;
    this.finality = finality;
    this.past = past;
    this.polls = polls;
  }

  /** Marks are kept under a key's id, so those of a new key begin at what the disk proves. */
  void markFromDisk(PageStore pages, IntFunction<Head> savedFinalHead) {
    for (Reporter author : membership.directory().reporters()) {
      int log = author.number();
      if (finality.mark(log).number() == 0 && (author.retired() || !finality.hasLearnt(log))) {
        Head settled = savedFinalHead.apply(log);
        finality.adopt(log, settled);
        long end = pages.shelf().firstMissing(log, settled.number() + 1) - 1;
        StoredPage last =
            end > settled.number() && !(membership.hasForked(log) && finality.hasLearnt(log))
                ? pages.get(log, end)
                : null;
        if (last != null) {
          finality.resume(log, new SavedMark(last.page().head()));
        }
      }
    }
  }

  /** Finds the logs that are left, and forgets the earlier terms once there is none. */
  void review(long uptimeMillis) {
    List<Integer> left =
        membership.directory().reporters().stream()
            .map(Reporter::number)
            .filter(this::isOpen)
            .toList();
    left.stream()
        .filter(this::hasAllOfItsAuthor)
        .forEach(log -> past.tookOver(log, membership.term()));
    if (unasked.isEmpty()) {
      boolean asksOfForks = forkedLogs.isDue(uptimeMillis);
      left.stream().filter(log -> asksOfForks || !membership.hasForked(log)).forEach(unasked::add);
    }
    if (!past.isEmpty() && left.stream().noneMatch(past::owes)) {
      long term = membership.term();
      finality.syncMarks(() -> {
        membership.tookOverBefore(term);
        past.membershipChanged();
      });
    }
  }

  void tick() {
    asking.values().removeIf(this::settle);
    while (!unasked.isEmpty() && polls.hasBudget()) {
      int log = unasked.remove();
      if (isOpen(log) && !asking.containsKey(log)) {
        asking.put(log, polls.open(MarkPolls.Purpose.UPKEEP, log, Head.NONE, () -> {}));
      }
    }
  }

  /** The logs of which others have marked more. */
  List<Integer> lagging() {
    return asking.values().stream().filter(MarkPoll::showsMore).map(MarkPoll::log).toList();
  }

  /** Whether a seat that is left may have pages of an earlier term beyond this node's mark. */
  boolean mayLack(int log) {
    return past.owes(log) && unanimousIn.getOrDefault(log, 0L) < membership.term();
  }

  private boolean isOpen(int log) {
    return past.owes(log)
        || !finality.hasLearnt(log)
        || (lost.of(log) && !membership.hasForked(log));
  }

  /**
   * What an author signs once it goes by the present term, the present seats acknowledge. One that
   * may have been put back vouches for nothing.
   */
  private boolean hasAllOfItsAuthor(int log) {
    Heartbeat newest = gossip.newest(log);
    return newest != null
        && membership.isOfThisTerm(newest)
        && newest.sections().get(Sections.Tag.UNSURE_END, _ -> true) == null
        && newest.head().equals(finality.mark(log));
  }

  /** Seats can have marked a page that is on no disk. The log's end then stays unknown. */
  private void seekNextPage(int log, long term) {
    long next = finality.mark(log).number() + 1;
    searches.find(
        new PageSearches.Query(
            log,
            Head.NONE,
            Span.pages(next, next),
            PageSearches.Reach.ALL,
            pages -> isGenuine.test(pages.getFirst().page())),
        found -> {
          if (found.isExhaustive()) {
            unanimousIn.merge(log, term, Math::max);
          }
        });
  }

  /** Tells whether the poll is over. */
  private boolean settle(MarkPoll poll) {
    int log = poll.log();
    boolean isLate = poll.ageMillis() >= MarkPolls.TIMEOUT_MILLIS;
    if (!finality.hasLearnt(log)
        && (isLate || !poll.showsMore())
        && poll.leavesNoOtherLine(past.seemsToCoverFormerKey(log))) {
      finality.learn(log);
    }
    boolean hasEnd = poll.end() != Long.MAX_VALUE;
    if (hasEnd) {
      past.tookOver(log, poll.term());
    }
    if (poll.isUnanimous()) {
      unanimousIn.put(log, poll.term());
    } else if (isLate && mayLack(log) && poll.hasEveryAnswer()) {
      seekNextPage(log, poll.term());
    }
    boolean makesGood = lost.of(log) && (hasEnd || poll.isUnanimous());
    if (makesGood) {
      finality.syncMarks(() -> lost.madeGood(log));
    }
    boolean isOver = isLate || makesGood || !isOpen(log) || poll.term() != membership.term();
    if (isOver) {
      polls.close(poll);
    }
    return isOver;
  }
}
