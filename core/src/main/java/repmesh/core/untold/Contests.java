package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.AnswerTable;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.Self;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.telling.Teller;

/**
 * Gives this seat's two answers to clears that contest a block.
 *
 * <pre>
 * for its    once
 * own log    all its accusations of the prefix are told
 * held logs  each has answered or has been told for, and no newer quorum outdoes the clears here
 * </pre>
 *
 * <p>A held log that does not answer is silent, whatever else it writes. A witness that lacks some
 * of such a log's pages says so, and answers again once it has told for those too. An answer is
 * owed until this node has heard it in its own log, so neither a withdrawn draft nor a restart
 * loses it.
 */
final class Contests {
  private static final long NOT_YET = Long.MAX_VALUE;

  private static final class Contest {
    final ContestAnswer forOwnLog;
    final ContestAnswer forHeldLogs;
    final long sinceMillis;

    /** The held logs that have not answered. */
    @Nullable IntList unanswered;

    /** They are to be read after this: the contest began, or pages that were lacked came. */
    long readFromMillis;

    /** When all that they owe had been found, and queued. */
    long queuedMillis = NOT_YET;

    /** Those whose accusations of the prefix have been put before all else that they owe. */
    final IntSet putFirst = new IntArraySet();

    /** Those of which this witness lacked pages at that time. */
    IntList lacking = IntList.of();

    /** The same as of the last reading that has ended, which its answers go by. */
    IntList lacked = IntList.of();

    boolean isReading = true;

    /** Whether any reading has ended. */
    boolean areHeldLogsTold;

    /** Until this seat's answers have been seen to name each witnessed log that needs it. */
    boolean mayLeaveOutALog = true;

    boolean owesForOwnLog;
    boolean owesForHeldLogs;

    Contest(Prefix prefix, long sinceMillis) {
      this.forOwnLog = new ContestAnswer(prefix, Scope.OWN_LOG);
      this.forHeldLogs = new ContestAnswer(prefix, Scope.HELD_LOGS);
      this.sinceMillis = sinceMillis;
      this.readFromMillis = sinceMillis;
    }

    Prefix prefix() {
      return forOwnLog.prefix();
    }
  }

  private final Self self;
  private final DecisionEngine decisions;
  private final Teller teller;
  private final ProxyTeller proxy;
  private final SaltedMap<Prefix, Contest> open;
  private IntList witnessed = IntList.of();
  private boolean hasAnswers;
  private boolean waitsForExcerpts;

  Contests(Self self, DecisionEngine decisions, Teller teller, ProxyTeller proxy, Salt salt) {
    this.self = self;
    this.decisions = decisions;
    this.teller = teller;
    this.proxy = proxy;
    this.open = new SaltedMap<>(salt);
  }

  /** Calls nothing back. */
  void contested(Prefix prefix) {
    if (self.reporter().isSeated() && !open.containsKey(prefix)) {
      open.put(prefix, new Contest(prefix, self.nowMillis()));
    }
  }

  void tick() {
    hasAnswers = false;
    waitsForExcerpts = false;
    if (!open.isEmpty() && !witnessed.equals(proxy.witnessedLogs())) {
      // What was read under another roster says nothing of the logs that it has now.
      witnessed = proxy.witnessedLogs();
      List.copyOf(open.values())
          .forEach(it -> open.put(it.prefix(), new Contest(it.prefix(), it.sinceMillis)));
    }
    var unansweredSinceMillis = new Int2LongOpenHashMap();
    IntList held =
        open.values().stream().anyMatch(contest -> contest.unanswered == null)
            ? proxy.heldLogs()
            : IntList.of();
    open.values().removeIf(contest -> !reviewOwnLog(contest, held, unansweredSinceMillis));
    proxy.setUnanswered(unansweredSinceMillis);
    var owesSinceMillis = new Int2LongOpenHashMap();
    open.values().forEach(contest -> reviewHeldLogs(contest, owesSinceMillis));
  }

  boolean hasAnswers() {
    return hasAnswers;
  }

  /** Whether an answer waits for this node's turn to tell for a log. */
  boolean waitsForExcerpts() {
    return waitsForExcerpts;
  }

  /**
   * For the page whose own news have just been chosen. Those that a lift waits for go first.
   *
   * @param room their size at the most
   * @param enough no more are taken once they have this size
   */
  List<ContestAnswer> take(int room, int enough) {
    var taken = new ArrayList<ContestAnswer>();
    int left = room;
    var inTurn = new ArrayList<>(hasAnswers ? open.values() : List.<Contest>of());
    inTurn.sort(Comparator.comparing(contest -> decisions.outdoesItsClears(contest.prefix())));
    for (Contest contest : inTurn) {
      if (room - left >= enough) {
        break;
      }
      if (left > 0 && contest.owesForOwnLog && teller.tellsAllOf(contest.prefix())) {
        taken.add(contest.forOwnLog);
        left--;
      }
      if (left > 0 && mayAnswerForHeldLogs(contest)) {
        ContestAnswer answer = answerForHeldLogs(contest);
        if (answer.size() <= left) {
          taken.add(answer);
          left -= answer.size();
        }
      }
    }
    hasAnswers = false;
    return taken;
  }

  /** Answers for the held logs that are in no page yet, of about that size. They take turns. */
  List<ContestAnswer> unwritten(int enough) {
    var some = new ArrayList<ContestAnswer>();
    int size = 0;
    for (Contest contest : open.values()) {
      if (size >= enough) {
        break;
      }
      if (mayAnswerForHeldLogs(contest)) {
        some.add(answerForHeldLogs(contest));
        size += some.getLast().size();
      }
    }
    some.forEach(answer -> open.getAndMoveToLast(answer.prefix()));
    return some;
  }

  /** Takes such an answer of another seat. No quota bounds it, so only what can count is kept. */
  void heardUnwritten(int seat, ContestAnswer answer, long askedMillis) {
    List<Integer> spokenFor = answer.spokenFor();
    if (spokenFor != null) {
      var kept =
          new ContestAnswer(
              answer.prefix(),
              Scope.HELD_LOGS,
              witnessedBy(seat, spokenFor),
              witnessedBy(seat, answer.lacked()));
      decisions.answeredDirectly(seat, kept, askedMillis);
    }
  }

  private List<Integer> witnessedBy(int seat, List<Integer> logs) {
    return logs.stream()
        .filter(log -> decisions.scales().seats().has(log) && proxy.witnessesOf(log).contains(seat))
        .toList();
  }

  private ContestAnswer answerForHeldLogs(Contest contest) {
    return new ContestAnswer(
        contest.prefix(), Scope.HELD_LOGS, spokenFor(contest), List.copyOf(contest.lacked));
  }

  /** A witnessed log that is not among the unanswered has left nothing here to tell. */
  private List<Integer> spokenFor(Contest contest) {
    long now = self.nowMillis();
    return proxy
        .witnessedLogs()
        .intStream()
        .filter(log -> !decisions.answers().holds(log, contest.forOwnLog, now))
        .filter(log -> !contest.lacked.contains(log))
        .limit(ContestAnswer.MOST_LOGS)
        .boxed()
        .toList();
  }

  private boolean mayAnswerForHeldLogs(Contest contest) {
    return contest.owesForHeldLogs
        && contest.areHeldLogsTold
        && contest.lacked.size() <= ContestAnswer.MOST_LOGS
        && !decisions.outdoesItsClears(contest.prefix());
  }

  /** Also notes the held logs that have not answered. False once nothing is left to do. */
  private boolean reviewOwnLog(Contest contest, IntList held, Int2LongMap unansweredSinceMillis) {
    long now = self.nowMillis();
    Prefix prefix = contest.prefix();
    boolean lasts = decisions.isContestedBlock(prefix);
    // The clears have gone, and with them the need to answer.
    if (!lasts && (decisions.outdoesItsClears(prefix) || !decisions.mayBeContested(prefix))) {
      return false;
    }
    contest.owesForOwnLog = owes(contest.forOwnLog, lasts);
    contest.owesForHeldLogs = owes(contest.forHeldLogs, lasts);
    if (!contest.owesForHeldLogs) {
      contest.mayLeaveOutALog = contest.mayLeaveOutALog && leavesOutALog(contest);
      contest.owesForHeldLogs = contest.mayLeaveOutALog || mayNowSpeakForMore(contest);
    }
    if (!lasts && !contest.owesForOwnLog && !contest.owesForHeldLogs && contest.lacked.isEmpty()) {
      return false;
    }
    hasAnswers |= contest.owesForOwnLog && teller.wantAllOf(prefix, self.uptimeMillis());
    IntList unanswered = contest.unanswered == null ? new IntArrayList(held) : contest.unanswered;
    contest.unanswered = unanswered;
    unanswered.removeIf((int log) -> decisions.answers().holds(log, contest.forOwnLog, now));
    for (int i = 0; i < unanswered.size(); i++) {
      unansweredSinceMillis.mergeLong(unanswered.getInt(i), contest.sinceMillis, Math::min);
    }
    // A review opens it again if the clears come to outdo the block, and in the next term.
    return contest.owesForOwnLog
        || !unanswered.isEmpty()
        || (contest.owesForHeldLogs && !decisions.outdoesItsClears(prefix));
  }

  private void reviewHeldLogs(Contest contest, Int2LongMap owesSinceMillis) {
    IntList unanswered = contest.unanswered;
    if (unanswered == null || (!contest.owesForHeldLogs && contest.lacked.isEmpty())) {
      return;
    }
    // Liars choose when their pages come, so that neither stops a reading nor undoes the last.
    if (!contest.isReading
        && contest.lacked.intStream().anyMatch(log -> !proxy.lacksEntries(log))) {
      contest.isReading = true;
      contest.readFromMillis = self.nowMillis();
      contest.queuedMillis = NOT_YET;
      contest.putFirst.clear();
    }
    if (contest.queuedMillis == NOT_YET
        && unanswered.intStream().allMatch(log -> proxy.hasQueued(log, contest.readFromMillis))) {
      contest.queuedMillis = self.nowMillis();
      contest.lacking = IntArrayList.toList(unanswered.intStream().filter(proxy::lacksEntries));
    }
    if (contest.queuedMillis != NOT_YET && contest.isReading) {
      contest.isReading =
          hurryOverrunLogs(contest, unanswered)
              || unanswered
                  .intStream()
                  .mapToLong(log -> owesSinceMillis.computeIfAbsent(log, proxy::owesSinceMillis))
                  .anyMatch(millis -> millis <= contest.queuedMillis);
      waitsForExcerpts |= contest.isReading;
      if (!contest.isReading) {
        contest.areHeldLogsTold = true;
        contest.lacked = contest.lacking;
      }
    }
    hasAnswers |= mayAnswerForHeldLogs(contest);
  }

  /**
   * Liars can empty the bucket of a dead accuser's log, and keep that of their own empty. So the
   * answer neither goes without such a log nor waits for all of it. Tells whether there was one.
   */
  private boolean hurryOverrunLogs(Contest contest, IntList unanswered) {
    boolean found = false;
    for (int i = 0; i < unanswered.size(); i++) {
      int log = unanswered.getInt(i);
      if (!contest.putFirst.contains(log) && proxy.isOverrun(log)) {
        found = true;
        contest.queuedMillis = self.nowMillis();
        if (proxy.putFirst(log, contest.prefix())) {
          contest.putFirst.add(log);
        }
      }
    }
    return found;
  }

  /** Whether a log that has not answered is in none of its answers, as after a change of roster. */
  private boolean leavesOutALog(Contest contest) {
    AnswerTable answers = decisions.answers();
    long now = self.nowMillis();
    return witnessed.size() <= ContestAnswer.MOST_LOGS
        && witnessed
            .intStream()
            .anyMatch(log ->
                !answers.holds(log, contest.forOwnLog, now)
                    && !answers.speaksFor(self.number(), contest.forHeldLogs, log, now)
                    && !answers.hasLacked(self.number(), contest.forHeldLogs, log, now));
  }

  /** Whether its answers so far leave out a log that is still unanswered, and is lacked no more. */
  private boolean mayNowSpeakForMore(Contest contest) {
    IntList unanswered = contest.unanswered;
    long now = self.nowMillis();
    return unanswered != null
        && unanswered
            .intStream()
            .anyMatch(log ->
                decisions.answers().hasLacked(self.number(), contest.forHeldLogs, log, now)
                    && !decisions.answers().speaksFor(self.number(), contest.forHeldLogs, log, now)
                    && proxy.witnessedLogs().contains(log)
                    && !contest.lacked.contains(log));
  }

  private boolean owes(ContestAnswer answer, boolean lasts) {
    return lasts
        ? !decisions.answers().isRenewed(self.number(), answer, self.nowMillis())
        : !decisions.answers().holds(self.number(), answer, self.nowMillis());
  }
}
