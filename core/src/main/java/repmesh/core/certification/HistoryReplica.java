package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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
  private final SavedHistory log;
  private final Ballots ballots;
  private final ClaimFetcher fetcher;

  private final VoteReader reader = new VoteReader();

  /**
   * The seats whose certificates the history was last known to rest on. Null while it rests on the
   * disk's word.
   */
  private @Nullable Roster countedBy;

  /** The tips of emptied histories. They stay on disk until a history with progress is there. */
  private final List<ClaimRef> inherited = new ArrayList<>();

  private final BooleanSupplier hasProgress;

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
      SeatVotes votes,
      BooleanSupplier hasProgress) {
    this.hasProgress = hasProgress;
    this.membership = membership;
    this.clock = clock;
    this.history = history;
    this.votes = votes;
    log = new SavedHistory(machine);

    ballots = new Ballots(history, votes, log, membership, clock);
    fetcher =
        new ClaimFetcher(
            peers, signatures, membership, clock, machine.random(), history, votes, ballots);
    ClaimServer.serve(peers, history, ballots);
    countedBy = membership.inForce();
  }

  /**
   * The disk is trusted no more than a peer: its certificates are counted again. Unless those that
   * count have some progress, the listener also hears what the others covered, and this tells that
   * the history was emptied again. {@link #settle} then brings back what counts.
   */
  boolean load(Signatures signatures) {
    log.replay(claim -> ballots.stage(claim, true));
    inherited.addAll(log.loadInherited());
    List<ClaimLog.SavedTip> tips = log.loadTips();
    Predicate<Heartbeat> isGenuine =
        heartbeat -> heartbeat.signed().isGenuine(membership.directory(), signatures);
    for (ClaimLog.SavedTip tip : tips) {
      ballots.stage(tip.certificate().claim(), history.find(tip.ref().id()) != null);
      ballots.take(tip.certificate(), isGenuine);
      ballots.settle();
    }
    // They may need the key that this one replaces. Until a roster is proved, no vote of it counts.
    if (hasProgress.getAsBoolean() && membership.term() == 0) {
      for (ClaimLog.SavedTip tip : tips) {
        if (!history.holds(tip.ref()) && ballots.holdUntilCounted(tip, isGenuine)) {
          countedBy = null;
        }
      }
    }
    saved = log.copiesAgree() ? toSave() : null;
    save();
    boolean mayStandIn =
        (membership.hasNewDisk() || clock.savedMillis() == NEVER)
            && membership.directory().roster().rows().stream().anyMatch(Reporter::retired);
    log.judge(
        mayStandIn,
        clock.savedMillis(),
        ballots.missing().isEmpty() ? Long.MAX_VALUE : history.newestTurnMillis());
    List<ClaimRef> unproved =
        tips.stream().map(ClaimLog.SavedTip::ref).filter(ref -> !history.holds(ref)).toList();
    if (hasProgress.getAsBoolean() || (unproved.isEmpty() && inherited.isEmpty())) {
      return false;
    }
    inherit(unproved);
    inherited.forEach(ballots::holdUnproved);
    // Or the quorums that are inherited would outdo all new ones.
    clock.atLeast(history.newestTurnMillis());
    ballots.emptyHistory();
    ballots.countAgain();
    return true;
  }

  /** Whether this seat may have named claims, or known of forks, that it no longer holds. */
  boolean hasForgotten() {
    return !log.isComplete();
  }

  boolean cannotSave() {
    return log.cannotSave();
  }

  /** It holds again all that it may have named, or all of that which anyone has. */
  void caughtUp() {
    if (hasForgotten()) {
      save();
      log.markComplete();
    }
  }

  Ballots ballots() {
    return ballots;
  }

  void followForks() {
    ballots.followForks();
  }

  void settle() {
    ballots.settle();
  }

  void countVotesOn(Claim claim) {
    ballots.open(claim);
  }

  /** Returns its vote, if it has one. */
  SeatVotes.@Nullable Signed heard(Heartbeat heartbeat) {
    Vote vote = Reporter.isGuest(heartbeat.reporter()) ? null : reader.of(heartbeat);
    if (vote == null) {
      return null;
    }
    var signed = new SeatVotes.Signed(heartbeat, vote);
    votes.heard(signed);
    fetcher.heard(signed);
    if (ballots.count(signed)) {
      saveIfDue();
    }
    return signed;
  }

  /**
   * Once an outgoing roster certifies no longer, only what the present seats vouch for may stay.
   * Tells whether the history had to be emptied for that.
   */
  boolean recountIfNeeded() {
    if (membership.outgoing() != null || (countedBy == null && membership.term() == 0)) {
      return false;
    }
    Roster before = countedBy;
    countedBy = membership.inForce();
    if (before != null && before.hasTheSeatsOf(countedBy)) {
      return false;
    }
    boolean isNeeded = !ballots.certifyEveryTip();
    if (isNeeded) {
      inherit(history.tips());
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

  private void inherit(List<ClaimRef> tips) {
    if (inherited.addAll(tips.stream().filter(tip -> !inherited.contains(tip)).toList())) {
      log.saveInherited(List.copyOf(inherited));
    }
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
    if (next.tips.isEmpty() || next.equals(saved) || countedBy == null) {
      return;
    }
    // A certificate grows with the mesh, and so do the odds that another node has just saved it.
    long seats = membership.inForce().seatCount();
    saveDueUptimeMillis = clock.uptimeMillis() + Math.min(seats * seats / 4, MOST_UNSAVED_MILLIS);
    saved = next;
    log.saveTips(
        next.tips.reversed().stream()
            .map(tip -> new ClaimLog.SavedTip(tip, ballots.certificateToSave(tip)))
            .toList(),
        history.newestTurnMillis());
    if (!inherited.isEmpty() && hasProgress.getAsBoolean()) {
      inherited.clear();
      log.saveInherited(List.of());
    }
    if (history.floorMillis() > savedFloorMillis) {
      // One floor behind, since the certificates that are surely on the disk still need that much.
      log.dropBefore(savedFloorMillis);
      savedFloorMillis = history.floorMillis();
    }
  }
}
