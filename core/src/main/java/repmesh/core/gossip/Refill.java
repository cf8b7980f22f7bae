package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/**
 * Fetches from their holders the pages that sweeps no longer bring: those from before a start, and
 * from during a cut or a pause. It asks this node's own disk like any other.
 *
 * <p>A liar can leave holes in its own log at will, and fill them as slowly as it likes. It can do
 * the same with the log of a seat that only liars reach. So missing pages hold up {@link
 * #sweptMillis} without limit only while so many logs lack some that the node is out of touch
 * anyway. The others get a time in proportion to that, and the last few, which may all be liars',
 * half as long again.
 *
 * <p>What the node missed while it was itself away is different, since liars cannot add to it. That
 * is waited for as long as honest holders are likely to have more of it.
 */
final class Refill {
  private static final int MAX_QUESTIONS = 8;
  private static final int MAX_GAPS_OF_LOG = 64;
  private static final int MAX_GAPS = 256;

  /** To list the holders of all logs at once would stall the thread. */
  private static final int BEGUN_PER_QUESTION = 32;

  /** More searches than this are reviewed only every few rounds. */
  private static final int SEARCHES_PER_ROUND = 512;

  /** A holder that is busy says nothing, so it is given up only after so many timeouts in a row. */
  private static final int MAX_TIMEOUTS = 3;

  /** Holders that are merely busy or far away have answered by then. */
  private static final long MOST_UNSERVED_MILLIS = 6 * Timing.PROMISE_MILLIS;

  /** What came of asking a holder. */
  enum Answer {
    MORE,
    /** It may have more, but others are tried first. */
    SLOW,
    SILENT,
    NO_MORE
  }

  private record Question(
      long nonce, long askedMillis, List<PageSearch> searches, List<PageGap> gaps) {}

  private final Peers peers;
  private final Membership membership;
  private final Holdings holdings;
  private final HeardLogs logs;
  private final ItemIntake intake;
  private final LikelyHolders holders;
  private final LostPagePoll lost;
  private final RefetchedPages refetched;
  private final Patience patience;
  private final RandomGenerator random;

  /** By log. The one that was asked for longest ago is first. */
  private final LinkedHashMap<Integer, PageSearch> searches = new LinkedHashMap<>();

  private final Map<Integer, Question> questions = new TreeMap<>();
  private final Int2IntOpenHashMap timeouts = new Int2IntOpenHashMap();

  private long offersSweptMillis = NEVER;
  private long sweptMillis = NEVER;

  /**
   * The last moment at which this node skipped ahead, or had not swept or heard a wide majority for
   * 10 s.
   */
  private long awayMillis = NEVER;

  /** When a holder last gave a full answer, in time or not. */
  private long servedMillis;

  private long lagMillis;
  private boolean isOutOfTouch;
  private int roundsSinceReview;
  private boolean yieldsToReplay;
  private boolean yieldsToHistory;

  Refill(
      Peers peers,
      Membership membership,
      Holdings holdings,
      ItemIntake intake,
      LikelyHolders holders,
      LostPagePoll lost,
      RefetchedPages refetched,
      Patience patience,
      RandomGenerator random) {
    this.peers = peers;
    this.membership = membership;
    this.holdings = holdings;
    this.logs = holdings.logs();
    this.intake = intake;
    this.holders = holders;
    this.lost = lost;
    this.refetched = refetched;
    this.patience = patience;
    this.random = random;
    peers.on(MessageType.REFILL, GossipMessage.Refilled::read, this::onRefilled);
  }

  long sweptMillis() {
    return sweptMillis;
  }

  /**
   * While this node's own disk has pages at hand, to fetch them would cost ten times as much. Only
   * its own log is asked for then, no sweep ends, and no holder is given up.
   */
  void yieldToReplay(boolean yields) {
    yieldsToReplay = yields;
    servedMillis = yields ? patience.nowMillis() : servedMillis;
  }

  /** The same while the certified history comes in. Each quorum that it has need not be found. */
  void yieldToHistory(boolean yields) {
    yieldsToHistory = yields;
    servedMillis = yields ? patience.nowMillis() : servedMillis;
  }

  /** Whether some of those pages are missing, and their holders have not been tried in vain. */
  boolean seeks(int log, long first, long last) {
    PageSearch search = searches.get(log);
    return (search == null || !search.hasFailed()) && logs.lacksAny(logs.of(log), first, last);
  }

  /** Whether so many logs lack pages that the node cannot be in touch. */
  boolean isOutOfTouch() {
    return isOutOfTouch;
  }

  private boolean yields() {
    return yieldsToReplay || yieldsToHistory;
  }

  /** Takes a partner's word for the run of pages that it has heard, if the offer names one. */
  void heardBy(int peer, ItemRef ref) {
    long first = ref.number() - ref.runPages() + 1;
    if (ref.runPages() > 0 && logs.lacksAny(logs.of(ref.reporter()), first, ref.number())) {
      HeardLog log = logs.of(ref.reporter());
      // Half, so that liars cannot make each wait the ground for a longer one.
      long patienceMillis =
          Math.max(patience.timeoutMillis(), Math.min(lagMillis, Timing.PROMISE_MILLIS) / 2);
      searchOf(log)
          .heardBy(peer, shortfall(first, Math.min(ref.number(), log.highest())), patienceMillis);
    }
  }

  /**
   * Whether an offered page is left to the refill. Partners that refill too offer all that they
   * get, and to pull that would bring it twice, and as fast as the news.
   */
  boolean takesOver(int peer, ItemRef ref) {
    PageSearch search = isOutOfTouch ? searches.get(ref.reporter()) : null;
    return search != null
        && (ref.sort() == ItemRef.Sort.PAGE || logs.hasSkipped(ref))
        && !search.log().runs().has(ref.number())
        && search.takesOver(peer, ref.number());
  }

  /**
   * @param offersMillis up to when all that partners offered has come, or is known to be missing
   */
  void round(long offersMillis, long meshMillis) {
    for (int holder : List.copyOf(questions.keySet())) {
      if (patience.hasTimedOut(Objects.requireNonNull(questions.get(holder)).askedMillis)) {
        int inARow = timeouts.addTo(holder, 1) + 1;
        close(holder, _ -> inARow < MAX_TIMEOUTS ? Answer.SLOW : Answer.SILENT);
      }
    }
    awayMillis = logs.skipsAhead() ? meshMillis : awayMillis;
    if (++roundsSinceReview * SEARCHES_PER_ROUND < searches.size()) {
      ask();
      return;
    }
    roundsSinceReview = 0;
    if (meshMillis - Math.min(offersSweptMillis, logs.heardWideMillis()) > Timing.PROMISE_MILLIS) {
      awayMillis = meshMillis;
    }
    logs.all().forEach(this::notice);
    offersSweptMillis = offersMillis;
    searches.values().removeIf(search -> !logs.lacksAny(search.log(), 1, Long.MAX_VALUE));
    ask();
    lost.round(() ->
        searches.values().stream()
            .filter(PageSearch::hasFailed)
            .mapToInt(it -> it.log().reporter()));
    long reachedMillis = Math.min(offersMillis, owedSinceMillis());
    sweptMillis = yields() ? sweptMillis : Math.max(sweptMillis, reachedMillis);
    lagMillis = meshMillis - sweptMillis;
  }

  private void notice(HeardLog log) {
    PageSearch search = searches.isEmpty() ? null : searches.get(log.reporter());
    PageSearch.Shortfall shortfall = search == null ? null : search.shortfall();
    if (search != null && shortfall != null) {
      if (logs.lacksAny(log, shortfall.first(), shortfall.last())) {
        if (wasAwayAt(offersSweptMillis)
            && logs.lacksAny(log, shortfall.last() + 1, log.highest())) {
          search.widen(log.highest());
        }
        return;
      }
      search.settle();
    }
    long first = log.takeFirstUnnoticed();
    if (first <= log.highest() && logs.lacksAny(log, first, log.highest())) {
      // Most such pages are on their way, or about to be offered.
      searchOf(log)
          .begin(
              shortfall(first, log.highest()),
              patience.nowMillis() + 2 * ArrivalFeed.FLIGHT_MILLIS);
    }
  }

  private long owedSinceMillis() {
    long nowMillis = patience.nowMillis();
    Directory directory = membership.directory();
    long[] ages =
        searches.values().stream()
            .filter(search -> directory.get(search.log().reporter()).isSeated())
            .flatMap(search -> Stream.ofNullable(search.shortfall()))
            .mapToLong(shortfall -> nowMillis - shortfall.sinceMillis() + 1)
            .sorted()
            .toArray();
    Roster roster = directory.roster();
    long manyMillis = oldestBut(roster.liarsAtMost(), ages);
    long mostMillis = oldestBut(roster.seatCount() - Quorums.wide(roster), ages);
    isOutOfTouch = mostMillis > 0;
    long owedMillis = Long.MAX_VALUE;
    for (PageSearch search : searches.values()) {
      owedMillis = Math.min(owedMillis, search.holdsSweepsAt(patience, manyMillis, mostMillis));
      PageSearch.Shortfall shortfall = search.shortfall();
      if (shortfall != null && shortfall.sweptMillis() < owedMillis && isAwaited(search)) {
        owedMillis = shortfall.sweptMillis();
      }
    }
    return owedMillis;
  }

  /**
   * Without limit while an honest holder may have pages that their author has not lost. Liars who
   * hold most copies of a log are not waited for longer than its pages matter.
   */
  private boolean isAwaited(PageSearch search) {
    PageSearch.Shortfall shortfall = search.shortfall();
    if (shortfall == null || !wasAwayAt(shortfall.sweptMillis())) {
      return false;
    }
    int liars = membership.directory().roster().liarsAtMost();
    IntPredicate isLive = holder -> peers.isUp(holder) && !logs.isSilent(holder);
    long first = Math.max(shortfall.first(), search.log().lostUpTo() + 1);
    if (search.holdersLeft(isLive) > liars
        && logs.lacksAny(search.log(), first, shortfall.last())) {
      return true;
    }
    return patience.nowMillis() - shortfall.sinceMillis() < logs.memoryMillis()
        && patience.nowMillis() - Math.max(shortfall.sinceMillis(), servedMillis)
            < MOST_UNSERVED_MILLIS
        && search.isUnfinished(peers.self(), liars, isLive);
  }

  /** The last logs may take a moment longer to be heard of than a wide majority's. */
  private boolean wasAwayAt(long millis) {
    return millis <= awayMillis + Timing.HEARTBEAT_MILLIS;
  }

  private static long oldestBut(int skipped, long[] sortedAges) {
    return skipped < sortedAges.length ? sortedAges[sortedAges.length - 1 - skipped] : 0;
  }

  private void ask() {
    // The node is not fresh without its own sensor's verdicts.
    PageSearch own = searches.get(peers.self());
    if (own != null) {
      searches.putFirst(peers.self(), own);
    }
    int begun = 0;
    var fresh = new TreeMap<Integer, Question>();
    int room = holdings.cache().isBusy() ? 0 : (isLate() ? 1 : MAX_QUESTIONS) - questions.size();
    for (PageSearch search : room <= 0 ? List.<PageSearch>of() : List.copyOf(searches.values())) {
      int reporter = search.log().reporter();
      if ((yields() && reporter != peers.self())
          || (search.isToBegin(patience.nowMillis()) && begun++ >= room * BEGUN_PER_QUESTION)) {
        continue;
      }
      int holder =
          search.next(patience.nowMillis(), () -> holdersOf(reporter), () -> isAwaited(search));
      if (holder < 0
          || questions.containsKey(holder)
          || (!fresh.containsKey(holder)
              && (fresh.size() == room || !linkHasRoom(holder, fresh)))) {
        continue;
      }
      List<PageGap> gaps = logs.gaps(search.log(), 1, Long.MAX_VALUE, MAX_GAPS_OF_LOG);
      if (gaps.isEmpty()
          || !(fresh.containsKey(holder) || holders.mayAsk(holder, patience.nowMillis()))) {
        search.asked();
        search.answered(holder, Answer.SILENT);
        continue;
      }
      Question question = fresh.computeIfAbsent(holder, this::newQuestion);
      // An answer is shared among its gaps, so the own log gets one to itself.
      if (question.gaps.size() < MAX_GAPS && !question.searches.contains(own)) {
        search.asked();
        question.searches.add(search);
        question.gaps.addAll(gaps);
        searches.putLast(reporter, search);
      }
    }
    questions.putAll(fresh);
    fresh.forEach((holder, question) ->
        peers.send(
            holder,
            new GossipMessage.AskRefill(question.nonce, logs.horizonMillis(), question.gaps)));
  }

  /** One question always may be asked, so that upkeep yields to it. */
  private boolean linkHasRoom(int holder, Map<Integer, Question> fresh) {
    return holder == peers.self()
        || (questions.isEmpty() && fresh.isEmpty())
        || peers.window().hasRoomForUrgent(0);
  }

  /** Its time runs from when the link can have brought the answer. */
  private Question newQuestion(int holder) {
    long nonce = random.nextLong();
    long busyMillis =
        holder == peers.self() || !peers.isUp(holder)
            ? 0
            : peers.window().askedUrgently(holder, nonce);
    return new Question(
        nonce, patience.nowMillis() + busyMillis, new ArrayList<>(), new ArrayList<>());
  }

  private IntList holdersOf(int log) {
    IntList likely = holders.of(log, timeouts::containsKey);
    if (holdings.disk().shelf().highest(log) == 0) {
      likely.rem(peers.self());
    }
    return likely;
  }

  /** Only pages that were asked for, and now are heard, show that the holder may have more. */
  private void onRefilled(int peer, GossipMessage.Refilled refilled) {
    Question question = questions.get(peer);
    boolean isAnswer = question != null && question.nonce == refilled.nonce();
    intake.takeRefilled(peer, refilled.pages(), isAnswer || lost.awaits(peer, refilled));
    lost.answered(peer, refilled);
    refetched.answered(peer, refilled);
    long bytes = refilled.pages().stream().mapToLong(GossipMessage.Refilled::bytesOf).sum();
    peers.window().answered(peer, refilled.nonce(), 1 + bytes);
    if (refilled.isFull()) {
      servedMillis = patience.nowMillis();
    }
    if (question == null || !isAnswer) {
      return;
    }
    timeouts.remove(peer);
    var useful =
        new TreeSet<>(Comparator.comparingInt(Page::reporter).thenComparingLong(Page::number));
    refilled.pages().stream()
        .filter(page -> question.gaps.stream().anyMatch(gap -> gap.contains(page)))
        .filter(page -> logs.of(page.reporter()).runs().has(page.number()))
        .forEach(useful::add);
    boolean isFull =
        useful.stream().mapToLong(GossipMessage.Refilled::bytesOf).sum()
            >= GossipMessage.Refilled.FULL_BYTES;
    IntSet served = IntOpenHashSet.toSet(useful.stream().mapToInt(Page::reporter));
    boolean isPrompt = !patience.isLate(question.askedMillis);
    close(
        peer,
        log ->
            !isFull
                ? Answer.NO_MORE
                : isPrompt && served.contains(log) ? Answer.MORE : Answer.SLOW);
    // To choose walks all searches, so it is done for several questions at once.
    if (!isLate() && questions.size() <= MAX_QUESTIONS / 2) {
      ask();
    }
  }

  /** A busy node that refills is always a little behind, and would else get few pages a second. */
  private boolean isLate() {
    return logs.backlog().lagMillis() > 2 * Timing.HEARTBEAT_MILLIS + logs.pace().stretchMillis();
  }

  private void close(int holder, IntFunction<Answer> answerForLog) {
    for (PageSearch search : Objects.requireNonNull(questions.remove(holder)).searches) {
      Answer answer = answerForLog.apply(search.log().reporter());
      // Or a liar that serves its own pages would keep the others from saying that they have none.
      boolean takesTurns =
          answer == Answer.MORE
              && holder != peers.self()
              && search.isOverdue(patience.nowMillis())
              && isAwaited(search);
      search.answered(holder, takesTurns ? Answer.SLOW : answer);
    }
  }

  private PageSearch searchOf(HeardLog log) {
    return searches.computeIfAbsent(log.reporter(), _ -> new PageSearch(log));
  }

  private PageSearch.Shortfall shortfall(long first, long last) {
    return new PageSearch.Shortfall(first, last, offersSweptMillis, patience.nowMillis());
  }
}
