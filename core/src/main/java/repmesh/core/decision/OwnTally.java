package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.trust.Weights;

/**
 * Finds quorums in this node's own evidence, at the threshold and on its own weights.
 *
 * <p>A newer attack quorum counts at once. A clear quorum that would lift a block first waits for
 * the accusers' answer: they tell little of a prefix that is blocked, and liars can top up old
 * clears in an instant. Unless the honest clears of the last seconds are a quorum by themselves, it
 * waits until the seats that have neither answered nor been spoken for are too few to matter.
 *
 * <p>A later page is no answer by itself, since its author may not have read the clears. It has to
 * name the prefix ({@link ContestAnswer}). The waits are only for accusations that are on their
 * way.
 *
 * <p>In any mesh, clears that took long to gather also wait while logs that are out of reach may
 * have outdone them meanwhile ({@link HiddenPages}).
 */
final class OwnTally {
  /** Time for a page of every accuser, in a mesh that keeps up. */
  private static final long ANSWER_MILLIS = 3_000;

  /** Longer, so that a contest does not flap, yet short enough for the newer quorum to win. */
  private static final long CONTESTED_MILLIS = 7_000;

  /**
   * Clears that were complete so soon after their time lift whoever is absent. No accusations that
   * outdo them are owed here by the end of their wait.
   */
  private static final long GATHERING_MILLIS = 7_000;

  /** A node lifts by itself only well within that, so that all others can back what it has done. */
  private static final long OWN_GATHERING_MILLIS = GATHERING_MILLIS - 2_000;

  /** A quorum whose evidence goes sooner than this is left alone: others could not check it. */
  private static final long CHECKING_MILLIS = 25_000;

  private static final long LAG_CHECK_MILLIS = 1_000;

  /** Lifts that wait for long are looked at ever less often, since there may be many. */
  private static final int LOOK_AGAIN_DIVISOR = 16;

  private final Rules rules;
  private final int ownSeat;
  private final Scales scales;
  private final AnswerTable answers;
  private final Int2LongMap spokeMillis = new Int2LongOpenHashMap();
  private IntFunction<IntList> witnessesOf = _ -> IntList.of();
  private UnreadEntries unread = UnreadEntries.NONE;
  private HiddenPages hidden = HiddenPages.NONE;
  private boolean waitsToLift;
  private long toldMillis = Long.MAX_VALUE;
  private long[] answeredMillis = {};

  /** When the node last came back. */
  private long backMillis = NEVER;

  OwnTally(Rules rules, int ownSeat, Scales scales, AnswerTable answers) {
    this.answers = answers;
    this.rules = rules;
    this.ownSeat = ownSeat;
    this.scales = scales;
  }

  /**
   * A node that has been away cannot tell how long ago the others began to wait. It still waits for
   * accusers that may be quiet, since they may have been away too.
   */
  void setWaitsToLift(boolean waits) {
    waitsToLift = waits;
  }

  void cameBack(long nowMillis) {
    backMillis = nowMillis;
  }

  void setHiddenPages(HiddenPages hidden) {
    this.hidden = hidden;
  }

  void setToldUntil(long millis) {
    toldMillis = millis;
  }

  void setAnsweredUntil(long[] ascendingMillis) {
    answeredMillis = ascendingMillis;
  }

  void setWitnesses(IntFunction<IntList> witnessesOf) {
    this.witnessesOf = witnessesOf;
  }

  void setUnreadEntries(UnreadEntries unread) {
    this.unread = unread;
  }

  void spoke(int seat, long stampMillis) {
    spokeMillis.put(seat, stampMillis);
  }

  /** The newest quorums that this node may act on now. */
  Quorums count(WarmPrefix warm, PrefixEvidence evidence, long nowMillis) {
    Quorums held = warm.held;
    long attackMillis = find(ATTACK, held, evidence, nowMillis);
    long clearMillis = find(CLEAR, held, evidence, nowMillis);
    boolean wouldLift = held.blocks() && CLEAR.wins(clearMillis, attackMillis);
    warm.overtakenMillis = wouldLift ? Math.min(warm.overtakenMillis, nowMillis) : NOT_DUE;
    warm.overtakingMillis = clearMillis;
    warm.gatheringMillis =
        wouldLift
            ? Math.min(warm.gatheringMillis, lastClearMillis(warm, evidence) - clearMillis)
            : Long.MAX_VALUE;
    boolean waits = wouldLift && nowMillis < liftMillis(warm, evidence, nowMillis);
    warm.leadsUnanswered |=
        held.isEmpty() && accusersMayBeQuiet() && CLEAR.wins(clearMillis, attackMillis);
    warm.waitingClearMillis = waits ? clearMillis : NEVER;
    warm.waitsForAbsentSeats = waits && waitsForAbsentSeats(warm, evidence, nowMillis);
    return new Quorums(warm.prefix, attackMillis, waits ? NEVER : clearMillis, NEVER);
  }

  long newestAttackMillis(Quorums held, PrefixEvidence evidence, long nowMillis) {
    return find(ATTACK, held, evidence, nowMillis);
  }

  /** When the clears that have overtaken a block may lift it. */
  long liftMillis(WarmPrefix warm, PrefixEvidence evidence, long nowMillis) {
    if (warm.overtakenMillis == NOT_DUE || !warm.held.blocks()) {
      return NOT_DUE;
    }
    if (waitsForAbsentSeats(warm, evidence, nowMillis)) {
      return lookForAbsentSeatsMillis(warm.overtakenMillis, nowMillis);
    }
    if (!waitsToLift && !accusersMayBeQuiet() && toldMillis >= nowMillis) {
      return warm.overtakenMillis;
    }
    long contestMillis = waitsToLift && warm.held.clearMillis() != NEVER ? CONTESTED_MILLIS : 0;
    return Math.max(
        answeredMillis(
            warm.prefix, warm.overtakenMillis, warm.overtakingMillis, evidence, nowMillis),
        Math.min(warm.overtakenMillis, warm.liftOwedMillis) + contestMillis);
  }

  /** Whether clears that have overtaken a block cannot lift it without notices. */
  boolean waitsForAbsentSeats(WarmPrefix warm, PrefixEvidence evidence, long nowMillis) {
    return mayBeOutdone(warm, warm.overtakingMillis, OWN_GATHERING_MILLIS, evidence, nowMillis);
  }

  /** When this node may back clears of that time, which were a reason to speak at the first. */
  long backingMillis(
      WarmPrefix warm,
      long askedMillis,
      long clearMillis,
      PrefixEvidence evidence,
      long nowMillis) {
    boolean hasLifted = warm.held.attackMillis() != NEVER && warm.held.clearMillis() >= clearMillis;
    return !hasLifted && mayBeOutdone(warm, clearMillis, GATHERING_MILLIS, evidence, nowMillis)
        ? lookForAbsentSeatsMillis(askedMillis, nowMillis)
        : answeredMillis(warm.prefix, askedMillis, clearMillis, evidence, nowMillis);
  }

  /**
   * Clears that led here first may have been topped up against a block that others hold, and that
   * its quiet accusers are about to renew. Returns when to look again, for as long as that may be.
   */
  long reviewUnanswered(WarmPrefix warm, PrefixEvidence evidence, long nowMillis) {
    Quorums held = warm.held;
    warm.mayLackABlock = false;
    warm.leadsUnanswered &= !held.blocks();
    if (!warm.leadsUnanswered
        || !held.leads(CLEAR)
        || evidence.since(ATTACK, scales.heads(), 0) < scales.leastBound()
        || evidence.since(CLEAR, scales.heads(), 0) < scales.leastBound()) {
      return NOT_DUE;
    }
    warm.doubtedMillis = Math.min(warm.doubtedMillis, nowMillis);
    long dueMillis =
        answeredMillis(warm.prefix, warm.doubtedMillis, held.clearMillis(), evidence, nowMillis);
    warm.mayLackABlock = nowMillis < dueMillis;
    warm.leadsUnanswered = warm.mayLackABlock;
    return warm.mayLackABlock ? dueMillis : NOT_DUE;
  }

  boolean accusersMayBeQuiet() {
    return rules.profile().holdsBack(scales.seats().count());
  }

  /**
   * When accusers will have been heard, that clears gave a reason to speak at the first time. While
   * too few nodes are telling for that to be known, it is when to look again.
   */
  long answeredMillis(
      Prefix prefix, long askedMillis, long clearMillis, PrefixEvidence evidence, long nowMillis) {
    if (toldMillis < askedMillis + ANSWER_MILLIS / 2
        && nowMillis >= askedMillis + ANSWER_MILLIS
        && haveAnsweredThemselves(prefix, askedMillis, clearMillis, evidence, nowMillis)) {
      return askedMillis + ANSWER_MILLIS;
    }
    long dueMillis = dueMillis(askedMillis, toldMillis, nowMillis);
    if (nowMillis < dueMillis || needsNoLiar(askedMillis, evidence)) {
      return dueMillis;
    }
    long harmless = harmlessSeats(clearMillis, evidence);
    if (harmless >= answeredMillis.length) {
      return dueMillis;
    }
    BitSet own = seatsThatAnswered(prefix, Scope.OWN_LOG, nowMillis);
    var window = new UnreadEntries.Window(prefix, clearMillis, askedMillis + ANSWER_MILLIS);
    if (areSpokenFor(window, own, evidence, nowMillis)) {
      return dueMillis;
    }
    return answeredMillis.length - own.cardinality() <= harmless
        ? pagesHeardMillis(askedMillis, clearMillis, evidence, nowMillis)
        : lookAgainMillis(askedMillis, nowMillis);
  }

  /**
   * The same for clears of a prefix that this node does not block. Others may, and one honest
   * notice beside the liars' would lift it for them all.
   */
  long answeredElsewhereMillis(
      WarmPrefix warm, long clearMillis, PrefixEvidence evidence, long nowMillis) {
    if (!accusersMayBeQuiet() || warm.clearedMillis == NOT_DUE) {
      return 0;
    }
    return evidence.since(ATTACK, scales.heads(), 0) >= scales.leastBound()
            || warm.held.attackMillis() != NEVER
        ? backingMillis(warm, warm.clearedMillis, clearMillis, evidence, nowMillis)
        : dueMillis(warm.clearedMillis, toldMillis, nowMillis);
  }

  /** The same by the stamps of their pages alone, for clears that nobody is going to answer. */
  long pagesHeardMillis(
      long askedMillis, long clearMillis, PrefixEvidence evidence, long nowMillis) {
    long heardMillis =
        needsNoLiar(askedMillis, evidence)
            ? toldMillis
            : Math.min(toldMillis, allThatMatterMillis(clearMillis, evidence));
    return dueMillis(askedMillis, heardMillis, nowMillis);
  }

  private long dueMillis(long askedMillis, long heardMillis, long nowMillis) {
    // The lag is that of this moment. Just after a cut it is long, and is about to fall.
    long byLagMillis =
        Math.min(
            askedMillis + scales.lagMillis() + ANSWER_MILLIS / 2, nowMillis + LAG_CHECK_MILLIS);
    long dueMillis = Math.max(askedMillis + ANSWER_MILLIS, byLagMillis);
    return heardMillis >= askedMillis + ANSWER_MILLIS / 2
        ? dueMillis
        : Math.max(dueMillis, lookAgainMillis(askedMillis, nowMillis));
  }

  /** How much more it takes, at least, before another review could change anything. */
  long shortfall(WarmPrefix warm, PrefixEvidence evidence, Scale othersMayUse) {
    Quorums held = warm.held;
    long floor = scales.seats().floor();
    long shortfall = Long.MAX_VALUE;
    if (!held.leads(CLEAR)) {
      // Clears that are overtaken count too: they end local decisions, and make a contest.
      shortfall = floor - peak(CLEAR, evidence, othersMayUse, floor, held.clearMillis());
    }
    if (!held.blocks()) {
      boolean isClaimed = warm.hasClaimBeyondItsOwn(ATTACK);
      long bar = isClaimed ? floor : bar();
      Scale scale = isClaimed ? othersMayUse : scales.current();
      long afterMillis = Math.max(NEVER, held.clearMillis() - 1);
      shortfall = Math.min(shortfall, bar - peak(ATTACK, evidence, scale, bar, afterMillis));
    }
    return Math.max(1, shortfall);
  }

  /** The same for a quorum by this node's own tally, of a stance that does not lead. */
  long quorumShortfall(Quorums held, PrefixEvidence evidence) {
    long afterMillis = Math.max(NEVER, held.clearMillis() - 1);
    long attack = peak(ATTACK, evidence, scales.current(), bar(), afterMillis);
    long clear = held.leads(CLEAR) ? 0 : peak(CLEAR, evidence, scales.current(), bar(), NEVER);
    return Math.max(1, bar() - Math.max(attack, clear));
  }

  /** How much more it takes, at least, for a newer quorum than the one that blocks. */
  long renewalShortfall(Quorums held, PrefixEvidence evidence) {
    return Math.max(1, bar() - evidence.since(ATTACK, scales.current(), held.attackMillis() + 1));
  }

  private static long lookAgainMillis(long askedMillis, long nowMillis) {
    return nowMillis + 1 + (nowMillis - askedMillis) / LOOK_AGAIN_DIVISOR;
  }

  /**
   * Whether all but a harmless few have left nothing untold, and their logs are here to beyond the
   * time of asking. That rests on no holder and no timer, so it holds however late the mesh is.
   */
  private boolean haveAnsweredThemselves(
      Prefix prefix, long askedMillis, long clearMillis, PrefixEvidence evidence, long nowMillis) {
    BitSet own = seatsThatAnswered(prefix, Scope.OWN_LOG, nowMillis);
    long unheard =
        IntStream.range(0, scales.seats().limit())
            .filter(this::counts)
            .filter(seat ->
                (accusersMayBeQuiet() && !own.get(seat))
                    || spokeMillis.get(seat) < askedMillis + ANSWER_MILLIS / 2)
            .count();
    return unheard <= harmlessSeats(clearMillis, evidence);
  }

  /**
   * Whether accusations that this node cannot have heard may have outdone the clears before those
   * were complete. Clears that are a quorum without the liars have not been topped up.
   */
  private boolean mayBeOutdone(
      WarmPrefix warm,
      long clearMillis,
      long slackMillis,
      PrefixEvidence evidence,
      long nowMillis) {
    if (clearMillis == NEVER) {
      return false;
    }
    long lastMillis = lastClearMillis(warm, evidence);
    boolean isOvertaken = warm.overtakenMillis != NOT_DUE;
    // Liars can leave clears at the floor, and claim them only once they have hidden something.
    long completeMillis =
        isOvertaken
            ? Math.min(warm.overtakenMillis, lastMillis)
            : Math.min(warm.liftClaimedMillis, nowMillis);
    long gatheringMillis =
        isOvertaken ? warm.gatheringMillis : Math.max(completeMillis, lastMillis) - clearMillis;
    return gatheringMillis > slackMillis
        && evidence.quorumMillis(CLEAR, scales.current(), scales.seats().beyondTheLiars(), NEVER)
            <= evidence.quorumMillis(ATTACK, scales.current(), scales.seats().floor(), NEVER)
        && mayOutdo(
            hidden.logsBetween(clearMillis, completeMillis, backMillis), clearMillis, evidence);
  }

  /** Liars choose their stamps, so it goes by when that came. */
  private static long lastClearMillis(WarmPrefix warm, PrefixEvidence evidence) {
    return Math.max(warm.heardMillis(CLEAR), evidence.newestMillis(CLEAR));
  }

  private static long lookForAbsentSeatsMillis(long askedMillis, long nowMillis) {
    return Math.min(
        nowMillis + LAG_CHECK_MILLIS,
        Math.max(askedMillis + ANSWER_MILLIS, lookAgainMillis(askedMillis, nowMillis)));
  }

  private boolean needsNoLiar(long askedMillis, PrefixEvidence evidence) {
    return evidence.since(CLEAR, scales.current(), askedMillis - ANSWER_MILLIS)
        >= scales.seats().beyondTheLiars();
  }

  /**
   * Whether the logs that have neither answered nor been told for cannot outdo the clears. It takes
   * as many holders as a round of telling does. But those who answer first are those who hold no
   * such log, so it also takes most of the witnesses of each that have answered at all.
   *
   * <p>A witness does not speak for a log that has answered it, whose page may only be late here.
   * Nor does it for one of which it lacks pages. Liars can seal pages that nobody gets, so that is
   * overlooked once those who have not answered could all be liars.
   *
   * <p>All that is only for pages that may be late here, since the witnesses may be liars. What the
   * pages that are here have left untold, this node must have read itself.
   */
  private boolean areSpokenFor(
      UnreadEntries.Window window, BitSet own, PrefixEvidence evidence, long nowMillis) {
    BitSet holders = seatsThatAnswered(window.prefix(), Scope.HELD_LOGS, nowMillis);
    if (holders.cardinality() <= 2 * scales.seats().liarsAtMost()) {
      return false;
    }
    var answer = new ContestAnswer(window.prefix(), Scope.HELD_LOGS);
    var doubted = new BitSet();
    unanswered(own)
        .filter(log -> !mostWitnessesSpeakFor(log, answer, own, holders, nowMillis))
        .forEach(doubted::set);
    if (mayOutdo(doubted, window.sinceMillis(), evidence)) {
      return false;
    }
    unanswered(own).filter(log -> unread.mayAccuse(log, window)).forEach(doubted::set);
    if (!mayOutdo(doubted, window.sinceMillis(), evidence)) {
      return true;
    }
    unanswered(own).forEach(log -> unread.read(log, window));
    return false;
  }

  private IntStream unanswered(BitSet own) {
    return IntStream.range(0, scales.seats().limit()).filter(log -> counts(log) && !own.get(log));
  }

  private boolean mostWitnessesSpeakFor(
      int log, ContestAnswer answer, BitSet own, BitSet holders, long nowMillis) {
    int liars = scales.seats().liarsAtMost();
    boolean overlooksLacked = answeredMillis.length - holders.cardinality() <= liars;
    int through = 0;
    int atWork = 0;
    for (int seat : witnessesOf.apply(log)) {
      if (holders.get(seat)
          && (answers.speaksFor(seat, answer, log, nowMillis)
              || (overlooksLacked && answers.hasLacked(seat, answer, log, nowMillis)))) {
        through++;
      } else if (holders.get(seat) || own.get(seat)) {
        atWork++;
      }
    }
    return atWork == 0 || through > Math.min(atWork, liars);
  }

  /**
   * Whether a quorum would be newer than the clears, if those logs held certain accusations. Some
   * node would have to find it at the threshold, and no seat weighs more than in full there. So
   * liars hold up only a lift that they could have outdone by accusing.
   */
  private boolean mayOutdo(BitSet doubted, long clearMillis, PrefixEvidence evidence) {
    Seats seats = scales.seats();
    long forkers =
        IntStream.range(0, seats.limit()).filter(seats::has).filter(scales::hasForked).count();
    long certain = (long) doubted.cardinality() * Entry.CERTAIN;
    long weighed = evidence.since(ATTACK, scales.current().without(doubted), clearMillis);
    long heads = evidence.since(ATTACK, scales.heads().without(doubted), clearMillis);
    return certain > 0
        && weighed + certain * Weights.FULL >= seats.floor()
        && (heads + certain + forkers * Entry.CERTAIN) * Weights.FULL >= seats.threshold();
  }

  private BitSet seatsThatAnswered(Prefix prefix, Scope scope, long nowMillis) {
    var seats = new BitSet();
    answers.seatsThatGave(new ContestAnswer(prefix, scope), nowMillis).stream()
        .filter(this::counts)
        .forEach(seats::set);
    return seats;
  }

  private boolean counts(int seat) {
    return scales.seats().has(seat) && !scales.hasForked(seat);
  }

  /** Up to when so many seats have answered that the others cannot outdo a quorum of that time. */
  private long allThatMatterMillis(long clearMillis, PrefixEvidence evidence) {
    long harmless = harmlessSeats(clearMillis, evidence);
    return harmless >= answeredMillis.length ? Long.MAX_VALUE : answeredMillis[(int) harmless];
  }

  /** So many cannot outdo a quorum of clears of that time, whatever they hold back. */
  private long harmlessSeats(long clearMillis, PrefixEvidence evidence) {
    long lacking = scales.seats().floor() - evidence.since(ATTACK, scales.current(), clearMillis);
    return Math.max(0, lacking - 1) / ((long) Weights.FULL * Entry.CERTAIN);
  }

  /** Nobody follows a node without a seat, so it leaves the edge of the threshold to the seats. */
  private long bar() {
    Seats seats = scales.seats();
    return seats.has(ownSeat) ? seats.threshold() : seats.beyondDoubt();
  }

  private long find(Stance stance, Quorums held, PrefixEvidence evidence, long nowMillis) {
    long heldMillis = held.millisOf(stance);
    long afterMillis = Math.max(heldMillis, nowMillis - rules.memoryMillis() + CHECKING_MILLIS);
    return Math.max(
        heldMillis, evidence.quorumOfItsTimeMillis(stance, scales.current(), bar(), afterMillis));
  }

  /** More than a life of verdicts is held, and their sum can stay over the bar with no quorum. */
  private long peak(
      Stance stance, PrefixEvidence evidence, Scale scale, long bar, long afterMillis) {
    long sum = evidence.since(stance, scale, afterMillis + 1);
    return sum + scales.seats().onePoint() > bar ? evidence.peak(stance, scale, afterMillis) : sum;
  }
}
