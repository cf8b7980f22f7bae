package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.Interventions.Span;
import repmesh.core.time.MeshClock;

/**
 * Tells which block an attack quorum belongs to, by the certificates, the evidence and the policy's
 * lifts. It is all that certification knows of the policy.
 */
final class BlockOrigins {
  private final BlockSpan span;
  private final Tallies tallies;
  private final CertifiedFindings certified;
  private final MeshClock clock;
  private Interventions policy = Interventions.NONE;

  BlockOrigins(BlockSpan span, Tallies tallies, CertifiedFindings certified, MeshClock clock) {
    this.clock = clock;
    this.span = span;
    this.tallies = tallies;
    this.certified = certified;
  }

  Interventions policy() {
    return policy;
  }

  void follow(Interventions next) {
    policy = next;
  }

  /** By the certificates alone. */
  long liftedUntilMillis(Prefix prefix) {
    return certified.of(prefix).liftedUntilMillis(prefix, policy);
  }

  /** Whether only the evidence shows that a lift has ended the certified block. */
  boolean hasUncertifiedLift(Prefix prefix) {
    if (policy.liftsOfAll().isEmpty() || !certified.of(prefix).blocks(clock.nowMillis())) {
      return false;
    }
    QuorumTimes times = certified.of(prefix);
    return liftedInEvidence(prefix, times.attackMillis())
        > Math.max(times.liftedMillis(), liftedUntilMillis(prefix));
  }

  Origin of(Prefix prefix, long quorumMillis) {
    long nowMillis = clock.nowMillis();
    QuorumTimes times = certified.of(prefix);
    long liftedMillis = liftedInEvidence(prefix, Math.max(quorumMillis, times.attackMillis()));
    long statedMillis = Math.max(liftedMillis, times.liftedMillis());
    boolean isUnlifted = times.attackMillis() > liftedMillis;
    var renewal =
        new Origin(
            Math.max(times.beganMillis(prefix, policy), isUnlifted ? liftedMillis + 1 : 0),
            statedMillis);
    if (times.blocks(nowMillis) && (isUnlifted || quorumMillis <= liftedMillis)) {
      return renewal;
    }
    long completedMillis = completedMillis(prefix, quorumMillis, liftedMillis, findBar());
    if (isUnlifted && completedMillis != NEVER && times.blocks(completedMillis)) {
      return renewal;
    }
    long firstLiftMillis =
        policy.dateOfLift(
            prefix, firstQuorumMillis(prefix, quorumMillis, liftedMillis, completedMillis));
    if (firstLiftMillis > liftedMillis) {
      statedMillis = Math.max(statedMillis, firstLiftMillis);
      completedMillis = completedMillis(prefix, quorumMillis, firstLiftMillis, findBar());
    }
    return new Origin(
        completedMillis == NEVER ? nowMillis : Math.min(completedMillis, nowMillis), statedMillis);
  }

  /**
   * That quorum, or the first of its block if that is to be claimed first. A block that began after
   * a lift counts as lifted if its first claim is of a quorum in the lift's span.
   */
  long toClaimFirst(Prefix prefix, long quorumMillis, Origin origin) {
    long dateMillis = policy.dateOfLift(prefix, quorumMillis);
    if (dateMillis <= origin.liftedMillis()
        || origin.beganMillis() <= dateMillis
        || certified.of(prefix).blocks(clock.nowMillis())) {
      return quorumMillis;
    }
    long firstMillis =
        firstQuorumMillis(prefix, quorumMillis, origin.liftedMillis(), origin.beganMillis());
    return firstMillis == NEVER ? quorumMillis : firstMillis;
  }

  /**
   * The origin to claim. A quorum may have waited, so its turn does not tell a lift whether it was
   * complete by the lift's date. A prompt first claim does without, since each seat would have to
   * tally it again, and to wait for the very verdicts that its maker has.
   */
  Origin toClaim(Prefix prefix, long quorumMillis, Origin origin) {
    if (clock.nowMillis() - origin.beganMillis() < Timing.SPREAD_MILLIS
        && !certified.of(prefix).blocks(clock.nowMillis())) {
      return origin;
    }
    long renewedMillis = tallies.attackCompletedMillis(prefix, quorumMillis, findBar());
    return new Origin(origin.beganMillis(), origin.liftedMillis(), renewedMillis);
  }

  /** Or a liar could make a lift end a block that only later verdicts have renewed. */
  boolean bearsOutRenewal(Finding.Quorum claimed) {
    Origin origin = claimed.origin();
    if (origin.renewedMillis() == NEVER) {
      return origin.isStated() || !policy.liftsAll(claimed.millis());
    }
    return tallies.bearsOutAttackBy(claimed.prefix(), claimed.millis(), origin.renewedMillis());
  }

  /** Whether verdicts that have come or gone since it was found may change what it does. */
  boolean mayMove(Prefix prefix, Origin origin) {
    return origin.beganMillis() >= policy.pausedSinceMillis()
        || policy.liftedUntilMillis(prefix, origin.liftedMillis()) > liftedUntilMillis(prefix);
  }

  /**
   * Whether this seat may endorse the origin that a finding states.
   *
   * @param own what it would state itself
   * @param isOverdue its own finding has long been due. A later origin will then do, since the
   *     seats may never have the same evidence
   */
  boolean agrees(Finding.Quorum claimed, long turnMillis, Origin own, boolean isOverdue) {
    Prefix prefix = claimed.prefix();
    QuorumTimes times = certified.of(prefix);
    boolean isRenewal = times.blocks(turnMillis);
    Origin stated =
        claimed.origin().isStated()
            ? claimed.origin()
            : new Origin(isRenewal ? times.beganMillis() : turnMillis, times.liftedMillis());
    boolean saysLifted = stated.liftedMillis() >= claimed.millis();
    boolean mayBeLater = isOverdue && !saysLifted && stated.liftedMillis() > own.liftedMillis();
    boolean matters = isRenewal || saysLifted || own.liftedMillis() >= claimed.millis();
    if ((matters && stated.liftedMillis() != own.liftedMillis() && !mayBeLater)
        || stated.beganMillis() > Math.max(own.beganMillis(), clock.nowMillis())) {
      return false;
    }
    if (saysLifted || stated.beganMillis() == own.beganMillis()) {
      return true;
    }
    boolean isSameSide = isPaused(stated.beganMillis()) == isPaused(own.beganMillis());
    if (stated.beganMillis() > own.beganMillis()) {
      return isSameSide || isOverdue;
    }
    if (isRenewal && times.attackMillis() > own.liftedMillis()) {
      return isSameSide;
    }
    if (isSameSide && stated.beganMillis() >= own.beganMillis() - Timing.SPREAD_MILLIS) {
      return true;
    }
    long earliestMillis =
        completedMillis(
            prefix, claimed.millis(), own.liftedMillis(), tallies.weights().bearOutBar());
    return earliestMillis != NEVER && earliestMillis <= stated.beganMillis();
  }

  /**
   * Whether a finding that adds nothing misdates its block. It could outlast the first claim, and
   * so date the block for a node that starts.
   */
  boolean contradicts(Finding.Quorum claimed) {
    if (!policy.isPaused() && claimed.origin().renewedMillis() == NEVER) {
      return false;
    }
    QuorumTimes times = certified.of(claimed.prefix());
    return times.renewsSooner(claimed.millis(), claimed.origin())
        || (policy.isPaused()
            && claimed.origin().isStated()
            && isPaused(claimed.origin().beganMillis())
                != isPaused(times.beganMillis(claimed.prefix(), policy)));
  }

  private boolean isPaused(long beganMillis) {
    return beganMillis >= policy.pausedSinceMillis();
  }

  /** The later of the certified lift, and the last whose span had a quorum by its date. */
  private long liftedInEvidence(Prefix prefix, long newestMillis) {
    long untilMillis = liftedUntilMillis(prefix);
    for (Span lift : policy.liftsOfAll()) {
      if (lift.toMillis() > untilMillis
          && lift.fromMillis() <= newestMillis
          && !tallies.isTooLateToFind(lift.toMillis())) {
        long millis = tallies.attackMillisBetween(prefix, lift.fromMillis(), lift.toMillis());
        if (millis != NEVER && !tallies.isTooLateToFind(millis)) {
          untilMillis = lift.toMillis();
        }
      }
    }
    return untilMillis;
  }

  /** When the block of that quorum began, if nothing certified is part of it. Or NEVER. */
  private long completedMillis(Prefix prefix, long quorumMillis, long liftedMillis, long bar) {
    return tallies.attackCompletedMillis(
        prefix, fromMillis(prefix, quorumMillis, liftedMillis), bar);
  }

  /** The time of the quorum with which it began. NEVER if no lift could tell by it. */
  private long firstQuorumMillis(
      Prefix prefix, long quorumMillis, long liftedMillis, long completedMillis) {
    long fromMillis = fromMillis(prefix, quorumMillis, liftedMillis);
    return policy.liftsOfAll().isEmpty() || policy.liftsOfAll().getLast().toMillis() < fromMillis
        ? NEVER
        : tallies.attackMillisBetween(prefix, fromMillis, completedMillis);
  }

  /** Earlier verdicts are part of an earlier block, if of any. */
  private long fromMillis(Prefix prefix, long quorumMillis, long liftedMillis) {
    QuorumTimes times = certified.of(prefix);
    long afterMillis =
        Math.max(times.attackMillis(), quorumMillis > liftedMillis ? liftedMillis : NEVER);
    return Math.max(Math.max(afterMillis, quorumMillis - span.millis()) + 1, times.clearMillis());
  }

  private long findBar() {
    return tallies.weights().findBar();
  }
}
