package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.table.CompactMap;
import repmesh.core.table.KeyWalk;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;
import repmesh.core.time.MeshClock;

/**
 * The attack quorums that this node's evidence shows and no certificate does. A prefix is in one of
 * three states. Its alert in the evidence is on only in the first, while its quorum is lifted, or
 * while a renewal has yet to outdate a clear:
 *
 * <pre>
 * nothing new   --a quorum that makes a block-->             due
 * any           --the first quorum after a lift-->           due
 * nothing new   --a newer quorum of a certified block-->     renewal
 * renewal       --a quorum of clears, or it cannot wait-->   due
 * due           --an older quorum is certified-->            renewal
 * due, renewal  --certified, outdone, or no longer there-->  nothing new
 * </pre>
 */
public final class FoundAttacks {
  /**
   * A quorum that awaits its certificate.
   *
   * @param sinceMillis it was not yet in this node's reach then
   * @param weighing how often the weights or the lifts had changed when it was last tallied
   */
  public record Found(
      long quorumMillis, Origin origin, long foundMillis, long sinceMillis, int weighing) {
    Found(long quorumMillis, long foundMillis, long sinceMillis) {
      this(quorumMillis, Origin.UNSTATED, foundMillis, sinceMillis, 0);
    }

    Found with(long millis, Origin newOrigin, int newWeighing) {
      return new Found(millis, newOrigin, foundMillis, sinceMillis, newWeighing);
    }

    Found newer(@Nullable Found other) {
      return other != null && other.quorumMillis > quorumMillis ? other : this;
    }
  }

  /** What a tally costs, in looks at a quorum that needs none. */
  private static final int TALLY_WORK = 8;

  /** So many of the newest go ahead of a backlog that would fill the claim. */
  private static final int NEWEST_PER_CLAIM = Claim.MAX_FINDINGS / 8;

  /** Liars can clear every block, so the renewals that go ahead have a bound, and are never due. */
  private static final int CONTESTED_PER_CLAIM = 1_024;

  /** An honest renewal falls short only by the verdicts that came while its claim travelled. */
  private static final int GAIN_PER_SHORTFALL = 16;

  private final BlockSpan span;
  private final Tallies tallies;
  private final BlockOrigins origins;
  private final CertifiedFindings certified;
  private final InheritedFindings inherited;
  private final RecalledVotes recalled;
  private final SavedAttacks saved;
  private final MeshClock clock;
  private final Salt salt;
  private final Consumer<Prefix> changed;
  private final CompactMap<Prefix, Found> due;
  private final CompactMap<Prefix, Found> renewals;

  /** The renewals that outdate a clear. A fork would undo them, and let liars top that clear up. */
  private final SaltedSet<Prefix> contested;

  /** The other renewals on which a clear has been heard since their last review. */
  private final SaltedSet<Prefix> cleared;

  /** Far more often than a renewal may wait, and at once after a pause. */
  private final Every queueReviews = new Every(Timing.PROMISE_MILLIS);

  private final KeyWalk<Prefix> dueWalk;
  private final KeyWalk<Prefix> queueWalk;
  private final Every refreshes = new Every(Timing.SPREAD_MILLIS);
  private final List<KeyWalk<Prefix>> refreshWalks;

  /** No quorum that is due is older, or ends sooner. So until then none can have lapsed. */
  private long oldestDueMillis = Long.MAX_VALUE;

  private long firstEndMillis = Long.MAX_VALUE;
  private int weighing;
  private int mostContested = CONTESTED_PER_CLAIM;
  private long talliedOverdrafts;

  FoundAttacks(
      BlockSpan span,
      Tallies tallies,
      CertifiedFindings certified,
      InheritedFindings inherited,
      RecalledVotes recalled,
      SavedAttacks saved,
      MeshClock clock,
      Salt salt,
      Consumer<Prefix> changed) {
    this.span = span;
    this.tallies = tallies;
    origins = new BlockOrigins(span, tallies, certified, clock);
    this.certified = certified;
    this.inherited = inherited;
    this.recalled = recalled;
    this.saved = saved;
    this.clock = clock;
    this.salt = salt;
    this.changed = changed;
    this.due = new CompactMap<>(salt);
    this.renewals = new CompactMap<>(salt);
    contested = new SaltedSet<>(salt);
    cleared = new SaltedSet<>(salt);
    dueWalk = new KeyWalk<>(due);
    queueWalk = new KeyWalk<>(renewals);
    refreshWalks = List.of(new KeyWalk<>(due), new KeyWalk<>(renewals));
  }

  public @Nullable Found of(Prefix prefix) {
    Found found = inEvidence(prefix);
    found = found != null ? found : recalled.dueBlock(prefix);
    found = found != null ? found : inherited.dueBlock(prefix);
    return found != null ? found.newer(saved.of(prefix)) : saved.of(prefix);
  }

  /** Whether the disk told of a quorum at the start, which may have been enforced before. */
  public boolean isFromDisk(Prefix prefix) {
    return recalled.dueBlock(prefix) != null
        || inherited.dueBlock(prefix) != null
        || saved.of(prefix) != null;
  }

  List<Map<Prefix, Found>> uncertified() {
    return List.of(due, renewals);
  }

  /**
   * Tallies a few of those again, in turns. Newer verdicts raise no alert while a quorum waits, and
   * in a cut it waits for longer than a node may run.
   */
  void refreshSome() {
    if (refreshes.isDue(clock.nowMillis())) {
      refreshWalks.forEach(KeyWalk::ask);
    }
    for (KeyWalk<Prefix> walk : refreshWalks) {
      walk.step(
          tallies.reviewsPerTick(),
          prefix -> {
            refresh(prefix);
            return 1;
          });
    }
  }

  /** Each prefix whose lifts have changed must then be {@link #reviewLifts reviewed}. */
  public void follow(Interventions policy) {
    if (!policy.hasTheLiftsOf(origins.policy())) {
      weighing++;
      dueWalk.ask();
    }
    origins.follow(policy);
  }

  /** What a pause goes by. A claim that states no origin begins its block with its turn. */
  public long beganMillis(Prefix prefix, Found found) {
    return found.origin.isStated() ? found.origin.beganMillis() : recalled.firstTurnMillis(prefix);
  }

  /** The date of the last lift in force that has ended a block of the prefix, or NEVER. */
  public long liftedUntilMillis(Prefix prefix) {
    Interventions policy = origins.policy();
    if (policy.entries().isEmpty()) {
      return NEVER;
    }
    Found found = of(prefix);
    long foundMillis =
        found == null
            ? NEVER
            : found.origin.isStated()
                ? policy.liftedUntilMillis(prefix, found.origin.liftedMillis())
                : policy.dateOfLift(prefix, found.quorumMillis);
    return Math.max(foundMillis, origins.liftedUntilMillis(prefix));
  }

  /** A lift that may bear on the prefix has come or gone. */
  public void reviewLifts(Prefix prefix) {
    Found renewal = renewals.get(prefix);
    long liftedMillis = origins.liftedUntilMillis(prefix);
    if (renewal != null && renewal.quorumMillis <= liftedMillis) {
      // It decides nothing now, and is tallied again before it is claimed.
      renewals.put(prefix, renewal.with(renewal.quorumMillis, renewal.origin, weighing));
      tallies.alertAfter(prefix, Stance.ATTACK, liftedMillis);
    } else if (inEvidence(prefix) != null || origins.hasUncertifiedLift(prefix)) {
      file(prefix, tallies.quorumMillis(prefix, Stance.ATTACK));
    }
  }

  /** When the block of such a quorum would end, by the reading of the time that keeps it longer. */
  public long latestEndMillis(Prefix prefix, long quorumMillis) {
    return clock.doubt().latestEndMillis(quorumMillis, endMillis(prefix, quorumMillis));
  }

  /** A quorum that is dropped is not found again, so an outage must be settled before that. */
  private long lastPossibleEndMillis(Prefix prefix, long quorumMillis) {
    return clock.widestDoubt().latestEndMillis(quorumMillis, endMillis(prefix, quorumMillis));
  }

  private long endMillis(Prefix prefix, long quorumMillis) {
    return quorumMillis
        + inherited
            .spanMillis(prefix, quorumMillis)
            .orElse(span.millis(certified.of(prefix), quorumMillis));
  }

  /** Or liars could make a true block end when they like. */
  boolean hasRightSpan(Finding.Quorum quorum) {
    OptionalLong own = inherited.spanMillis(quorum.prefix(), quorum.millis());
    QuorumTimes.Attack newest = certified.of(quorum.prefix()).newest();
    return quorum.stance() == Stance.CLEAR
        || (quorum.millis() == newest.millis() && quorum.spanMillis() == newest.spanMillis())
        || (own.isPresent()
            ? quorum.spanMillis() == own.getAsLong()
            : span.allows(certified.of(quorum.prefix()), quorum));
  }

  private @Nullable Found inEvidence(Prefix prefix) {
    Found found = due.get(prefix);
    return found != null ? found : renewals.get(prefix);
  }

  /** Tallies again what waits for a certificate, since newer verdicts raise no alert meanwhile. */
  public void refresh(Prefix prefix) {
    if (inEvidence(prefix) != null) {
      file(prefix, tallies.quorumMillis(prefix, Stance.ATTACK));
    }
  }

  /** The same, only if the weights have changed. A renewal is not tallied until it matters. */
  public void reweigh(Prefix prefix) {
    Found found = inEvidence(prefix);
    if (found != null && isUnweighed(found)) {
      refresh(prefix);
    }
  }

  /** Clears that are no quorum raise no alert. */
  void heard(List<Entry> entries) {
    if (renewals.isEmpty()) {
      return;
    }
    PackedEntries packed = PackedEntries.of(entries);
    for (int i = 0; i < packed.size(); i++) {
      Kind kind = packed.kind(i);
      if ((kind == Kind.CLEAR || kind == Kind.CONFIRM_BENIGN)
          && renewals.containsKey(packed.prefix(i))) {
        cleared.add(packed.prefix(i));
      }
    }
  }

  /** The evidence has raised its alert. */
  void alerted(Prefix prefix, long quorumMillis) {
    saved.foundAgain(prefix, quorumMillis);
    if (tallies.isTooLateToFind(quorumMillis)) {
      drop(prefix, quorumMillis);
    } else {
      file(prefix, quorumMillis);
    }
  }

  /** A quorum of the prefix has been certified. */
  void certified(Prefix prefix, Stance stance) {
    Found found = inEvidence(prefix);
    if (found != null && stance == Stance.ATTACK) {
      if (found.quorumMillis > certified.of(prefix).attackMillis() && isUnweighed(found)) {
        refresh(prefix);
      } else {
        file(prefix, found.quorumMillis);
      }
    } else if (found != null || origins.hasUncertifiedLift(prefix)) {
      file(prefix, tallies.quorumMillis(prefix, Stance.ATTACK));
    }
  }

  /** Until its certificate a quorum follows the present weights, as if no others had been. */
  void weighed() {
    weighing++;
    dueWalk.ask();
    step();
  }

  /** Every claim is kept for a hold, so one seat that clears busy blocks could fill their room. */
  void letRenewalsGoAhead(boolean hasRoom) {
    mostContested = hasRoom ? CONTESTED_PER_CLAIM : 0;
  }

  /** A seat that goes beyond its share of the evidence takes back its oldest votes. */
  void tick(long overdrafts) {
    if (overdrafts != talliedOverdrafts) {
      talliedOverdrafts = overdrafts;
      weighed();
    }
    if (!dueWalk.hasMore() && mayHaveLapsed()) {
      oldestDueMillis = Long.MAX_VALUE;
      firstEndMillis = Long.MAX_VALUE;
      dueWalk.ask();
    }
    for (int left = tallies.reviewsPerTick() * TALLY_WORK; left > 0 && !cleared.isEmpty(); left--) {
      Prefix prefix = cleared.removeFirst();
      reviewClears(prefix, waitingMillis(prefix));
    }
    // The queue holds no watermark back, and stands still while the mesh does.
    if (queueReviews.isDue(clock.nowMillis())) {
      if (oldRenewals().findAny().isPresent()) {
        queueWalk.ask();
      }
      if (mayOriginsMove()) {
        dueWalk.ask();
      }
    }
    step();
  }

  /** Does a few milliseconds of the reviews that are asked for, and tells whether there is more. */
  boolean step() {
    dueWalk.step(tallies.reviewsPerTick() * TALLY_WORK, this::review);
    queueWalk.step(tallies.reviewsPerTick() * TALLY_WORK, this::reviewRenewal);
    return dueWalk.hasMore() || queueWalk.hasMore();
  }

  /** What is due, the renewals that are contested, and then those whose turn it is. */
  Stream<Finding> toClaim() {
    int most = Claim.MAX_FINDINGS / 2;
    long share = Math.clamp(oldRenewals().limit(most).count(), pace().leastPerClaim(), most);
    renewalsToClaim(share).toList().forEach(this::refresh);
    if (dueWalk.hasMore() || mayOriginsMove()) {
      dueToClaim().toList().forEach(this::review);
    }
    return Stream.concat(dueToClaim(), renewalsToClaim(share)).map(this::findingOf);
  }

  private Stream<Prefix> renewalsToClaim(long share) {
    var first = new SaltedSet<>(contested.stream().limit(mostContested).toList(), salt);
    return Stream.concat(
        first.stream(), renewals.keySet().stream().limit(share).filter(it -> !first.contains(it)));
  }

  private Stream<Prefix> dueToClaim() {
    int newest = due.size() > Claim.MAX_FINDINGS / 2 ? NEWEST_PER_CLAIM : 0;
    return Stream.concat(
        due.lastKeys(newest).stream(),
        due.keySet().stream().limit(Math.min(due.size(), Claim.MAX_FINDINGS) - newest));
  }

  /** Brings a quorum that is due up to the present weights and time, and returns the work done. */
  private int review(Prefix prefix) {
    Found found = due.get(prefix);
    if (found == null) {
      return 1;
    } else if (hasLapsed(prefix, found)) {
      lookAgain(prefix);
    } else if (isUnweighed(found) || origins.mayMove(prefix, found.origin)) {
      refresh(prefix);
    } else {
      noteLapseOf(prefix, found);
      return 1;
    }
    return TALLY_WORK;
  }

  private int reviewRenewal(Prefix prefix) {
    Found found = renewals.get(prefix);
    if (found == null
        || !isOld(found)
        || (!isUnweighed(found) && mayWait(found.quorumMillis) && outlastsAWait(prefix))) {
      return 1;
    }
    refresh(prefix);
    return TALLY_WORK;
  }

  private boolean mayOriginsMove() {
    return origins.policy().isPaused() || !origins.policy().liftsOfAll().isEmpty();
  }

  private boolean isUnweighed(Found found) {
    return found.weighing != weighing;
  }

  private void noteLapseOf(Prefix prefix, Found found) {
    oldestDueMillis = Math.min(oldestDueMillis, found.quorumMillis);
    firstEndMillis = Math.min(firstEndMillis, endMillis(prefix, found.quorumMillis));
  }

  private boolean mayHaveLapsed() {
    return oldestDueMillis != Long.MAX_VALUE
        && (clock.nowMillis() >= firstEndMillis || tallies.isTooLateToFind(oldestDueMillis));
  }

  /** Those of the newest so many that were found since then. */
  Stream<Finding> dueSince(long sinceMillis, int most) {
    return due.lastKeys(Math.min(most, due.size())).stream()
        .filter(prefix -> Objects.requireNonNull(due.get(prefix)).foundMillis >= sinceMillis)
        .map(this::findingOf);
  }

  private Finding findingOf(Prefix prefix) {
    Found found = Objects.requireNonNull(inEvidence(prefix));
    long millis = found.quorumMillis;
    QuorumTimes.Attack newest = certified.of(prefix).newest();
    long endMillis = millis == newest.millis() ? newest.endMillis() : endMillis(prefix, millis);
    Origin origin = origins.toClaim(prefix, millis, found.origin);
    return new Finding.Quorum(Stance.ATTACK, prefix, millis, endMillis - millis, origin);
  }

  /** A claim stays open so long after its maker found the quorum in time. */
  boolean isTooLateToEndorse(long quorumMillis) {
    return tallies.isTooLateBy(Timing.PROMISE_MILLIS, quorumMillis);
  }

  /** The quorum that waits for its certificate, or NEVER. */
  long waitingMillis(Prefix prefix) {
    Found found = inEvidence(prefix);
    return found == null ? NEVER : found.quorumMillis;
  }

  /** An attack that is certified already is claimed again only to tell of a lift. */
  boolean bearsOut(Finding.Quorum attack, long turnMillis) {
    Prefix prefix = attack.prefix();
    // The tally that bears out when it was complete also bears out the quorum.
    boolean isTalliedBelow =
        tallies.isWithinALife(attack.millis(), attack.origin().renewedMillis());
    if (certified.isNewer(attack)
        ? !bearsOut(prefix, attack.millis(), isTalliedBelow)
        : attack.millis() != certified.of(prefix).attackMillis()) {
      return false;
    }
    if (!origins.bearsOutRenewal(attack)) {
      return false;
    }
    Found found = due.get(prefix);
    long overdueMillis = clock.nowMillis() - Timing.PROMISE_MILLIS / 2;
    boolean isOverdue =
        found != null
            && found.foundMillis < overdueMillis
            && !tallies.wasOutOfTouchSince(overdueMillis);
    return (found != null && origins.agrees(attack, turnMillis, found.origin, isOverdue))
        || origins.agrees(attack, turnMillis, origins.of(prefix, attack.millis()), isOverdue);
  }

  /** Whether only a note tells of the quorum, and its origin does what the note's does. */
  boolean agreesWithoutEvidence(Finding.Quorum attack, long turnMillis, Origin noted) {
    return !bearsOut(attack.prefix(), attack.millis())
        && origins.agrees(attack, turnMillis, noted, false);
  }

  /** Whether a finding that is not new dates its block otherwise than the certificates do. */
  boolean misdates(Finding.Quorum quorum, long turnMillis) {
    return origins.contradicts(quorum) && !certified.isNew(quorum, turnMillis);
  }

  boolean bearsOut(Prefix prefix, long quorumMillis) {
    return bearsOut(prefix, quorumMillis, false);
  }

  private boolean bearsOut(Prefix prefix, long quorumMillis, boolean skipsTally) {
    if (isTooLateToEndorse(quorumMillis)
        || isSpent(prefix, quorumMillis)
        || quorumMillis < inherited.millisOf(prefix, Stance.CLEAR)) {
      return false;
    }
    if (dueWalk.hasMore()) {
      review(prefix);
    }
    Found found = due.get(prefix);
    if (found != null && tallies.standsFor(found, quorumMillis)) {
      return true;
    }
    return !tallies.isOfALaterRoster(prefix, Stance.ATTACK, quorumMillis, Timing.SPREAD_MILLIS)
        && (skipsTally || tallies.bearsOutAttack(prefix, quorumMillis, clock.nowMillis()));
  }

  /**
   * Whether it renews a block by far less than this node's evidence would. A liar could do that to
   * every block in every turn, a millisecond at a time.
   */
  boolean renewsTooLittle(Finding.Quorum quorum) {
    Found queued = quorum.stance() == Stance.ATTACK ? renewals.get(quorum.prefix()) : null;
    return queued != null
        && queued.quorumMillis - quorum.millis()
            > (quorum.millis() - certified.of(quorum.prefix()).attackMillis()) / GAIN_PER_SHORTFALL;
  }

  int dueCount() {
    return due.size();
  }

  int queuedCount() {
    return renewals.size();
  }

  /** What has been due for longest. */
  @Nullable Found oldestDue() {
    return due.isEmpty() ? null : due.get(due.firstKey());
  }

  /** That quorum was found under its own roster, or has been borne out by it. */
  private long dueMillis(Prefix prefix) {
    Found found = due.get(prefix);
    return found == null ? NEVER : found.quorumMillis;
  }

  private boolean hasLapsed(Prefix prefix, Found found) {
    return clock.nowMillis() >= lastPossibleEndMillis(prefix, found.quorumMillis)
        || tallies.isTooLateToFind(found.quorumMillis);
  }

  /** A quorum that is still there has been due all along, and keeps its place. */
  private void lookAgain(Prefix prefix) {
    long quorumMillis = tallies.quorumMillis(prefix, Stance.ATTACK);
    due.computeIfPresent(prefix, (_, found) -> found.with(NEVER, found.origin, weighing));
    alerted(prefix, quorumMillis);
  }

  private void file(Prefix prefix, long newestMillis) {
    long talliedMillis = endingLast(prefix, newestMillis);
    // What is due holds the watermark back, so it must be what the seats will bear out.
    long quorumMillis =
        Math.max(
            Math.min(talliedMillis, dueMillis(prefix)),
            tallies.byItsOwnRoster(prefix, Stance.ATTACK, talliedMillis, 0));
    QuorumTimes times = certified.of(prefix);
    long nowMillis = clock.nowMillis();
    if (isSpent(prefix, quorumMillis)
        || quorumMillis < inherited.millisOf(prefix, Stance.CLEAR)
        || !times.blocksWith(
            quorumMillis, lastPossibleEndMillis(prefix, quorumMillis), nowMillis)) {
      if (!origins.hasUncertifiedLift(prefix)) {
        drop(
            prefix,
            Math.max(talliedMillis, Math.max(times.attackMillis(), times.clearMillis() - 1)));
        return;
      }
      quorumMillis = times.attackMillis();
    }
    Origin origin = origins.of(prefix, quorumMillis);
    quorumMillis = origins.toClaimFirst(prefix, quorumMillis, origin);
    Found found =
        due.getOrDefault(prefix, foundNow(quorumMillis)).with(quorumMillis, origin, weighing);

    long liftedMillis = origins.policy().liftedUntilMillis(prefix, origin.liftedMillis());
    boolean isRenewal =
        liftedMillis <= origins.liftedUntilMillis(prefix)
            && (quorumMillis <= liftedMillis || times.attackMillis() > liftedMillis)
            && outlastsAWait(prefix)
            && tallies.quorumMillis(prefix, Stance.CLEAR) <= times.attackMillis();
    long stepMillis = times.attackMillis() + pace().leastGainMillis();
    if (isRenewal && mayWait(quorumMillis)) {
      due.remove(prefix);
      renewals.put(
          prefix, renewals.getOrDefault(prefix, found).with(quorumMillis, origin, weighing));
      reviewClears(prefix, newestMillis);
    } else if (isRenewal && quorumMillis <= stepMillis && !outdatesAClear(prefix, quorumMillis)) {
      drop(prefix, Math.max(talliedMillis, stepMillis));
    } else {
      unqueue(prefix);
      due.put(prefix, found);
      noteLapseOf(prefix, found);
    }
    if (Math.max(talliedMillis, quorumMillis) <= liftedMillis) {
      tallies.alertAfter(prefix, Stance.ATTACK, liftedMillis);
    }
    changed.accept(prefix);
  }

  /** Of a renewal. The evidence is known to have a quorum of that time. */
  private void reviewClears(Prefix prefix, long talliedMillis) {
    long clearMillis = tallies.firstOpenClearMillis(prefix);
    if (clearMillis != NEVER && clearMillis <= waitingMillis(prefix)) {
      contested.add(prefix);
      return;
    }
    contested.remove(prefix);
    if (clearMillis != NEVER) {
      tallies.alertAfter(prefix, Stance.ATTACK, Math.max(talliedMillis, clearMillis - 1));
    }
  }

  private boolean outdatesAClear(Prefix prefix, long quorumMillis) {
    long clearMillis = tallies.firstOpenClearMillis(prefix);
    return clearMillis != NEVER && clearMillis <= quorumMillis;
  }

  private boolean unqueue(Prefix prefix) {
    contested.remove(prefix);
    cleared.remove(prefix);
    return renewals.remove(prefix) != null;
  }

  /** That quorum, or an uncertified one from before a shorter span. The newer is found again. */
  private long endingLast(Prefix prefix, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    if (times.newest().spanMillis() <= span.millis() || quorumMillis <= span.formerUntilMillis()) {
      return quorumMillis;
    }
    long formerMillis =
        tallies.attackMillisBetween(prefix, times.attackMillis() + 1, span.formerUntilMillis());
    return formerMillis != NEVER
            && tallies.isFoundByAll(formerMillis)
            && endMillis(prefix, formerMillis) > endMillis(prefix, quorumMillis)
        ? formerMillis
        : quorumMillis;
  }

  /** Whether it is certified, or was complete and has run out under the rules before. */
  private boolean isSpent(Prefix prefix, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    long formerEndMillis = quorumMillis + times.newest().spanMillis();
    return quorumMillis <= times.attackMillis()
        || (span.hadRunOut(times, quorumMillis)
            && tallies.attackMillisBetween(prefix, quorumMillis, formerEndMillis) != NEVER);
  }

  private Stream<Found> oldRenewals() {
    return renewals.values().stream().takeWhile(this::isOld);
  }

  private boolean isOld(Found renewal) {
    return renewal.foundMillis <= clock.nowMillis() - pace().waitMillis();
  }

  /** By the clock, since a watermark that has stood still can catch up with it in one step. */
  private boolean mayWait(long quorumMillis) {
    return clock.nowMillis() + pace().certifiedWithinMillis()
        <= tallies.deadlineMillis(quorumMillis);
  }

  private boolean outlastsAWait(Prefix prefix) {
    return certified.of(prefix).blocks(clock.nowMillis() + 2 * pace().certifiedWithinMillis());
  }

  private RenewalPace pace() {
    return RenewalPace.of(tallies.weights().roster().seatCount());
  }

  private Found foundNow(long quorumMillis) {
    return new Found(quorumMillis, clock.nowMillis(), tallies.talliedMillis());
  }

  private void drop(Prefix prefix, long alertAfterMillis) {
    boolean wasFound = due.remove(prefix) != null || unqueue(prefix);
    tallies.alertAfter(prefix, Stance.ATTACK, alertAfterMillis);
    if (wasFound) {
      changed.accept(prefix);
    }
  }
}
