package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;

/** This node's copy of the certified history: counted from votes, fetched, served and saved. */
final class HistoryReplica {
  static final long MOST_UNSAVED_MILLIS = Timing.PROMISE_MILLIS / 2;

  /** A start counts by the roster in force, so the same tips need other signers after a change. */
  private record Saved(List<ClaimRef> tips, List<Reporter> seats, List<BitSet> certifiedByThose) {}

  private final Membership membership;
  private final MeshClock clock;
  private final CertifiedHistory history;
  private final SeatVotes votes;
  private final ClaimLog log;
  private final Ballots ballots;
  private final ClaimFetcher fetcher;

  private final VoteReader reader = new VoteReader();

  /** The seats whose certificates the history was last known to rest on. */
  private Roster countedBy;

  private @Nullable Saved saved;
  private long savedFloorMillis = NEVER;
  private long saveDueUptimeMillis;

  HistoryReplica(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      CertifiedHistory history,
      SeatVotes votes) {
    this.membership = membership;
    this.clock = clock;
    this.history = history;
    this.votes = votes;
    log = new ClaimLog(machine.claims(), machine.disk());
    ballots = new Ballots(history, votes, log, membership, clock);
    fetcher =
        new ClaimFetcher(
            peers, signatures, membership, clock, machine.random(), history, votes, ballots);
    ClaimServer.serve(peers, history, ballots);
    countedBy = membership.inForce();
  }

  /**
   * The disk is trusted no more than a peer: its certificates are counted again. If only an earlier
   * roster's count, the listener hears what they cover, and this tells that it was emptied again.
   */
  boolean load(Signatures signatures) {
    log.replay(claim -> ballots.stage(claim, true));
    List<ClaimMessage.Certificate> certificates = log.loadCertificates();
    for (ClaimMessage.Certificate each : certificates) {
      ballots.take(
          each, heartbeat -> heartbeat.signed().isGenuine(membership.directory(), signatures));
      ballots.settle();
    }
    saved = toSave();
    if (!saved.tips.isEmpty() || certificates.isEmpty()) {
      return false;
    }
    certificates.forEach(each -> ballots.holdAncestorsOf(each.claim()));
    ballots.emptyHistory();
    return true;
  }

  void countVotesOn(Claim claim) {
    ballots.open(claim);
  }

  void heard(Heartbeat heartbeat) {
    Vote vote = Reporter.isGuest(heartbeat.reporter()) ? null : reader.of(heartbeat);
    if (vote != null) {
      var signed = new SeatVotes.Signed(heartbeat, vote);
      votes.heard(signed);
      fetcher.heard(signed);
      if (ballots.count(signed)) {
        saveIfDue();
      }
    }
  }

  /**
   * Once an outgoing roster certifies no longer, only what the present seats vouch for may stay.
   * Tells whether the history had to be emptied for that.
   */
  boolean recountIfNeeded() {
    if (membership.outgoing() != null) {
      return false;
    }
    Roster before = countedBy;
    countedBy = membership.inForce();
    if (before.hasTheSeatsOf(countedBy)) {
      return false;
    }
    boolean isNeeded = !ballots.certifyEveryTip();
    if (isNeeded) {
      ballots.emptyHistory();
      votes.startOver();
    }
    ballots.countAgain();
    return isNeeded;
  }

  /** Returns the time by which every neighbour that was ahead has had its chance to prove it. */
  long tick(boolean isFresh, boolean isBehind) {
    ballots.settle();
    votes.review(clock.nowMillis());
    fetcher.tick(isBehind);
    if (isFresh) {
      ballots.dropStaged();
    }
    saveIfDue();
    return fetcher.sweptMillis();
  }

  private Saved toSave() {
    List<ClaimRef> tips = history.tips();
    Roster roster = membership.inForce();
    return new Saved(
        tips,
        roster.seats(),
        tips.stream().map(tip -> ballots.ofTip(tip.id()).certifiedBy(roster)).toList());
  }

  private void saveIfDue() {
    if (clock.uptimeMillis() >= saveDueUptimeMillis) {
      save();
    }
  }

  void save() {
    Saved next = toSave();
    if (next.tips.isEmpty() || next.equals(saved)) {
      return;
    }
    // A certificate grows with the mesh, and so do the odds that another node has just saved it.
    long seats = membership.inForce().seatCount();
    saveDueUptimeMillis = clock.uptimeMillis() + Math.min(seats * seats / 4, MOST_UNSAVED_MILLIS);
    saved = next;
    log.saveCertificates(
        next.tips.reversed().stream().map(tip -> ballots.certificateOf(tip.id())),
        history.newestTurnMillis());
    if (history.floorMillis() > savedFloorMillis) {
      // One floor behind, since the certificates that are surely on the disk still need that much.
      log.dropBefore(savedFloorMillis);
      savedFloorMillis = history.floorMillis();
    }
  }
}
