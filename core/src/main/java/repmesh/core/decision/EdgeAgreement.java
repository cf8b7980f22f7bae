package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.table.Salt;

/**
 * Keeps nodes together at the edge of the threshold, where their weights differ by up to a point.
 * It is Bracha's reliable broadcast of a quorum's time, and starts only if someone is left behind.
 *
 * <pre>
 * a node that                                             does this
 * lacks a quorum that a peer claims, and sees the floor   backs it with a notice, after a moment
 * hears a notice, and sees the floor                      backs it, unless it is beyond doubt
 * hears notices that weigh more than liars can            backs it
 * hears notices that weigh twice as much                  holds the quorum
 * </pre>
 *
 * <p>The first two apply only to a time that makes a difference: to which quorum wins, or to when
 * the block ends. The last two apply for as long as the hold lasts, since liars could split the
 * mesh at any earlier deadline.
 */
final class EdgeAgreement {
  /** How long a node gives the evidence for a claimed quorum, beyond its lag, to arrive. */
  private static final long GRACE_MILLIS = 1_000;

  /** How old the weights behind a new quorum may be by the time that it is backed. */
  static final long WEIGHTS_LAG_MILLIS = 20_000;

  /** Others may have had a fall sooner, and not back it. So a lone quorum waits only this long. */
  private static final long WAIT_MILLIS = 3_000;

  private final HoldTimes times;
  private final int ownSeat;
  private final Scales scales;
  private final OwnTally ownTally;
  private final QuorumsBeforeAFall beforeAFall;
  private final NoticeTable heard;
  private final NoticeQueue own;

  /** One stance. {@code plausible} is the latest claimed quorum that reaches the floor here. */
  private record Side(
      Topic topic,
      NoticeTable.Count notices,
      long held,
      long vouchable,
      long plausible,
      long waiting) {
    /** The latest quorum that an honest node may be acting on, or is about to. */
    long known() {
      return Math.max(Math.max(vouchable, plausible), waiting);
    }

    Stance stance() {
      return topic.stance();
    }
  }

  EdgeAgreement(
      HoldTimes times,
      int ownSeat,
      Scales scales,
      OwnTally ownTally,
      QuorumsBeforeAFall beforeAFall,
      Salt salt) {
    this.beforeAFall = beforeAFall;
    this.times = times;
    this.ownSeat = ownSeat;
    this.scales = scales;
    this.ownTally = ownTally;
    this.heard = new NoticeTable(ownSeat, scales, salt);
    this.own = new NoticeQueue(heard::mostForASeat, salt);
  }

  NoticeTable heard() {
    return heard;
  }

  NoticeQueue own() {
    return own;
  }

  /** The quorums that enough notices have backed. */
  Quorums carried(Prefix prefix) {
    return new Quorums(
        prefix,
        heard.count(heard.topic(prefix, ATTACK)).carried(),
        heard.count(heard.topic(prefix, CLEAR)).carried(),
        NEVER);
  }

  /** The most that another node may have weighed each seat, for a quorum that it has just found. */
  Scale scaleOthersMayUse(long nowMillis) {
    return scales.highestSince(nowMillis - WEIGHTS_LAG_MILLIS);
  }

  /** The weights by which this node still expects others to back a quorum of its own. */
  Scale scaleToWaitOn(long nowMillis) {
    long millis = WAIT_MILLIS + scales.lagMillis() + scales.lateLogMillis();
    return scales.highestSince(nowMillis - Math.min(millis, WEIGHTS_LAG_MILLIS));
  }

  /** Whether other nodes could come to back the quorum that leads here. */
  boolean couldCarry(Quorums held, PrefixEvidence evidence, long nowMillis) {
    Seats seats = scales.seats();
    // Nobody hears the claim of a node without a seat, so the seats must get there by themselves.
    return seats.has(ownSeat)
        ? reachesTheFloor(held, evidence, scales.lessThoseLeftOut(scaleToWaitOn(nowMillis)))
        : reaches(seats.beyondDoubt(), held, evidence, scales.current());
  }

  boolean reachesTheFloor(Quorums held, PrefixEvidence evidence, Scale scale) {
    return reaches(scales.seats().floor(), held, evidence, scale);
  }

  private static boolean reaches(long bar, Quorums held, PrefixEvidence evidence, Scale scale) {
    Stance leader = held.leader();
    return leader.wins(
        evidence.quorumOfItsTimeMillis(leader, scale, bar, NEVER), held.millisOf(leader.rival()));
  }

  /** Wants the notices that are due, and returns when to look again. */
  long review(WarmPrefix warm, PrefixEvidence evidence, long nowMillis) {
    Scale scale = scaleOthersMayUse(nowMillis);
    long floor = scales.seats().floor();
    boolean isCleared = evidence.since(CLEAR, scale, warm.held.attackMillis() + 1) >= floor;
    boolean isChallenged = warm.held.blocks() && isCleared;
    warm.clearedMillis = isCleared ? Math.min(warm.clearedMillis, nowMillis) : NOT_DUE;
    warm.challengedMillis = isChallenged ? Math.min(warm.challengedMillis, nowMillis) : NOT_DUE;
    if (!scales.seats().has(ownSeat)) {
      return NOT_DUE;
    }
    Side attack = side(warm, ATTACK, evidence, nowMillis);
    Side clear = side(warm, CLEAR, evidence, nowMillis);
    boolean isClaimed = isCleared && clear.plausible > warm.held.attackMillis();
    warm.liftClaimedMillis = isClaimed ? Math.min(warm.liftClaimedMillis, nowMillis) : NOT_DUE;
    boolean isBehind =
        Math.min(askMillis(attack, clear, nowMillis), askMillis(clear, attack, nowMillis))
            <= nowMillis;
    warm.behindMillis = isBehind ? Math.min(warm.behindMillis, nowMillis) : NOT_DUE;
    return Math.min(
        back(warm, attack, clear, evidence, nowMillis),
        back(warm, clear, attack, evidence, nowMillis));
  }

  private Side side(WarmPrefix warm, Stance stance, PrefixEvidence evidence, long nowMillis) {
    Topic topic = heard.topic(warm.prefix, stance);
    NoticeTable.Count notices = heard.count(topic);
    own.carried(topic, notices.carried());
    warm.claim(stance, notices.latest());
    long held = warm.held.millisOf(stance);
    long claimed = warm.claimedMillis(stance);
    // What this node holds from other seats, it backs only as it would a stranger's claim.
    long vouchable = warm.held.isInherited() ? NEVER : held;
    long floor = scales.seats().floor();
    long reached =
        claimed > vouchable
            ? evidence.quorumOfItsTimeMillis(
                stance, scaleOfItsVerdicts(warm, stance, evidence, nowMillis), floor, vouchable)
            : NEVER;
    reached = Math.max(reached, beforeAFall.quorumMillis(warm.prefix, stance, nowMillis));
    long plausible = Math.min(claimed, Math.max(vouchable, reached));
    warm.setOverclaimed(stance, claimed > plausible);
    long waiting = stance == CLEAR ? warm.waitingClearMillis : NEVER;
    return new Side(topic, notices, held, vouchable, plausible, waiting);
  }

  /**
   * Old weights go only with old verdicts. A seat that has fallen counts in full only where the
   * verdicts were all here before it fell, so that they were a quorum here too.
   */
  private Scale scaleOfItsVerdicts(
      WarmPrefix warm, Stance stance, PrefixEvidence evidence, long nowMillis) {
    long wholeMillis = Math.max(warm.heardMillis(stance), evidence.newestMillis(stance));
    return scales.highestSince(Math.max(wholeMillis - 1, nowMillis - WEIGHTS_LAG_MILLIS));
  }

  private long back(
      WarmPrefix warm, Side side, Side rival, PrefixEvidence evidence, long nowMillis) {
    // Short of more notices than can be lies, a lift waits for the accusers here as anywhere.
    boolean wouldLift = side.stance() == CLEAR && warm.challengedMillis != NOT_DUE;
    long answer = Math.min(side.notices.latest(), side.known());
    long mattersMillis = answerMillis(answer, side, rival, evidence, nowMillis);
    long askMillis = askMillis(side, rival, nowMillis);
    long earliestMillis = 0;
    if (wouldLift) {
      earliestMillis =
          ownTally.backingMillis(warm, warm.challengedMillis, side.known(), evidence, nowMillis);
    } else if (side.stance() == CLEAR && Math.min(mattersMillis, askMillis) != NOT_DUE) {
      earliestMillis = ownTally.answeredElsewhereMillis(warm, side.known(), evidence, nowMillis);
    }
    long answerMillis = Math.max(earliestMillis, mattersMillis);
    long backed = Math.max(side.notices.vouched(), answerMillis <= nowMillis ? answer : NEVER);
    if (backed > side.notices.own() && !times.hasExpired(backed, nowMillis)) {
      return own.want(side.topic, backed, nowMillis);
    }
    if (askMillis <= nowMillis) {
      // Nobody waits in a contest, or one disagreement would run into the next.
      boolean isContest = warm.held.clearMillis() != NEVER;
      long graceMillis = isContest ? 0 : GRACE_MILLIS + scales.lagMillis() + scales.lateLogMillis();
      boolean liftsByItself =
          wouldLift
              && warm.overtakenMillis != NOT_DUE
              && !isContest
              && !ownTally.waitsForAbsentSeats(warm, evidence, nowMillis);
      askMillis =
          liftsByItself ? NOT_DUE : Math.max(earliestMillis, warm.behindMillis + graceMillis);
    }
    return askMillis <= nowMillis
        ? own.want(side.topic, side.plausible, nowMillis)
        : Math.min(answerMillis <= nowMillis ? NOT_DUE : answerMillis, askMillis);
  }

  /** Were every node to answer, one liar's notice on any block would draw one from each seat. */
  private long answerMillis(
      long answer, Side side, Side rival, PrefixEvidence evidence, long nowMillis) {
    long backed = side.notices.own();
    long millis = mattersFrom(side.stance(), answer, backed, rival, nowMillis);
    if (millis > nowMillis) {
      return millis;
    }
    long beyondDoubt =
        evidence.quorumOfItsTimeMillis(
            side.stance(), scales.current(), scales.seats().beyondDoubt(), backed);
    return mattersFrom(side.stance(), answer, Math.max(beyondDoubt, backed), rival, nowMillis);
  }

  /** A node that is behind would make every seat answer for what is already on its way to it. */
  private long askMillis(Side side, Side rival, long nowMillis) {
    return scales.isCurrent() && side.plausible > side.notices.own()
        ? mattersFrom(side.stance(), side.plausible, side.held, rival, nowMillis)
        : NOT_DUE;
  }

  /** From when a node that holds the later quorum would part from one that holds the earlier. */
  private long mattersFrom(Stance stance, long later, long earlier, Side rival, long nowMillis) {
    if (later <= earlier || isOver(later, nowMillis) || !stance.wins(later, rival.held)) {
      return NOT_DUE;
    }
    if (!stance.wins(earlier, rival.known())) {
      return nowMillis;
    }
    if (stance == CLEAR || later <= earlier + HoldTimes.TOLERANCE_MILLIS) {
      return NOT_DUE;
    }
    return Math.min(times.finalMillis(later), times.untilMillis(earlier) - HoldTimes.ROUND_MILLIS);
  }

  /** It is too late to begin an agreement: the hold has ended, or the evidence is about to go. */
  private boolean isOver(long quorumMillis, long nowMillis) {
    return quorumMillis < nowMillis - times.rules().memoryMillis() + HoldTimes.ROUND_MILLIS
        || times.hasExpired(quorumMillis, nowMillis);
  }
}
