package repmesh.core.policy;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.time.Doubt;
import repmesh.core.time.MeshClock;

/**
 * The policy at one node: which changes it takes, what is in force, and whether that is current.
 *
 * <p>A roster can come before the renewals that were made for it. So what it voids stays in force
 * until this node holds all that W seats have held since.
 */
public final class Policy {
  /** The most changes in one request. */
  public static final int MAX_REQUEST = 256;

  /** The most entries and removals that several keys can have signed. */
  public static final int MAX_JOINT = PolicySet.MOST_JOINT;

  private static final long STORE_MILLIS = 5_000;
  private static final int MOST_WAITING = 1_024;

  /** Whoever has used up a day's allows needs the pause most. */
  private static final int SPARE_FOR_PAUSES = 4;

  /** Time for a command to sign and post. An older date would pause blocks that are in force. */
  private static final long PAUSE_AGE_MILLIS = 3 * Timing.PROMISE_MILLIS;

  /** So many seats have synced a request. With {@code needed}, liars cannot hide it. */
  public record Copies(int seats, int needed) {
    public boolean isDurable() {
      return seats >= needed;
    }
  }

  private record Request(List<SignedChange> changes, Consumer<Copies> done) {}

  private record Waiting(long version, long untilUptimeMillis, Request request) {}

  private final PolicySet set = new PolicySet();
  private final List<Request> heldBack = new ArrayList<>();
  private final List<Request> unpublished = new ArrayList<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Diagnostics diagnostics;
  private final PolicyReplica replica;
  private final int self;
  private final String site;
  private final long startedUptimeMillis;
  private Roster inForce;
  private long term;

  /** The digest of the term's closing, while this node lacks its policy for no other reason. */
  private @Nullable Hash awaited;

  /** The version of the policy here when this node sealed. */
  private long sealedVersion = Long.MAX_VALUE;

  private PolicyKeys keys = PolicyKeys.NONE;
  private PolicyView view = PolicyView.EMPTY;
  private @Nullable SignedRoster keysRoster;
  private @Nullable SignedRoster reviewedRoster;
  private long reviewAtMillis;
  private boolean wasTimeKnown;
  private Doubt reviewedDoubt = Doubt.NONE;
  private long metMillis = NEVER;
  private long keptUpMillis = NEVER;
  private long vouchedMillis = NEVER;
  private long doubtedUptimeMillis;

  /** Reads the disk. Nothing is in force before the first tick. */
  public Policy(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Diagnostics diagnostics) {
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.diagnostics = diagnostics;
    self = peers.self();
    site = membership.directory().get(peers.self()).site();
    startedUptimeMillis = clock.uptimeMillis();
    doubtedUptimeMillis = startedUptimeMillis;
    replica =
        new PolicyReplica(
            set,
            machine,
            peers,
            signatures,
            membership,
            this::isAdmissible,
            it -> keys().objection(it) != null);
    inForce = membership.inForce();
    term = membership.term();
    awaited = replica.isFirstStart() ? openingDigest() : null;
  }

  public PolicyView view() {
    return view;
  }

  /** All that is held, with removals and what has ended. */
  public List<SignedChange> changes() {
    return set.all();
  }

  /** The {@link #view} has every change that was durable by this time. */
  public long metMillis() {
    return metMillis;
  }

  /** The same, but the node may know of later ones that it lacks. That will do to stay fresh. */
  public long keptUpMillis() {
    return Math.max(metMillis, keptUpMillis);
  }

  /**
   * Takes all the changes, or throws {@code RefusedException}. Answers once they are durable, or 5
   * s after they began to spread. They go on spreading either way, and to send them again does no
   * harm.
   */
  public void submit(List<SignedChange> changes, Consumer<Copies> done) {
    long version = membership.newest().roster().version();
    RefusedException.unless(
        changes.stream()
            .noneMatch(it -> set.isRevivedBy(it.change(), version, keys(), clock.nowMillis())),
        "a roster has voided what this renews, and any removal of it; to bring it back, post with revive=true");
    submitOrRevive(changes, done);
  }

  /** The same, even for renewals of what a roster has voided. */
  public void submitOrRevive(List<SignedChange> changes, Consumer<Copies> done) {
    RefusedException.unless(
        changes.size() <= MAX_REQUEST
            && heldBack.size() + unpublished.size() + waiting.size() < MOST_WAITING,
        "that is too many changes at once");
    var seats = new SeatAddresses(membership.newest().roster().listed(), _ -> List.of());
    long added = 0;
    long slotsHeldBack =
        heldBack.stream()
            .flatMap(it -> it.changes.stream())
            .filter(it -> set.needsRoom(it.change()))
            .count();
    for (SignedChange signed : changes) {
      PolicyChange change = signed.change();
      check(signed, seats);
      checkIntervention(change, changes);
      if (!set.holds(change) && set.needsRoom(change)) {
        checkRoom(change, ++added + (change.onCall() ? 0 : slotsHeldBack));
      }
    }
    var request = new Request(List.copyOf(changes), done);
    if (isSettling() && changes.stream().noneMatch(it -> it.change().onCall())) {
      heldBack.add(request);
    } else {
      take(request);
    }
  }

  /** Throws {@code RefusedException} if it cuts off a seat, or brings a removed key back. */
  public void checkRoster(Roster next) {
    Roster current = membership.newest().roster();
    SeatAddresses.checkNewOnes(next, current, view.denied().keySet());
    try {
      PolicyKeys.of(next).checkNoneWasTakenFrom(current);
    } catch (MalformedException _) {
      // Unusable keys sign nothing, and the next review warns of them.
    }
  }

  /** Whether the {@link #view} may still have entries that the newest roster voids. */
  public boolean holdsOver() {
    return !replica.doubts().voided().isEmpty() || !membership.newest().equals(reviewedRoster);
  }

  /** Whether the newest roster lets anyone sign a policy. */
  public boolean hasKeys() {
    return !keys().keys().isEmpty();
  }

  /** Whether operators have vouched for this node's disk since it started. */
  public boolean vouchesForDisk() {
    return isAfter(vouchedMillis, startedUptimeMillis);
  }

  public byte[] section() {
    followTerm();
    return replica.section(membership.isSealed());
  }

  public void heard(Heartbeat heartbeat) {
    followTerm();
    if (membership.isOfThisTerm(heartbeat)) {
      replica.seats().heard(heartbeat);
    }
  }

  public void loadAhead(IntList reporters) {
    replica.seats().loadAhead(reporters);
  }

  /** Names all that this node holds. */
  public Hash digest() {
    return replica.seats().digest();
  }

  /** Whether that policy has every change that this seat acknowledged before it sealed. */
  public boolean isCoveredBy(Hash digest) {
    return replica.seats().hasHadSince(digest, sealedVersion);
  }

  /** Whether this seat may have acknowledged changes that it no longer holds. */
  public boolean mayHaveLostChanges() {
    return replica.doubts().isLost() && !keys().keys().isEmpty();
  }

  /** Why a wide majority is not enough for this node, in sentences for an operator, or null. */
  public @Nullable String waitsFor() {
    long sinceMillis = clock.nowMillis() - Timing.PROMISE_MILLIS;
    if (metMillis >= sinceMillis) {
      return null;
    }
    List<Reporter> unmet = replica.seats().unmetSince(sinceMillis, inForce);
    return unmet.isEmpty() || inForce.seatCount() - unmet.size() < Quorums.wide(inForce)
        ? null
        : ("Seats have been lost, added or retired, so a change of the policy may be only at %d that are away, such as %s."
                + " This node is stale until they return, or are retired.")
            .formatted(
                unmet.size(),
                String.join(", ", unmet.stream().limit(5).map(Reporter::name).toList()));
  }

  public void linkUp(int peer) {
    replica.linkUp(peer);
  }

  /** Tells whether other entries are in force now. */
  public boolean tick() {
    Hash before = view.tag();
    if (!isSettling()) {
      heldBack.forEach(this::take);
      heldBack.clear();
    }
    if (replica.hasNews()
        || clock.nowMillis() >= reviewAtMillis
        || clock.isKnown() != wasTimeKnown
        || !clock.doubt().prolongsAs(reviewedDoubt)
        || !membership.newest().equals(reviewedRoster)) {
      review();
    }
    if (clock.isKnown()) {
      replica.tick(membership.directory(), clock.uptimeMillis(), clock.nowMillis());
    }
    followTerm();
    if (awaited != null && replica.seats().hasHad(awaited)) {
      awaited = null;
      replica.markWhole();
    }
    sealedVersion =
        membership.isSealed() ? Math.min(sealedVersion, replica.seats().version()) : Long.MAX_VALUE;
    metMillis = replica.seats().metMillis(inForce, !keys.keys().isEmpty());
    keptUpMillis =
        clock.nowMillis() - metMillis > Timing.SPREAD_MILLIS
            ? replica.seats().keptUpMillis(inForce)
            : NEVER;
    if (!replica.doubts().equals(PolicyReplica.Doubts.NONE)
        && isAfter(metMillis, doubtedUptimeMillis)) {
      replica.endDoubts();
      review();
    }
    answerWaiting();
    return !view.tag().equals(before);
  }

  /**
   * W of the seats that count now need not include one of the W that acknowledged a change. So a
   * seat counts as having lost its policy until it has had the one that was handed over.
   */
  private void followTerm() {
    if (term == membership.term()) {
      return;
    }
    Roster before = inForce;
    boolean isNew = term == 0 ? replica.isFirstStart() : !before.isSeated(self);
    inForce = membership.inForce();
    term = membership.term();
    sealedVersion = Long.MAX_VALUE;
    replica.seats().forgetNamed();
    Hash handedOver = openingDigest();
    awaited = isNew || awaited != null || !replica.doubts().isLost() ? handedOver : null;
    if (handedOver != null
        && !replica.seats().hasHad(handedOver)
        && (isNew || before.seatsNotIn(inForce) > 0)) {
      replica.markLost();
      doubtedUptimeMillis = clock.uptimeMillis();
    }
  }

  private @Nullable Hash openingDigest() {
    Closing opening = membership.opening();
    return opening == null ? null : opening.policy();
  }

  /**
   * While changes cross, each node passes through digests of its own. A pause lets them meet before
   * anyone turns stale. A node that is stale already has nothing to gain by it.
   */
  private boolean isSettling() {
    long ageMillis = clock.nowMillis() - metMillis;
    return ageMillis > 2 * Timing.SPREAD_MILLIS && ageMillis < Timing.PROMISE_MILLIS;
  }

  private boolean isAfter(long meshMillis, long uptimeMillis) {
    return clock.isKnown()
        && meshMillis > clock.nowMillis() - (clock.uptimeMillis() - uptimeMillis);
  }

  private void take(Request request) {
    request.changes.forEach(replica::add);
    unpublished.add(request);
  }

  private void review() {
    long nowMillis = clock.nowMillis();
    wasTimeKnown = clock.isKnown();
    PolicyKeys keys = keys();
    reviewedRoster = keysRoster;
    reviewAtMillis = Long.MAX_VALUE;
    boolean hasVoided = false;
    var renewable = new ArrayList<SignedChange>();
    for (SignedChange signed : set.all()) {
      PolicyChange change = signed.change();
      long forgetAtMillis = PolicySet.forgetAtMillis(change);
      if (keys.objection(signed) != null) {
        hasVoided = true;
        if (keys.mayTakeAgain(change)) {
          renewable.add(signed);
        } else {
          set.remove(change);
        }
      } else if (wasTimeKnown && nowMillis >= forgetAtMillis) {
        set.remove(change);
      } else if (nowMillis < forgetAtMillis) {
        long nextMillis = nowMillis < change.untilMillis() ? change.untilMillis() : forgetAtMillis;
        reviewAtMillis = Math.min(reviewAtMillis, nextMillis);
      }
    }
    if (!renewable.isEmpty()) {
      replica.holdOver(renewable);
      doubtedUptimeMillis = clock.uptimeMillis();
    }
    List<SignedChange> heldOver =
        replica.doubts().voided().stream().filter(it -> keys.mayTakeAgain(it.change())).toList();
    reviewAtMillis =
        heldOver.stream()
            .mapToLong(it -> it.change().untilMillis())
            .filter(untilMillis -> untilMillis > nowMillis)
            .reduce(reviewAtMillis, Math::min);
    replica.publish(nowMillis);
    vouchedMillis =
        set.all().stream()
            .map(SignedChange::change)
            .filter(it -> it.vouchesFor(site))
            .mapToLong(PolicyChange::timeMillis)
            .reduce(NEVER, Math::max);
    if (hasVoided) {
      replica.seats().forgetEarlier();
    }
    List<String> told = view.warnings();
    PolicySet shown =
        heldOver.isEmpty()
            ? set
            : PolicySet.of(Stream.concat(set.all().stream(), heldOver.stream()).toList());
    reviewedDoubt = clock.doubt();
    view = PolicyView.of(shown, keys, nowMillis, reviewedDoubt);
    for (PolicyView.InForce entry : view.allButOutcomes()) {
      long soonestMillis = entry.change().untilMillis() - reviewedDoubt.lostMillis();
      reviewAtMillis =
          Math.min(reviewAtMillis, soonestMillis > nowMillis ? soonestMillis : entry.untilMillis());
    }
    view.warnings().stream().filter(it -> !told.contains(it)).forEach(diagnostics::warn);
  }

  /** Of the newest roster, so that nothing can hold up taking a stolen key away. */
  private PolicyKeys keys() {
    Roster roster = membership.newest().roster();
    if (!membership.newest().equals(keysRoster)) {
      keysRoster = membership.newest();
      try {
        keys = PolicyKeys.of(roster);
      } catch (MalformedException e) {
        keys = PolicyKeys.NONE;
        diagnostics.warn(
            "the roster's policy keys are unusable, so no policy holds: " + e.getMessage());
      }
    }
    return keys;
  }

  private void answerWaiting() {
    long uptimeMillis = clock.uptimeMillis();
    unpublished.forEach(
        it -> waiting.add(new Waiting(replica.seats().version(), uptimeMillis + STORE_MILLIS, it)));
    unpublished.clear();
    Roster roster = membership.inForce();
    while (!waiting.isEmpty()) {
      Waiting oldest = waiting.element();
      var copies =
          new Copies(replica.seats().copiesOf(oldest.version, roster), Quorums.wide(roster));
      if (!copies.isDurable() && uptimeMillis < oldest.untilUptimeMillis) {
        return;
      }
      Request request = waiting.remove().request;
      boolean isVoid = request.changes.stream().anyMatch(it -> keys.objection(it) != null);
      request.done.accept(isVoid ? new Copies(0, copies.needed) : copies);
    }
  }

  private void check(SignedChange signed, SeatAddresses seats) {
    PolicyChange change = signed.change();
    String objection = objection(signed);
    if (objection != null) {
      throw new RefusedException(objection);
    }
    RefusedException.unless(
        signed.isAuthentic(signatures.mesh(), signatures.verifier()),
        "a signature does not match: the change was edited after it, or is of another mesh");
    // Digests leave out signatures, so other ones would never spread.
    SignedChange held = set.find(change);
    RefusedException.unless(
        held == null || new TreeSet<>(held.signers()).equals(new TreeSet<>(signed.signers())),
        "it was published with other signatures, which cannot be changed; make a new draft, and publish it once all have signed");
    // A renewal promises nothing of its own, so one whose entry has ended keeps out no other.
    if (!change.isRenewal()) {
      RefusedException.unless(
          !set.isReplaced(change), "a later change of " + change.subject() + " has replaced it");
      RefusedException.unless(clock.nowMillis() < change.untilMillis(), "it has expired");
      if (change.kind().equals(PolicyChange.DENY)) {
        seats.checkNoneIn(Prefix.parse(change.subject()));
      }
    }
    RefusedException.unless(
        held != null || change.onCall() || set.copiesBeside(change) < set.mostCopiesBeside(change),
        "the policy is full of changes; remove entries, or see `repmesh roster policy --forget`");
    RefusedException.unless(!set.isVoid(change), "its key's changes of that day are void");
  }

  private void checkIntervention(PolicyChange change, List<SignedChange> request) {
    RefusedException.unless(
        !change.kind().equals(PolicyChange.LIFT) || change.placeMillis() <= clock.nowMillis(),
        "a lift is never dated ahead of the mesh's time");
    if (change.onCall() && change.kind().equals(PolicyChange.PAUSE)) {
      Stream<PolicyChange> others =
          Stream.concat(
              set.rivalsOf(change).stream(),
              request.stream().map(SignedChange::change).filter(it -> !set.holds(it)));
      RefusedException.unless(
          set.holds(change) || change.timeMillis() >= clock.nowMillis() - PAUSE_AGE_MILLIS,
          "one key's pause must be published within 30 s of its date; make a new one");
      RefusedException.unless(
          PolicySet.isInBudget(change, others.toList()),
          "one key alone pauses for 30 minutes a day (UTC) in all; pause for less, or use another key, or several");
    }
  }

  private void checkRoom(PolicyChange change, long added) {
    long count = set.countBeside(change) + added;
    if (change.onCall()) {
      RefusedException.unless(
          count <= PolicySet.ON_CALL_PER_DAY + (change.isIntervention() ? SPARE_FOR_PAUSES : 0),
          "one key alone makes at most 32 changes a day (UTC); use another key, or several");
    } else if (!change.isForAnEmergency()) {
      RefusedException.unless(
          count <= PolicySet.MOST_JOINT,
          change.kind().equals(PolicyChange.OUTCOME)
              ? "a mesh takes 10,000 outcomes in 30 days"
              : "the policy is full, with 10,000 entries and removals; see `repmesh roster policy --forget`");
    }
  }

  /** Why it is not taken from anyone, or null. */
  private @Nullable String objection(SignedChange signed) {
    if (!clock.isKnown()) {
      return "this node does not know the mesh's time yet";
    }
    if (signed.change().timeMillis() > clock.nowMillis() + Timing.PROMISE_MILLIS) {
      return "it is dated ahead of the mesh's time";
    }
    return keys().objection(signed);
  }

  private boolean isAdmissible(SignedChange signed) {
    return objection(signed) == null
        && clock.nowMillis() < PolicySet.forgetAtMillis(signed.change());
  }
}
