package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.sync.Ceilings;
import repmesh.core.time.MeshClock;

/** Tells from the seats' heartbeats whether this node is in touch, whole and fresh. */
public final class Freshness {
  /** An answer takes a moment to reach its client. */
  public static final long FRESH_MILLIS = Timing.PROMISE_MILLIS - 500;

  /** As long as promise 4 allows, so that a node which is merely slow stays fresh. */
  private static final long MOST_LATE_MILLIS = 25_000;

  private final SeatVotes votes;
  private final Gossip gossip;
  private final Ceilings ceilings;
  private final Membership membership;
  private final MeshClock clock;

  /** Whether the evidence has dropped live verdicts. The seat still claims and endorses. */
  private final BooleanSupplier lacksVerdicts;

  /** The last moment at which this node was out of touch. */
  private long joinedMillis = Long.MAX_VALUE;

  /** The last moment at which it had run for 10 s without hearing W seats. */
  private long aloneMillis = NEVER;

  private final long startedUptimeMillis;
  private long touchMillis = NEVER;
  private long touchedMostMillis = NEVER;
  private long sweptMillis = NEVER;
  private long heardMillis = NEVER;

  /** The last moment at which it lacked claims or pages that most seats had lately named. */
  private long lackedMostMillis = Long.MAX_VALUE;

  private long watermarkMillis = NEVER;
  private long meshWatermarkMillis = NEVER;

  /** The pages from before then are this node's own to refill: it was away, or skipped ahead. */
  private long awayMillis = NEVER;

  /** It has the pages that W seats wrote since it was away, up to then. */
  private long followedMillis = NEVER;

  private boolean lacksHistory;

  Freshness(
      SeatVotes votes,
      Gossip gossip,
      Ceilings ceilings,
      Membership membership,
      MeshClock clock,
      BooleanSupplier lacksVerdicts) {
    this.lacksVerdicts = lacksVerdicts;
    this.votes = votes;
    this.gossip = gossip;
    this.ceilings = ceilings;
    this.membership = membership;
    this.clock = clock;
    startedUptimeMillis = clock.uptimeMillis();
  }

  /** It goes by the time of the call, so the first answer after a pause is right. */
  public boolean isFresh() {
    return clock.isKnown() && clock.nowMillis() - meshWatermarkMillis < FRESH_MILLIS;
  }

  /** Whether pages come, and not only the heartbeats that liars carry across a cut. */
  public boolean getsPages() {
    return clock.nowMillis() - followedMillis < MOST_LATE_MILLIS;
  }

  /** Whether it may lack pages that were acknowledged 10 s ago. */
  public boolean lacksPages() {
    return clock.nowMillis() - ceilings.coveredMillis() >= FRESH_MILLIS;
  }

  /** Since it came in touch with W seats it has swept once, so it has the evidence in its reach. */
  public boolean isWhole() {
    return sweptMillis > joinedMillis && isRecent(touchMillis);
  }

  /** The same as {@link #isWhole}, of a bare majority. */
  public boolean hasWhatMostHave() {
    // Heartbeats from before it joined may be the last words of seats that have left.
    return Math.min(sweptMillis, touchedMostMillis) > lackedMostMillis
        && isRecent(touchedMostMillis)
        && !lacksHistory;
  }

  /** Whether it may lack a verdict that is 10 s old. Others' certificates can keep it fresh. */
  public boolean isPartial() {
    return !isWhole()
        || lacksVerdicts.getAsBoolean()
        || clock.nowMillis() - completeMillis() >= FRESH_MILLIS;
  }

  /** Whether an honest seat in reach holds far newer claims, which may have other weights. */
  public boolean lacksHistory() {
    return lacksHistory;
  }

  /** Whether its own watermark helps to keep the others fresh. */
  public boolean hasWatermark() {
    return clock.nowMillis() - watermarkMillis < FRESH_MILLIS;
  }

  /** W seats have certified all that was in their reach by this time, and this node holds it. */
  public long meshWatermarkMillis() {
    return meshWatermarkMillis;
  }

  /** Whether the seats that may stand by carried blocks are too few to certify them. */
  boolean haveTooFewLeftToCertify() {
    Roster roster = membership.inForce();
    int enough = roster.seatCount() - Quorums.wide(roster) + roster.liarsAtMost() + 1;
    return isRecent(Quorums.reachedBy(enough, roster, votes::settledMillis));
  }

  /** Whether W seats of that roster have lately named no claim or roster that this node lacks. */
  public boolean hasMet(Roster roster) {
    return isRecent(Quorums.reachedBy(Quorums.wide(roster), roster, votes::metMillis));
  }

  /** Whether what came due during a cut or an outage is certified, or has had the time to be. */
  public boolean hasHadTimeToCertify() {
    return isFresh() || !isRecent(awayMillis);
  }

  /** Whether no seat has any claim or proof that this node lacks, so that to wait is of no use. */
  boolean holdsWhatAllName() {
    return membership.newest().roster().listed().stream()
        .allMatch(
            seat -> isRecent(votes.stampMillis(seat.number())) && votes.holdsAllOf(seat.number()));
  }

  /** When the roster took effect, if that was before this node's start. Or else NEVER. */
  long missedChangeMillis() {
    long startedMillis = clock.nowMillis() - (clock.uptimeMillis() - startedUptimeMillis);
    return membership.changedMillis() < startedMillis ? membership.changedMillis() : NEVER;
  }

  long watermarkMillis() {
    return watermarkMillis;
  }

  long joinedMillis() {
    return joinedMillis;
  }

  /** It has the pages that were in its reach by this time, and those that were acknowledged. */
  long completeMillis() {
    return Math.min(sweptMillis, ceilings.coveredMillis());
  }

  /** How old the heartbeats of a wide majority are. */
  long lagMillis() {
    return Math.clamp(clock.nowMillis() - heardMillis, 0, Timing.PROMISE_MILLIS);
  }

  void review(long claimsSweptMillis) {
    if (!isRecent(touchMillis)) {
      joinedMillis = clock.nowMillis();
    }
    if (!isRecent(Math.max(touchMillis, touchedMostMillis))) {
      lackedMostMillis = clock.nowMillis();
    }
    if (!isRecent(heardMillis)
        && clock.uptimeMillis() - startedUptimeMillis > Timing.PROMISE_MILLIS) {
      aloneMillis = clock.nowMillis();
    }
    touchMillis = reachedByWide(this::heldMillis);
    heardMillis = reachedByWide(votes::stampMillis);
    if (clock.nowMillis() - touchMillis > Timing.SPREAD_MILLIS) {
      Roster roster = membership.inForce();
      touchedMostMillis = Quorums.reachedBy(Quorums.majority(roster), roster, this::heldMillis);
    }
    sweptMillis = Math.max(sweptMillis, Math.min(gossip.sweptMillis(), claimsSweptMillis));
    followPages();
    // Or a lone neighbour could end a cut with the last words of seats that have just left.
    if (heardMillis > aloneMillis) {
      Roster roster = membership.inForce();
      long honestMillis =
          Quorums.reachedBy(roster.liarsAtMost() + 1, roster, votes::watermarkMillis);
      meshWatermarkMillis =
          Math.max(
              meshWatermarkMillis, Math.min(honestMillis, reachedByWide(votes::settledMillis)));
    }
    lacksHistory = !isFresh() && honestLeadMillis() > Timing.PROMISE_MILLIS;
  }

  /**
   * Every block that was in reach by that time is certified. It says nothing if it is from an
   * island.
   */
  void advanceWatermark(long certifiedUntilMillis) {
    if (isWhole()
        && !membership.isSealed()
        && !lacksVerdicts.getAsBoolean()
        && certifiedUntilMillis > joinedMillis) {
      watermarkMillis = Math.max(watermarkMillis, Math.min(certifiedUntilMillis, touchMillis));
    }
  }

  /** This node lacked the term's closing, or held more. */
  void startOver() {
    touchMillis = NEVER;
    touchedMostMillis = NEVER;
    watermarkMillis = NEVER;
    meshWatermarkMillis = NEVER;
  }

  private void followPages() {
    long nowMillis = clock.nowMillis();
    if (followedMillis == NEVER) {
      followedMillis = nowMillis;
    }
    if (gossip.skipsAhead() || !isRecent(heardMillis)) {
      awayMillis = nowMillis;
    }
    followedMillis = Math.max(followedMillis, touchMillis);
    if (!isRecent(followedMillis)) {
      long sinceMillis = Math.max(awayMillis, nowMillis - 2 * MOST_LATE_MILLIS);
      long wideMillis =
          reachedByWide(seat ->
              Math.max(
                  gossip.heardUntilMillis(seat), gossip.completeUntilMillis(seat, sinceMillis)));
      followedMillis = Math.max(followedMillis, wideMillis);
    }
  }

  /** This node holds the claims and pages that the seat named then. */
  private long heldMillis(int seat) {
    return Math.min(votes.metMillis(seat), gossip.heardUntilMillis(seat));
  }

  private long honestLeadMillis() {
    Roster roster = membership.inForce();
    return Quorums.reachedBy(
        roster.liarsAtMost() + 1,
        roster,
        seat -> isRecent(votes.stampMillis(seat)) ? votes.leadMillis(seat) : 0);
  }

  private boolean isRecent(long millis) {
    return clock.nowMillis() - millis <= Timing.PROMISE_MILLIS;
  }

  private long reachedByWide(IntToLongFunction figure) {
    Roster roster = membership.inForce();
    return Math.min(clock.nowMillis(), Quorums.reachedBy(Quorums.wide(roster), roster, figure));
  }
}
