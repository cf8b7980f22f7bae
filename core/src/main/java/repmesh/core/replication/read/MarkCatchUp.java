package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import repmesh.core.host.Clock;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;

/**
 * Moves a mark over pages that gossip did not bring, when no final head does. It goes page by page,
 * so each link is checked, and only to a page that other seats have marked. Else liars could lead
 * all but a log's honest holders to a head from which nobody can show the way down.
 */
final class MarkCatchUp {
  private static final int MAX_RUNNING = 16;
  private static final int LOGS_PER_TICK = 64;
  private static final int MAX_REFUSED = 8;
  private static final long LONGEST_BACKOFF_MILLIS = 30_000;

  /** A past that lying witnesses make up comes at no more than so many times its log's quota. */
  private static final int QUOTA_MULTIPLE = 4;

  /**
   * A mark that has stayed where it is since that uptime.
   *
   * @param refused pages that were offered to it, and that too few had marked
   */
  private record Stall(Head mark, long sinceMillis, Backoff backoff, List<Head> refused) {}

  private final Clock clock;
  private final Signatures signatures;
  private final Membership membership;
  private final Finality finality;
  private final Sources sources;
  private final PageSearches searches;
  private final MarkPolls polls;
  private final FinalHeadPolls finalHeads;

  private final Map<Integer, Stall> stalls = new TreeMap<>();
  private final Deque<Integer> unreviewed = new ArrayDeque<>();
  private final IntSet running = new IntOpenHashSet();
  private final Map<Integer, Offered> offers = new TreeMap<>();
  private final Map<Integer, Finality.Extent> exhausted = new TreeMap<>();
  private List<Integer> awaited = List.of();

  private record Offered(List<StoredPage> pages, MarkPoll poll) {}

  MarkCatchUp(
      Clock clock,
      Signatures signatures,
      Membership membership,
      Finality finality,
      Sources sources,
      PageSearches searches,
      MarkPolls polls,
      RandomGenerator random) {

    this.clock = clock;
    this.signatures = signatures;
    this.membership = membership;
    this.finality = finality;
    this.sources = sources;
    this.searches = searches;
    this.polls = polls;
    finalHeads = new FinalHeadPolls(polls, random);
  }

  /** When a checkpoint, or most witnesses, last showed nothing beyond the log's mark. */
  Finality.Extent extent(int log) {
    Finality.Extent endorsed = finality.endorsedExtent(log);
    Finality.Extent asked = exhausted.getOrDefault(log, Finality.Extent.UNKNOWN);
    return asked.uptimeMillis() > endorsed.uptimeMillis() ? asked : endorsed;
  }

  /**
   * @param doubted logs that may have gone on, though nothing shows it
   * @param held logs that cannot wait for the next checkpoint either
   * @param awaitedLogs those of the doubted that hold a change of roster up
   */
  void tick(List<Integer> doubted, Set<Integer> held, List<Integer> awaitedLogs) {
    awaited = awaitedLogs;
    List.copyOf(offers.keySet()).forEach(this::settle);
    finalHeads.tick();
    doubted.forEach(log -> review(log, Timing.TICK_MILLIS));
    held.stream().filter(finality::isBehind).forEach(log -> review(log, Timing.SPREAD_MILLIS));
    if (unreviewed.isEmpty()) {
      membership.directory().reporters().forEach(it -> unreviewed.add(it.number()));
    }
    for (int left = Math.min(LOGS_PER_TICK, unreviewed.size()); left > 0; left--) {
      int log = unreviewed.remove();
      if (finality.isBehind(log)) {
        review(log, Timing.PROMISE_MILLIS);
      }
    }
  }

  private void review(int log, long patienceMillis) {
    boolean isUrgent = patienceMillis < Timing.PROMISE_MILLIS;
    Stall stall = stall(log);
    long stalledMillis = clock.uptimeMillis() - stall.sinceMillis;
    // A mark beyond the pages that this seat has heard holds its ceiling times back.
    long next = stall.mark.number() + 1;
    boolean mayPoll =
        stalledMillis >= patienceMillis
            && polls.hasBudget()
            && (isNamedByAClosing(log) || !sources.awaitsRefill(log, next, next, stalledMillis));
    if (running.size() < (isUrgent ? MAX_RUNNING : MAX_RUNNING / 2)
        && stalledMillis >= Timing.TICK_MILLIS
        && stall.backoff.isDue(clock.uptimeMillis())
        && (mayPoll || finality.markHeader(log) == null)
        && running.add(log)) {
      // A page that a closing names may have one copy left, at a seat that is no holder.
      PageSearches.Reach usual = isUrgent ? PageSearches.Reach.HOLDERS : PageSearches.Reach.FEW;
      fetch(log, stall.mark, isNamedByAClosing(log) ? PageSearches.Reach.ALL : usual);
    }
  }

  /** Whether a closing, proposed or in force, has pages beyond the mark. */
  private boolean isNamedByAClosing(int log) {
    Closing.Row row = finality.unsettledRow(log);
    long mark = finality.mark(log).number();
    return awaited.contains(log) || (row != null && row.last().number() > mark);
  }

  private Stall stall(int log) {
    Head mark = finality.mark(log);
    Stall stall = stalls.get(log);
    if (stall == null || !stall.mark.equals(mark)) {
      long askingAllMillis =
          isNamedByAClosing(log)
              ? Repair.BACKOFF_MILLIS_PER_SEAT * membership.inForce().seatCount()
              : 0;
      var backoff = new Backoff(Math.max(LONGEST_BACKOFF_MILLIS, askingAllMillis));
      stall = new Stall(mark, clock.uptimeMillis(), backoff, new ArrayList<>());
      stalls.put(log, stall);
    }
    return stall;
  }

  private void fetch(int log, Head mark, PageSearches.Reach reach) {
    PageHeader last = finality.markHeader(log);
    long first = last == null ? mark.number() : mark.number() + 1;
    List<Head> refused = stall(log).refused;
    Predicate<List<StoredPage>> accepts =
        pages ->
            (last == null || pages.getFirst().page().header().continues(last, mark.hash()))
                && !refused.contains(pages.getFirst().page().head())
                && pages.getLast().page().signed().isGenuine(membership.directory(), signatures);
    var query =
        new PageSearches.Query(
            log,
            last == null ? mark : Head.NONE,
            Span.pages(first, first + Proof.MAX_PAGES),
            reach,
            accepts);
    searches.findInSpareTime(
        query,
        found -> {
          if (found.pages().isEmpty()) {
            if (isNamedByAClosing(log)) {
              finalHeads.ask(log);
            }
            giveUp(log, found.mostAnswered() && refused.isEmpty());
            refused.clear();
          } else if (last == null) {
            follow(log, found.pages());
          } else {
            // After a refusal, the run may turn onto a dead branch anywhere.
            offer(log, refused.isEmpty() ? found.pages() : found.pages().subList(0, 1));
          }
        });
  }

  private void offer(int log, List<StoredPage> pages) {
    Head sought = pages.getLast().page().head();
    if (polls.hasBudget() && finality.mark(log).number() < sought.number()) {
      MarkPoll poll = polls.open(MarkPolls.Purpose.UPKEEP, log, sought, () -> settle(log));
      offers.put(log, new Offered(pages, poll));
    } else {
      running.remove(log);
      stall(log).backoff.succeeded(clock.uptimeMillis() + Timing.SPREAD_MILLIS);
    }
  }

  private void settle(int log) {
    Offered offered = Objects.requireNonNull(offers.get(log));
    int liars = membership.inForce().liarsAtMost();
    boolean isBorneOut = offered.poll.bearsOutSought(liars);
    if (isBorneOut || offered.poll.ageMillis() >= Timing.SPREAD_MILLIS - Timing.TICK_MILLIS) {
      offers.remove(log);
      polls.close(offered.poll);
      followOrRefuse(log, offered.pages, isBorneOut);
      if (isNamedByAClosing(log)
          && offered.poll.laterFinalHeads().stream()
              .anyMatch(it -> it.number() > finality.mark(log).number())) {
        finalHeads.ask(log);
      }
    }
  }

  private void followOrRefuse(int log, List<StoredPage> pages, boolean isBorneOut) {
    if (isBorneOut) {
      follow(log, pages);
      return;
    }
    List<Head> refused = stall(log).refused;
    if (refused.size() == MAX_REFUSED) {
      refused.clear();
    }
    refused.add(pages.getLast().page().head());
    giveUp(log, false);
  }

  private void follow(int log, List<StoredPage> pages) {
    running.remove(log);
    pages.forEach(stored -> finality.heard(stored.page()));
    Allowance allowance = Allowance.toWrite(membership.directory().roster(), log);
    int entries = pages.stream().mapToInt(it -> it.page().chargedEntries()).sum();
    stall(log)
        .backoff
        .succeeded(
            clock.uptimeMillis()
                + (long) (entries * allowance.quotaEntryMillis() / QUOTA_MULTIPLE));
  }

  private void giveUp(int log, boolean isExhausted) {
    running.remove(log);
    stall(log).backoff.failed(clock.uptimeMillis());
    if (isExhausted) {
      exhausted.put(log, new Finality.Extent(finality.mark(log).number(), clock.uptimeMillis()));
    }
  }
}
