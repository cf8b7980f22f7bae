package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.NEVER;

import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;

/**
 * A prefix that has, or may soon have, the evidence for a quorum. It is reviewed when it is due.
 */
final class WarmPrefix extends TimerQueue.Timer {
  final Prefix prefix;

  /** The table's row, kept here since every verdict needs it. */
  Quorums held;

  /** The {@link Scales#rise} at which the outcome could change. Each verdict lowers it. */
  long dueRise;

  /** The same for a quorum by this node's own tally, which needs more than the floor. */
  long quorumRise = Long.MAX_VALUE;

  /** Whether it waits for {@link #quorumRise}, or for a seat that has not used up its reviews. */
  boolean isPutOff;

  /** For each stance: whether a verdict has called for a review since the last, or would have. */
  final boolean[] wasPrompted = new boolean[2];

  /** The rise at which a block could have a newer quorum, with no new verdict. */
  long renewalRise = Long.MAX_VALUE;

  /** When it last gained support, while it is one of the {@link PendingRenewals}. */
  long gainedMillis = NEVER;

  /** Since when clears have overtaken the block at the floor, as they may have at any node. */
  long challengedMillis = NOT_DUE;

  /** The same whether or not this node holds the block. It may have heard the clears first. */
  long clearedMillis = NOT_DUE;

  /** Since when they have done that, and a seat has claimed them as a quorum. */
  long liftClaimedMillis = NOT_DUE;

  /** Whether its clears come near the floor only if forkers are counted twice. */
  boolean lacksClears;

  /** Since when they have overtaken it at the threshold, by this node's own weights. */
  long overtakenMillis = NOT_DUE;

  /** Whether they came to lead here with no block to lift, and so with no answer. */
  boolean leadsUnanswered;

  /** Whether that has since turned out to matter, and the answers are awaited. */
  boolean mayLackABlock;

  /** When it first did. */
  long doubtedMillis = NOT_DUE;

  /** The time of their quorum. */
  long overtakingMillis = NEVER;

  /** The least that there has been between that time and the coming of the last clear. */
  long gatheringMillis = Long.MAX_VALUE;

  /** Since when accusers have had reason to answer a lift that the sample has attested. */
  long liftAttestedMillis = NOT_DUE;

  /** The time of that quorum of clears, while it waits. */
  long waitingClearMillis = NEVER;

  /** Whether it waits for absent seats, which may take longer than its evidence is kept. */
  boolean waitsForAbsentSeats;

  /** From when the lift that waits may have been owed. Its clears may have lain unread. */
  long liftOwedMillis = NOT_DUE;

  /** The same, should its clears turn out to be from a silence that had just ended as they came. */
  long unheardMillis = NOT_DUE;

  /** Since when a peer has claimed a quorum that this node finds plausible, and lacks. */
  long behindMillis = NOT_DUE;

  final Renewal renewal;

  /** When its {@link SeenSupport} was last noted, since it was blocked. */
  long supportNotedMillis = NEVER;

  /** For each stance: when a seat's verdict last came. Its stamp may be a lie. */
  private final long[] heardMillis = {NEVER, NEVER};

  private long claimedAttackMillis = NEVER;
  private long claimedClearMillis = NEVER;

  /** For each stance: whether the last review found more claimed than the evidence bears out. */
  private final boolean[] isOverclaimed = new boolean[2];

  WarmPrefix(Quorums held, long lifeMillis) {
    this.renewal = new Renewal(lifeMillis, held.prefix().hashCode());
    this.prefix = held.prefix();
    this.held = held;
  }

  /** The latest quorum that any seat has said there is. It may be a lie. */
  long claimedMillis(Stance stance) {
    return stance == ATTACK ? claimedAttackMillis : claimedClearMillis;
  }

  void claim(Stance stance, long quorumMillis) {
    if (stance == ATTACK) {
      claimedAttackMillis = Math.max(claimedAttackMillis, quorumMillis);
    } else {
      claimedClearMillis = Math.max(claimedClearMillis, quorumMillis);
    }
  }

  long heardMillis(Stance stance) {
    return heardMillis[stance.ordinal()];
  }

  void heard(Stance stance, long nowMillis) {
    heardMillis[stance.ordinal()] = nowMillis;
  }

  boolean isOverclaimed(Stance stance) {
    return isOverclaimed[stance.ordinal()];
  }

  void setOverclaimed(Stance stance, boolean is) {
    isOverclaimed[stance.ordinal()] = is;
  }

  boolean hasClaimBeyondItsOwn(Stance stance) {
    return claimedMillis(stance) > held.millisOf(stance);
  }
}
