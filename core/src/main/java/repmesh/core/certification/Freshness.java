package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;

/** Tells from the seats' heartbeats whether this node is in touch, whole and fresh. */
public final class Freshness {
  /** An answer takes a moment to reach its client. */
  public static final long FRESH_MILLIS = Timing.PROMISE_MILLIS - 500;

  private final SeatVotes votes;
  private final Gossip gossip;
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
  private long partialWatermarkMillis = NEVER;
  private long stayedFreshMillis = NEVER;
  private boolean lacksHistory;

  Freshness(
      SeatVotes votes,
      Gossip gossip,
      Membership membership,
      MeshClock clock,
      BooleanSupplier lacksVerdicts) {
    this.lacksVerdicts = lacksVerdicts;
    this.votes = votes;
    this.gossip = gossip;
    this.membership = membership;
    this.clock = clock;
    startedUptimeMillis = clock.uptimeMillis();
  }

  /** It goes by the time of the call, so the first answer after a pause is right. */
  public boolean isFresh() {
    return clock.isKnown() && clock.nowMillis() - currentUntilMillis() < FRESH_MILLIS;
  }

  /** Whether it lacks pages that may have been acknowledged 10 s ago, though it keeps up. */
  public boolean isDeniedPages() {
    return clock.nowMillis() - gossip.withheld().noneUntilMillis() >= FRESH_MILLIS;
  }

  /** It holds every block that was to be found by this time. */
  public long currentUntilMillis() {
    return Math.max(meshWatermarkMillis, stayedFreshMillis);
  }

  /** While the seat's evidence is not whole: all that it had found by this time is certified. */
  public byte[] section() {
    return partialWatermarkMillis > watermarkMillis && isRecent(partialWatermarkMillis)
        ? ByteWriter.encode(
            new PartialWatermark(partialWatermarkMillis, gossip.ends().ofPerhapsSilentLogs())
                ::write)
        : new byte[0];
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
        || clock.nowMillis() - sweptMillis >= FRESH_MILLIS;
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

  /**
   * Whether this node holds the history, and so can carry it into that roster. Where retirements
   * have left the present roster no wide majority, the next one's seats have to show it.
   */
  public boolean isReadyFor(Roster next) {
    Roster present = membership.inForce();
    long left =
        present.seats().stream()
            .filter(seat -> !membership.directory().get(seat.number()).retired())
            .count();
    return isFresh() || (left < present.seatCount() && hasMet(next));
  }

  /** Whether the seats without a watermark are too few to certify what they still wait for. */
  boolean haveTooFewLeftToCertify() {
    Roster roster = membership.inForce();
    int enough = roster.seatCount() - Quorums.wide(roster) + roster.liarsAtMost() + 1;
    return isRecent(Quorums.reachedBy(enough, roster, votes::watermarkMillis));
  }

  /** Whether W seats of that roster have lately named no claim or roster that this node lacks. */
  boolean hasMet(Roster roster) {
    return isRecent(Quorums.reachedBy(Quorums.wide(roster), roster, votes::metMillis));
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

  long sweptMillis() {
    return sweptMillis;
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
    gossip.withheld().tick(isWhole() && !gossip.isBehind());
    // Or a lone neighbour could end a cut with the last words of seats that have just left.
    if (heardMillis > aloneMillis) {
      meshWatermarkMillis = Math.max(meshWatermarkMillis, reachedByWide(votes::watermarkMillis));
    }
    stayFresh();
    lacksHistory = !isFresh() && honestLeadMillis() > Timing.PROMISE_MILLIS;
  }

  /**
   * Every block that was in reach by that time is certified. It says nothing if it is from an
   * island.
   */
  void advanceWatermark(long certifiedUntilMillis) {
    if (isWhole()
        && !lacksVerdicts.getAsBoolean()
        && !isDeniedPages()
        && certifiedUntilMillis > joinedMillis) {
      watermarkMillis = Math.max(watermarkMillis, Math.min(certifiedUntilMillis, touchMillis));
    }
  }

  /** The first watermark can take seconds more than to be whole, so this goes on until then. */
  void advancePartialWatermark(long foundUntilMillis) {
    if (!isWhole() || watermarkMillis <= joinedMillis) {
      partialWatermarkMillis = Math.min(foundUntilMillis, gossip.offersSweptMillis());
    }
  }

  /** The history has been emptied. */
  void startOver() {
    touchMillis = NEVER;
    touchedMostMillis = NEVER;
    watermarkMillis = NEVER;
    meshWatermarkMillis = NEVER;
    partialWatermarkMillis = NEVER;
    stayedFreshMillis = NEVER;
  }

  /**
   * Since this node was fresh, a block can only be owed for a later page, and it tallies those on
   * whole evidence. So seats that still refill need only show that they have found nothing more,
   * and have heard of no page that it lacks.
   */
  private void stayFresh() {
    if (!isFresh() || watermarkMillis - meshWatermarkMillis <= Timing.SPREAD_MILLIS) {
      return;
    }
    Hash silentEnds = gossip.ends().ofSilentLogs();
    long wideMillis =
        reachedByWide(seat -> {
          PartialWatermark partial = votes.partialWatermark(seat);
          return partial != null && partial.silentEnds().contains(silentEnds)
              ? partial.millis()
              : votes.watermarkMillis(seat);
        });
    long ownMillis = Math.min(watermarkMillis, gossip.ends().gaplessUntilMillis());
    stayedFreshMillis = Math.max(stayedFreshMillis, Math.min(ownMillis, wideMillis));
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
