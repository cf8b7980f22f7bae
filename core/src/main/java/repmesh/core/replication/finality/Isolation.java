package repmesh.core.replication.finality;

import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * Tells whether the rest of the mesh may have stored pages that this node has had no chance to
 * hear. It counts reviews that bring no news of a majority, so a pause or late frames are no cut. A
 * link that is up is news too.
 */
final class Isolation {
  private static final long REVIEW_MILLIS = 500;
  private static final long LINKED = Long.MAX_VALUE;

  /** Readers admit the allowance of the roster before for five times that time at least. */
  private static final long LONG_CUT_MILLIS = 4 * Allowance.MOST_BACKDATED_MILLIS;

  private final Peers peers;
  private final Membership membership;
  private final Gossip gossip;
  private final Every reviews = new Every(REVIEW_MILLIS);
  private long majorityMillis = Timing.NEVER;

  /** The same by heartbeats alone, since a link may have died in a pause. */
  private long stampedMillis = Timing.NEVER;

  private long silentMillis;
  private long returningMillis;

  /** How long the last cut has lasted. */
  private long cutMillis;

  Isolation(Peers peers, Membership membership, Gossip gossip) {
    this.peers = peers;
    this.membership = membership;
    this.gossip = gossip;
  }

  /** It stays so after a cut until the pages of the other side, or a fork's proof, have come. */
  boolean isCutOff() {
    return returningMillis > 0;
  }

  /** A pause or a suspension counts here, since rosters change meanwhile. */
  boolean isLongCutOff(long nowMillis) {
    return (isCutOff() && cutMillis >= LONG_CUT_MILLIS)
        || (stampedMillis != Timing.NEVER && nowMillis - stampedMillis >= LONG_CUT_MILLIS);
  }

  /** The stamp that the newest heartbeats of so many seats have reached. */
  long heardMillis(int seats, Roster roster) {
    return Quorums.reachedBy(seats, roster, gossip::newestMillis);
  }

  void tick(long uptimeMillis) {
    if (reviews.isDue(uptimeMillis)) {
      Roster roster = membership.inForce();
      long heardMillis = reachedMillis(roster);
      stampedMillis = Math.max(stampedMillis, heardMillis(Quorums.majority(roster), roster));
      silentMillis += REVIEW_MILLIS;
      // One more voice on an island moves it too, but only among the last words of the others.
      if (heardMillis >= majorityMillis + Timing.SPREAD_MILLIS) {
        majorityMillis = heardMillis == LINKED ? majorityMillis : heardMillis;
        silentMillis = 0;
      }
      cutMillis = silentMillis >= Timing.PROMISE_MILLIS ? silentMillis : cutMillis;
      returningMillis =
          silentMillis >= Timing.PROMISE_MILLIS
              ? Timing.SPREAD_MILLIS
              : Math.max(0, returningMillis - REVIEW_MILLIS);
    }
  }

  private long reachedMillis(Roster roster) {
    return Quorums.reachedBy(
        Quorums.majority(roster),
        roster,
        seat -> peers.isUp(seat) ? LINKED : gossip.newestMillis(seat));
  }
}
