package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.CountedVoters;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/**
 * Says when each warm prefix is to be reviewed. A review reads all of a prefix's evidence, so it is
 * made only when it could change something, and only so many are made at a time.
 */
final class ReviewQueue {
  /** How long a review that cannot block is put off, so that one serves many pages. */
  private static final long BATCH_MILLIS = 100;

  /** Work is counted in verdicts read. A review costs this much even if there are none. */
  private static final long REVIEW_WORK = 50;

  /** About 2 ms. */
  private static final int WORK_PER_STEP = 15_000;

  /** For the reviews that are due, and as much again for those that may block and cannot wait. */
  private static final int WORK_PER_TICK = 400_000;

  /** How far ahead of its share of reviews a seat may get. */
  private static final long BURST_MILLIS = 60_000;

  private static final long RISE_CHECK_MILLIS = 500;
  private static final int SHARDS_PER_TICK = 4;

  private static final int NO_SEARCH = -1;

  /** Reviews a prefix, and returns when to do so again. */
  interface Reviewer {
    long review(WarmPrefix warm, PrefixEvidence evidence, long nowMillis);
  }

  private final HoldTimes times;
  private final Scales scales;
  private final EvidenceStore evidence;
  private final DecisionTable table;
  private final PendingRenewals renewals;
  private final Reviewer reviewer;
  private final LongFunction<Scale> scaleOthersMayUse;
  private final Repeats repeats;
  private final SaltedMap<Prefix, WarmPrefix> warmPrefixes;
  private final SaltedMap<Prefix, WarmPrefix> mayBlock;
  private final SaltedMap<Prefix, WarmPrefix> waitingLifts;
  private final TimerQueue<WarmPrefix> timers = new TimerQueue<>();
  private final Int2LongMap paidUntilMillis = new Int2LongOpenHashMap();
  private final Int2LongMap votesPaidUntilMillis = new Int2LongOpenHashMap();
  private long dueWorkLeft;
  private long urgentWorkLeft = WORK_PER_TICK;
  private long owedFromMillis = NOT_DUE;
  private long unheardFromMillis = NOT_DUE;
  private long checkedRise;
  private long riseCheckedMillis;
  private boolean isSearchDue;

  /** A search goes from the first shard to the last, since those that split move to the end. */
  private int nextShard = NO_SEARCH;

  ReviewQueue(
      HoldTimes times,
      Scales scales,
      EvidenceStore evidence,
      DecisionTable table,
      PendingRenewals renewals,
      Salt salt,
      LongFunction<Scale> scaleOthersMayUse,
      Reviewer reviewer) {
    this.times = times;
    this.scales = scales;
    this.evidence = evidence;
    this.table = table;
    this.renewals = renewals;
    this.reviewer = reviewer;
    this.scaleOthersMayUse = scaleOthersMayUse;
    this.repeats = new Repeats(salt);
    this.mayBlock = new SaltedMap<>(salt);
    this.waitingLifts = new SaltedMap<>(salt);
    this.warmPrefixes = new SaltedMap<>(salt);
  }

  @Nullable WarmPrefix find(Prefix prefix) {
    return warmPrefixes.get(prefix);
  }

  /**
   * Those that were known before a verdict, which may be the first of its stance. Liars have every
   * block to aim at, so its clears are followed from the first.
   */
  @Nullable CountedVoters votersOf(Prefix prefix, Stance stance, boolean isFirst, long nowMillis) {
    CountedVoters voters = repeats.find(prefix, stance);
    if (voters == null && stance == CLEAR && isFirst && table.get(prefix).blocks()) {
      voters = CountedVoters.none(scales, scaleOthersMayUse.apply(nowMillis));
      repeats.keep(prefix, stance, voters, nowMillis);
    }
    return voters;
  }

  /** In place of {@link #counted}, for a repeat that can make no difference under that rise. */
  @Nullable WarmPrefix repeated(Prefix prefix, Stance stance, int bound, long floorRise) {
    WarmPrefix warm = find(prefix);
    if (warm != null) {
      warm.wasPrompted[stance.ordinal()] = true;
      warm.dueRise = Math.min(warm.dueRise, floorRise);
      warm.quorumRise = Math.min(warm.quorumRise, floorRise);
    }
    return bound < scales.leastBound() ? null : warm;
  }

  /** A verdict has taken its stance from one bound to the other. Most are far too cold. */
  @Nullable WarmPrefix counted(
      Prefix prefix,
      Stance stance,
      int seat,
      int confidence,
      int before,
      int bound,
      long nowMillis) {
    if (bound < scales.leastBound()) {
      if (stance == CLEAR) {
        noteFewClears(prefix, before, bound, nowMillis);
      }
      return null;
    }
    if (!scales.isCurrent()) {
      return open(prefix, nowMillis);
    }
    boolean isNew = find(prefix) == null;
    WarmPrefix warm = open(prefix, nowMillis + times.rules().memoryMillis());
    if (isNew && (warm.held.leads(stance) || warm.held.blocks())) {
      timers.hasten(warm, nowMillis);
    }
    if (stance == ATTACK && before < scales.leastBound() && warm.held.leads(CLEAR)) {
      // It may be blocked elsewhere, so the clears want an answer.
      reviewSoon(warm, nowMillis);
    }
    if (!warm.held.leads(stance)) {
      // The verdicts that brought the bound this far were not taken off the shortfall.
      boolean wasCold = isNew || before < scales.leastBound();
      long most = scales.seats().has(seat) ? (long) Weights.FULL * confidence : 0;
      warm.dueRise = wasCold ? 0 : warm.dueRise - most;
      long byBound = scales.rise() + scales.seats().threshold() - (long) Weights.FULL * bound;
      warm.quorumRise = Math.min(warm.quorumRise - most, wasCold ? byBound : Long.MAX_VALUE);
      if (scales.rise() >= warm.dueRise) {
        reviewOrPutOff(warm, stance, seat, isNew, nowMillis);
      }
    } else if (stance == CLEAR || warm.challengedMillis != NOT_DUE) {
      warm.wasPrompted[stance.ordinal()] = true;
      reviewSoon(warm, nowMillis);
    } else {
      long recountMillis = times.recountMillis(warm.held.attackMillis(), nowMillis);
      timers.hasten(warm, Math.max(recountMillis, nowMillis + BATCH_MILLIS));
    }
    return warm;
  }

  /**
   * Liars can hold any number of prefixes just under the floor, and each repeat looks as if it had
   * crossed. Short of a quorum, or of a contest, the review is therefore out of that seat's share.
   * It would only answer a claim, and one that is true is made again.
   */
  private void reviewOrPutOff(
      WarmPrefix warm, Stance stance, int seat, boolean isNew, long nowMillis) {
    warm.isPutOff =
        scales.rise() < warm.quorumRise
            && (stance == ATTACK || warm.held.attackMillis() == NEVER)
            && !(scales.seats().has(seat) && mayPrompt(votesPaidUntilMillis, seat, nowMillis));
    if (warm.isPutOff) {
      return;
    }
    warm.wasPrompted[stance.ordinal()] = true;
    if (stance == ATTACK) {
      mayBlock.putIfAbsent(warm.prefix, warm);
    } else {
      noteOwed(warm);
      timers.hasten(warm, isNew ? nowMillis : nowMillis + BATCH_MILLIS);
    }
  }

  /** A page has been counted. Its verdicts may block, so those reviews are not put off. */
  void reviewWhatMayBlock(long nowMillis) {
    while (!mayBlock.isEmpty()) {
      WarmPrefix warm = mayBlock.removeFirst();
      if (urgentWorkLeft > 0) {
        urgentWorkLeft -= review(warm, nowMillis);
      } else {
        timers.hasten(warm, nowMillis);
      }
    }
  }

  /** A seat says that there is such a quorum. That is worth a look only if there may be. */
  void claimed(int seat, Quorums claim, long nowMillis) {
    if (claim.leadingMillis() > nowMillis + HoldTimes.AHEAD_MILLIS
        || !reaches(claim.prefix(), scales.leastBoundWithForkers())) {
      return;
    }
    WarmPrefix warm = open(claim.prefix(), nowMillis);
    warm.claim(ATTACK, claim.attackMillis());
    warm.claim(CLEAR, claim.clearMillis());
    // To claim still more changes nothing. The evidence for it will call for a review.
    if (!times.isAhead(claim, warm.held, nowMillis) || warm.isOverclaimed(claim.leader())) {
      return;
    }
    boolean mayChangeTheState =
        !warm.held.leads(claim.leader())
            && evidence.bound(warm.prefix, claim.leader()) >= scales.leastBoundWithForkers();
    warm.wasPrompted[claim.leader().ordinal()] |= mayChangeTheState;
    if (mayChangeTheState || mayPrompt(seat, nowMillis)) {
      timers.hasten(warm, nowMillis);
    }
  }

  /** {@code isVouched}: more seats have a notice on it than can be liars, whatever its evidence. */
  void noticed(int seat, Prefix prefix, boolean isVouched, long nowMillis) {
    if (isVouched
        || (reaches(prefix, scales.leastBoundWithForkers()) && mayPrompt(seat, nowMillis))) {
      timers.hasten(open(prefix, nowMillis), nowMillis + BATCH_MILLIS / 2);
    }
  }

  /** The table's row has changed. */
  void decided(Quorums before, Quorums after, long nowMillis) {
    WarmPrefix warm = warmPrefixes.get(after.prefix());
    if (warm != null) {
      warm.held = after;
      // The peers that it has these clears from knew of no block either.
      warm.leadsUnanswered |=
          before.isEmpty()
              && scales.isCurrent()
              && after.leads(CLEAR)
              && after.attackMillis() == NEVER
              && times.rules().profile().holdsBack(scales.seats().count());
      if (!after.hasTheLeaderOf(before)) {
        warm.overtakenMillis = NOT_DUE;
        warm.gatheringMillis = Long.MAX_VALUE;
        warm.liftAttestedMillis = NOT_DUE;
        warm.liftOwedMillis = NOT_DUE;
        warm.unheardMillis = NOT_DUE;
        warm.behindMillis = NOT_DUE;
        warm.supportNotedMillis = NEVER;
        reviewSoon(warm, nowMillis);
      }
    }
  }

  void reviewSoon(WarmPrefix warm, long nowMillis) {
    timers.hasten(warm, nowMillis + BATCH_MILLIS);
  }

  /**
   * Verdicts have come that nobody looked at. Until all are reviewed, the tally is behind. Lifts
   * begin their wait again, since their accusers may have been held up with this node.
   */
  void reviewAll() {
    for (WarmPrefix warm : warmPrefixes.values()) {
      warm.overtakenMillis = NOT_DUE;
      warm.challengedMillis = NOT_DUE;
      timers.hasten(warm, 0);
    }
  }

  /** Verdicts have been forgotten, so their voters' next ones are no repeats. */
  void forgetVoters() {
    repeats.forgetBefore(Long.MAX_VALUE);
  }

  void reviewThose(Predicate<WarmPrefix> test, long nowMillis) {
    warmPrefixes.values().stream().filter(test).forEach(warm -> timers.hasten(warm, nowMillis));
  }

  /** Whether a quorum of clears from before that time has yet to lift its block. */
  boolean owesALiftFrom(long millis) {
    return waitingLifts.values().stream()
        .anyMatch(warm ->
            warm.held.blocks()
                && warm.waitingClearMillis != NEVER
                && warm.waitingClearMillis < millis);
  }

  /** The quorums of clears from before that time that wait for absent seats. */
  List<Quorums> liftsHeldFrom(long millis) {
    return waitingLifts.values().stream()
        .filter(warm -> warm.waitsForAbsentSeats && warm.waitingClearMillis < millis)
        .map(warm -> new Quorums(warm.prefix, NEVER, warm.waitingClearMillis, NEVER))
        .toList();
  }

  /** What comes to light from now on was not owed before that time. */
  void setOwedFrom(long millis) {
    owedFromMillis = millis;
  }

  void setUnheardFrom(long millis) {
    unheardFromMillis = millis;
  }

  long owedFromMillis() {
    return Math.min(owedFromMillis, unheardFromMillis);
  }

  private void noteOwed(WarmPrefix warm) {
    warm.liftOwedMillis = Math.min(warm.liftOwedMillis, owedFromMillis);
    warm.unheardMillis = Math.min(warm.unheardMillis, unheardFromMillis);
  }

  /**
   * A lift is not owed before its clears were logged. Clears that are still on their way may show
   * that this was sooner, and bring another review.
   */
  private void dateTheWait(WarmPrefix warm, PrefixEvidence verdicts) {
    noteOwed(warm);
    if (warm.unheardMillis < warm.liftOwedMillis) {
      long loggedMillis =
          warm.held.blocks() && warm.liftAttestedMillis == NOT_DUE
              ? verdicts.firstReachedMillis(
                  CLEAR, scales.leastBoundWithForkers(), warm.held.attackMillis())
              : NEVER;
      warm.liftOwedMillis = Math.clamp(loggedMillis, warm.unheardMillis, warm.liftOwedMillis);
    }
  }

  /** From when the oldest lift that waits may have been owed. */
  long liftOwedMillis() {
    return waitingLifts.values().stream()
        .mapToLong(warm -> warm.liftOwedMillis)
        .min()
        .orElse(NOT_DUE);
  }

  /** Prefixes that were too cold for a quorum may not be any more. */
  void barFell() {
    isSearchDue = true;
  }

  /** How long the longest overdue review has waited. */
  long lagMillis(long nowMillis) {
    return Math.max(0, nowMillis - Math.min(nowMillis, timers.firstDueMillis()));
  }

  void tick(long nowMillis) {
    // One review can cost more than a tick allows, and is paid for by the next.
    urgentWorkLeft = Math.min(urgentWorkLeft, 0) + WORK_PER_TICK;
    dueWorkLeft = Math.min(dueWorkLeft, 0) + WORK_PER_TICK;
    repeats.forgetBefore(nowMillis - times.rules().memoryMillis());
    if (isSearchDue && nextShard == NO_SEARCH) {
      isSearchDue = false;
      nextShard = 0;
    }
    for (int i = 0; i < SHARDS_PER_TICK && nextShard != NO_SEARCH; i++) {
      search(nextShard, nowMillis);
      nextShard = nextShard + 1 < evidence.shardCount() ? nextShard + 1 : NO_SEARCH;
    }
    if (scales.rise() != checkedRise
        && Math.abs(nowMillis - riseCheckedMillis) >= RISE_CHECK_MILLIS) {
      checkedRise = scales.rise();
      riseCheckedMillis = nowMillis;
      warmPrefixes.values().forEach(warm -> noteRise(warm, nowMillis));
    }
  }

  /** Makes a few of the reviews that are due, and tells whether this tick has room for more. */
  boolean step(long nowMillis) {
    long leftAfterwards = Math.max(0, dueWorkLeft - WORK_PER_STEP);
    for (WarmPrefix due; dueWorkLeft > leftAfterwards && (due = timers.due(nowMillis)) != null; ) {
      dueWorkLeft -= review(due, nowMillis);
    }
    return dueWorkLeft > 0 && timers.due(nowMillis) != null;
  }

  /** Returns the work done. */
  long review(WarmPrefix warm, long nowMillis) {
    PrefixEvidence verdicts = evidence.read(warm.prefix, nowMillis);
    long work = REVIEW_WORK + verdicts.size();
    warm.isPutOff = false;
    renewals.remove(warm);
    long dueMillis = reviewer.review(warm, verdicts, nowMillis);
    boolean waits =
        scales.isCurrent()
            && (warm.held.blocks()
                ? warm.waitingClearMillis != NEVER || warm.liftAttestedMillis != NOT_DUE
                : warm.mayLackABlock);
    if (waits) {
      dateTheWait(warm, verdicts);
      waitingLifts.put(warm.prefix, warm);
    } else {
      warm.liftOwedMillis = NOT_DUE;
      warm.unheardMillis = NOT_DUE;
      if (!waitingLifts.isEmpty()) {
        waitingLifts.remove(warm.prefix);
      }
    }
    noteVoters(warm, ATTACK, verdicts, nowMillis);
    noteVoters(warm, CLEAR, verdicts, nowMillis);
    if (dueMillis == NOT_DUE && !reaches(warm.prefix, scales.leastBound())) {
      timers.schedule(warm, NOT_DUE);
      warmPrefixes.remove(warm.prefix);
    } else {
      long coldMillis = nowMillis + times.rules().memoryMillis();
      timers.schedule(warm, Math.clamp(dueMillis, nowMillis + 1, coldMillis));
    }
    return work;
  }

  /** Of the accusers of a block there is no need, since they call for no review of their own. */
  private void noteVoters(WarmPrefix warm, Stance stance, PrefixEvidence verdicts, long nowMillis) {
    boolean keeps =
        warm.held.blocks()
            ? stance == CLEAR && evidence.bound(warm.prefix, CLEAR) > 0
            : warm.wasPrompted[stance.ordinal()];
    warm.wasPrompted[stance.ordinal()] = false;
    if (keeps && scales.isCurrent()) {
      repeats.keep(
          warm.prefix,
          stance,
          verdicts.voters(stance, scaleOthersMayUse.apply(nowMillis)),
          nowMillis);
    } else {
      repeats.forget(warm.prefix, stance);
    }
  }

  private void noteRise(WarmPrefix warm, long nowMillis) {
    if (checkedRise >= (warm.isPutOff ? warm.quorumRise : warm.dueRise)) {
      timers.hasten(warm, nowMillis);
    } else if (checkedRise >= warm.renewalRise && warm.held.blocks()) {
      // As for a verdict. Nearly every busy block is that close to a newer quorum.
      if (scales.isCurrent()) {
        renewals.add(warm, nowMillis);
      }
      timers.hasten(
          warm, Math.max(nowMillis, times.recountMillis(warm.held.attackMillis(), nowMillis)));
    }
  }

  /** With what forkers may have told others, they may have begun to contest a block. */
  private void noteFewClears(Prefix prefix, int before, int bound, long nowMillis) {
    int least = scales.leastBoundWithForkers();
    WarmPrefix warm = bound >= least ? find(prefix) : null;
    if (warm != null && (before < least || warm.lacksClears)) {
      warm.wasPrompted[CLEAR.ordinal()] = true;
      reviewSoon(warm, nowMillis);
    }
  }

  private void search(int shard, long nowMillis) {
    var found = new ArrayList<Prefix>();
    evidence.forEachReaching(shard, scales.leastBound(), found::add);
    for (Prefix prefix : found) {
      WarmPrefix warm = open(prefix, nowMillis);
      if (!warm.held.blocks() || evidence.bound(prefix, CLEAR) >= scales.leastBound()) {
        timers.hasten(warm, nowMillis);
      }
    }
  }

  private boolean reaches(Prefix prefix, int bound) {
    return evidence.bound(prefix, ATTACK) >= bound || evidence.bound(prefix, CLEAR) >= bound;
  }

  /** The seats share a thousand reviews a second that are made on their word alone. */
  private boolean mayPrompt(int seat, long nowMillis) {
    return mayPrompt(paidUntilMillis, seat, nowMillis);
  }

  private boolean mayPrompt(Int2LongMap paidUntilMillis, int seat, long nowMillis) {
    long paidMillis = Math.max(paidUntilMillis.get(seat), nowMillis);
    if (paidMillis > nowMillis + BURST_MILLIS) {
      return false;
    }
    paidUntilMillis.put(seat, paidMillis + scales.seats().count());
    return true;
  }

  private WarmPrefix open(Prefix prefix, long firstReviewMillis) {
    WarmPrefix warm = warmPrefixes.get(prefix);
    if (warm == null) {
      warm = new WarmPrefix(table.get(prefix), times.rules().lifeMillis());
      warmPrefixes.put(prefix, warm);
      timers.schedule(warm, firstReviewMillis);
    }
    return warm;
  }
}
