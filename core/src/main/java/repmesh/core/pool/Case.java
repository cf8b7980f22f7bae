package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;

/** A prefix that has had a quorum, or may soon. */
final class Case {
  /** The time of something that is not going to happen. */
  static final long NOT_DUE = Long.MAX_VALUE;

  final Prefix prefix;

  /** When the block began, or {@link Stance#NEVER} while there is none. */
  long sinceMillis = NEVER;

  /** When the block will have been challenged for long enough for a clear quorum to lift it. */
  long liftMillis = NOT_DUE;

  /** Whether an attack quorum has overtaken a clear quorum. */
  boolean contested;

  /** From when it is to be compared with other nodes, while it may differ from them. */
  long doubtedMillis = NOT_DUE;

  /**
   * When it is next reviewed. Only the {@link Agenda} sets this, and the ring of cases due with it.
   */
  long dueMillis = NOT_DUE;

  /** Only the {@link Docket} sets this, and it only ever becomes more pressing. */
  Docket.Lane lane = Docket.Lane.OTHER;

  Case previous = this;
  Case next = this;

  /**
   * The {@link repmesh.core.quorum.Scales#rise} at which the outcome could change. Each verdict
   * lowers it.
   */
  long dueRise;

  /** When the last notice came. */
  long noticedMillis;

  /** Whether any notice was a second. */
  boolean seconded;

  /** The latest attack quorum that this node has decided to second for others' sake. */
  long answeredMillis = NEVER;

  /** Whether it needs no more accusations for now. */
  boolean sated;

  /** Until the dossier's bound is this high, the case is not likely to be sated. */
  int satingBound;

  /** Since when the same stance has led. */
  long ledSinceMillis = NEVER;

  /** Whether the leading quorum may be one that a {@link RosterChange} keeps from spreading. */
  boolean mayBeWithdrawn;

  private @Nullable Stance lastLeader;
  private long attackMillis = NEVER;
  private long clearMillis = NEVER;
  private long claimedAttackMillis = NEVER;
  private long claimedClearMillis = NEVER;

  Case(Prefix prefix) {
    this.prefix = prefix;
  }

  long quorumMillis(Stance stance) {
    return stance == Stance.ATTACK ? attackMillis : clearMillis;
  }

  void raise(Stance stance, long quorumMillis) {
    if (stance == Stance.ATTACK) {
      attackMillis = Math.max(attackMillis, quorumMillis);
    } else {
      clearMillis = Math.max(clearMillis, quorumMillis);
    }
  }

  /** The latest quorum that a peer has said it holds. Unlike a call, others may not have heard. */
  long claimedMillis(Stance stance) {
    return stance == Stance.ATTACK ? claimedAttackMillis : claimedClearMillis;
  }

  void claim(Stance stance, long quorumMillis) {
    if (stance == Stance.ATTACK) {
      claimedAttackMillis = Math.max(claimedAttackMillis, quorumMillis);
    } else {
      claimedClearMillis = Math.max(claimedClearMillis, quorumMillis);
    }
  }

  /** Only for a quorum that no other node holds, or can. */
  void lower(Stance stance, long quorumMillis) {
    if (stance == Stance.ATTACK) {
      attackMillis = Math.min(attackMillis, quorumMillis);
    } else {
      clearMillis = Math.min(clearMillis, quorumMillis);
    }
  }

  /** Forgets the quorums from then or before. */
  void expire(long millis) {
    attackMillis = attackMillis > millis ? attackMillis : NEVER;
    clearMillis = clearMillis > millis ? clearMillis : NEVER;
    contested &= clearMillis != NEVER;
  }

  boolean leads(Stance stance) {
    return stance.wins(quorumMillis(stance), quorumMillis(stance.rival()));
  }

  /** Only while there is a quorum. */
  Stance leader() {
    return leads(Stance.ATTACK) ? Stance.ATTACK : Stance.CLEAR;
  }

  /** Tells whether a stance has taken the lead since the last call. */
  boolean noteLeader(long nowMillis) {
    Stance before = lastLeader;
    lastLeader = hasQuorum() ? leader() : null;
    ledSinceMillis = lastLeader == before ? ledSinceMillis : nowMillis;
    return lastLeader != before && lastLeader != null;
  }

  boolean hasQuorum() {
    return attackMillis != NEVER || clearMillis != NEVER;
  }

  boolean isBlocked() {
    return sinceMillis != NEVER;
  }

  /** Whether only the wait for a lift keeps it blocked. */
  boolean awaitsLift() {
    return isBlocked() && leads(Stance.CLEAR);
  }

  /** Lets the next review lift it. */
  void endWait() {
    liftMillis = 0;
  }
}
