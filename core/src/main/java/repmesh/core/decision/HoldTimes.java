package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import repmesh.core.evidence.Stance;
import repmesh.core.quorum.Rules;

/**
 * When a block ends, and how closely nodes must agree on its quorum's time until then.
 *
 * <p>While accusers keep coming, that time keeps rising, and nodes need agree on it only roughly.
 * Once its verdicts have expired it is <i>final</i>: it sets the end of the block, and nodes agree
 * on it to within {@link #TOLERANCE_MILLIS}.
 */
record HoldTimes(Rules rules) {
  /** Blocks that end this close together end together. */
  static final long TOLERANCE_MILLIS = 3_000;

  /** How long an agreement takes at most. */
  static final long ROUND_MILLIS = 10_000;

  /** More than any stamp is ahead of the present, and than two nodes' mesh times differ. */
  static final long AHEAD_MILLIS = 5_000;

  /** Evidence is held for a minute after it has expired, and agreement must fit into that. */
  private static final long LONGEST_CLOSING_MILLIS = 20_000;

  long untilMillis(long quorumMillis) {
    return quorumMillis + rules.lifeMillis() + rules.holdMillis();
  }

  boolean hasExpired(long quorumMillis, long nowMillis) {
    return quorumMillis == NEVER || untilMillis(quorumMillis) <= nowMillis;
  }

  /** Notices on older quorums are dropped. Their holds have ended, so nodes cannot part on them. */
  long noticeHorizonMillis(long nowMillis) {
    return nowMillis - Math.max(rules.memoryMillis(), rules.lifeMillis() + rules.holdMillis());
  }

  /** When a quorum's time becomes final, unless it has risen by then. */
  long finalMillis(long quorumMillis) {
    return quorumMillis + rules.lifeMillis() + closingMillis();
  }

  /** By when a quorum must be counted again, if it has just gained a verdict. */
  long recountMillis(long quorumMillis, long nowMillis) {
    long beforeEvidenceGoes = Math.max(finalMillis(quorumMillis), nowMillis + closingMillis());
    return Math.min(
        Math.min(nowMillis + renewalMillis(), beforeEvidenceGoes),
        untilMillis(quorumMillis) - ROUND_MILLIS);
  }

  /** Whether the hold is about to end, so that a node which lacks it need not come by it. */
  boolean isEnding(Quorums row, long nowMillis) {
    return hasExpired(row.leadingMillis(), nowMillis + TOLERANCE_MILLIS);
  }

  /** Whether a peer's row would make a difference to a node that holds the other. */
  boolean isAhead(Quorums theirs, Quorums held, long nowMillis) {
    if (isEnding(theirs, nowMillis)) {
      return false;
    }
    Stance leader = theirs.leader();
    if (!held.leads(leader)) {
      return leader.wins(theirs.leadingMillis(), held.millisOf(leader.rival()));
    }
    return theirs.leadingMillis() - held.leadingMillis() > slackMillis(theirs, nowMillis)
        || leader.rival().wins(theirs.millisOf(leader.rival()), held.leadingMillis());
  }

  /** How far behind a peer's quorum this node's may be, and not matter yet. */
  private long slackMillis(Quorums theirs, long nowMillis) {
    boolean mayStillRise =
        theirs.blocks() && finalMillis(theirs.attackMillis()) > nowMillis + AHEAD_MILLIS;
    return mayStillRise ? 2 * renewalMillis() : TOLERANCE_MILLIS;
  }

  /** Twice this and the closing still leave a round before the hold ends. */
  long renewalMillis() {
    long spareMillis = Math.min(rules.lifeMillis(), rules.holdMillis() - ROUND_MILLIS);
    return Math.max(TOLERANCE_MILLIS / 2, spareMillis / 4);
  }

  private long closingMillis() {
    return Math.clamp((rules.holdMillis() - ROUND_MILLIS) / 2, 0, LONGEST_CLOSING_MILLIS);
  }
}
