package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.time.MeshClock;

/**
 * The clear quorums that this node's evidence shows and no certificate does, and which may lift.
 *
 * <p>What a review finds holds only for the clears that it saw. So newer ones raise an alert, and
 * hold the watermark until the next. A lift whose review is overdue marks its prefix.
 */
public final class FoundLifts {
  /** A log that takes longer to come in reach is waited for in vain. */
  private static final long USUAL_MILLIS = 2 * Timing.SPREAD_MILLIS;

  /** Even if nobody bears them out, so few do not make a claim padded. */
  private static final int WAITS_PER_CLAIM = 512;

  /** A few milliseconds. More lifts than this are gone through only every few ticks. */
  private static final int LOOKS_PER_TICK = 32_768;

  /** Why a quorum of clears lifts nothing yet: these shares of the seats could have outdone it. */
  public record Wait(long quorumMillis, double newerAccusers, double outOfReach) {}

  private record Against(long accusers, long outOfReach) {}

  private final SavedList file;
  private final FoundAttacks attacks;
  private final Tallies tallies;
  private final CertifiedFindings certified;
  private final Gossip gossip;
  private final MeshClock clock;

  /** In the order in which they are reviewed. */
  private final SaltedMap<Prefix, Lift> lifts;

  /** Those that have lately gained clears, likewise. They do not queue behind all that wait. */
  private final SaltedMap<Prefix, Lift> recent;

  /** Those that are ready for a claim, in the order in which they came to be. */
  private final CompactMap<Prefix, Lift> proven;

  private long settledMillis = NEVER;
  private long owedMillis = Long.MAX_VALUE;
  private int ticksSinceSettled;

  FoundLifts(
      Disk disk,
      FoundAttacks attacks,
      Tallies tallies,
      CertifiedFindings certified,
      Gossip gossip,
      MeshClock clock,
      Salt salt) {
    file = new SavedList(disk, "waiting-lifts");
    this.attacks = attacks;
    this.tallies = tallies;
    this.certified = certified;
    this.gossip = gossip;
    this.clock = clock;
    this.lifts = new SaltedMap<>(salt);
    this.recent = new SaltedMap<>(salt);
    this.proven = new CompactMap<>(salt);
  }

  /** What a quorum of clears on the prefix waits for, or null if none does. */
  public @Nullable Wait waitOf(Prefix prefix) {
    Lift lift = lifts.get(prefix);
    if (lift == null || Math.max(lift.provenMillis, attackMillis(prefix)) >= lift.quorumMillis) {
      return null;
    }
    Against against = against(prefix, lift, Long.MAX_VALUE);
    Weights weights = tallies.weights();
    return new Wait(
        lift.quorumMillis, weights.share(against.accusers), weights.share(against.outOfReach));
  }

  /** The time of the clears that await their lift, as found here or certified, or NEVER. */
  public long waitingMillis(Prefix prefix) {
    Lift lift = lifts.isEmpty() ? null : lifts.get(prefix);
    QuorumTimes times = certified.of(prefix);
    return Math.max(
        lift == null ? NEVER : lift.quorumMillis,
        times.hasWaitingLift() ? times.waitingMillis() : NEVER);
  }

  /** Whether clears may long have been a quorum, and only logs out of reach could outdo them. */
  public boolean awaitsSeats(Prefix prefix) {
    Lift lift = lifts.get(prefix);
    return certified.of(prefix).hasWaitingLift() || (lift != null && awaitsSeats(lift));
  }

  private boolean awaitsSeats(Lift lift) {
    long usualMillis = clock.nowMillis() - USUAL_MILLIS;
    return (lift.sinceMillis <= usualMillis || tallies.wasOutOfTouchSince(lift.sinceMillis))
        && (lift.newerAccusers < tallies.weights().findBar() || lift.reviewedMillis < usualMillis);
  }

  boolean has(Prefix prefix) {
    return lifts.containsKey(prefix);
  }

  int count() {
    return lifts.size();
  }

  /** The evidence has raised its alert. */
  void alerted(Prefix prefix, long quorumMillis) {
    Lift lift = lifts.get(prefix);
    if (lift == null) {
      begin(prefix, quorumMillis, tallies.talliedMillis());
    } else {
      lift.newsSinceMillis = lift.hasNews ? lift.newsSinceMillis : tallies.talliedMillis();
      queueNews(prefix, lift);
    }
  }

  private void queueNews(Prefix prefix, Lift lift) {
    lift.hasNews = true;
    lift.alertedMillis = clock.nowMillis();
    recent.put(prefix, lift);
  }

  /** {@code sinceMillis}: the quorum was not yet in this node's reach then. */
  private void begin(Prefix prefix, long quorumMillis, long sinceMillis) {
    long certifiedMillis = certified.of(prefix).clearMillis();
    if (quorumMillis <= certifiedMillis || !mayCount(prefix, quorumMillis)) {
      drop(prefix, Math.max(quorumMillis, certifiedMillis));
    } else {
      var lift = new Lift(quorumMillis, clock.nowMillis(), sinceMillis);
      lifts.put(prefix, lift);
      proven.remove(prefix);
      queueNews(prefix, lift);
      review(prefix, lift);
    }
  }

  private boolean mayCount(Prefix prefix, long quorumMillis) {
    return !tallies.isTooLateToFind(quorumMillis)
        && !tallies.isOfALaterRoster(prefix, Stance.CLEAR, quorumMillis, 0);
  }

  /** A quorum of the prefix has been certified. */
  void certified(Prefix prefix) {
    Lift lift = lifts.get(prefix);
    long certifiedMillis = certified.of(prefix).clearMillis();
    if (lift == null) {
      return;
    }
    if (!certified.of(prefix).isLifted()) {
      queueNews(prefix, lift);
    } else if (certifiedMillis >= lift.leadingMillis()) {
      drop(prefix, certifiedMillis);
    } else if (proven.remove(prefix) != null) {
      // Each further clear would keep it overdue, and so have more seats claim.
      lift.provenAtMillis = clock.nowMillis();
      proven.put(prefix, lift);
    }
  }

  void tick() {
    long nowMillis = clock.nowMillis();
    int left = 2 * tallies.reviewsPerTick();
    for (int most = Math.min(recent.size(), 3 * left / 4); most > 0 && lateMillis() >= 0; most--) {
      reviewRecent(recent.firstKey());
      left--;
    }
    for (left = Math.min(left / 2, lifts.size()); left > 0 && !lifts.isEmpty(); left--) {
      Prefix prefix = lifts.firstKey();
      Lift lift = lifts.getAndMoveToLast(prefix);
      // One that has waited for long is waiting for a late mesh, which must not get more work.
      long restMillis =
          Math.clamp((nowMillis - lift.foundMillis) / 4, restMillis(), 3 * restMillis());
      if (nowMillis - lift.reviewedMillis >= restMillis && !recent.containsKey(prefix)) {
        review(prefix, lift);
      }
    }
    if (++ticksSinceSettled * LOOKS_PER_TICK >= lifts.size()) {
      ticksSinceSettled = 0;
      settledMillis = Math.min(tallies.talliedMillis(), findSettledMillis());
    }
    file.saveIfDue(clock.uptimeMillis(), this::toSave);
  }

  private void reviewRecent(Prefix prefix) {
    Lift lift = recent.getAndMoveToLast(prefix);
    long newestMillis = review(prefix, lift);
    if (lifts.get(prefix) != lift) {
      return;
    }
    if (lift.hasNews) {
      lift.hasNews = false;
      tallies.alertAfter(prefix, Stance.CLEAR, newestMillis);
    }
    if (lift.provenMillis >= newestMillis
        || clock.nowMillis() - lift.alertedMillis >= USUAL_MILLIS) {
      recent.remove(prefix);
    }
  }

  private long restMillis() {
    return Timing.choreMillis(tallies.weights().roster().seatCount());
  }

  /** For how long the next of the recent lifts has been due for a review. Negative if none is. */
  private long lateMillis() {
    if (recent.isEmpty()) {
      return -1;
    }
    Lift next = Objects.requireNonNull(recent.get(recent.firstKey()));
    return clock.nowMillis() - Math.max(next.reviewedMillis + restMillis(), next.foundMillis);
  }

  /** For how long some lift has waited for its review, or for a certificate that it is owed. */
  long waitedMillis() {
    return Math.max(lateMillis(), clock.nowMillis() - Math.min(clock.nowMillis(), owedMillis));
  }

  /** Comes after the saved history. */
  void load() {
    file.load(in -> {
      Prefix prefix = Prefix.read(in);
      var lift = new Lift(in.number(), in.number(), NEVER);
      lift.copy = LiftEvidence.read(in, certified.countedMillis());
      lifts.put(prefix, lift);
    });
  }

  void save() {
    file.save(toSave());
  }

  /** Copies come first, since no start could find those lifts again. */
  private Stream<Consumer<ByteWriter>> toSave() {
    return Stream.concat(
        toSave(lift -> lift.copy), toSave(lift -> lift.copy == null ? lift.snapshot : null));
  }

  private Stream<Consumer<ByteWriter>> toSave(Function<Lift, @Nullable LiftEvidence> evidence) {
    return lifts.entrySet().stream()
        .filter(each -> evidence.apply(each.getValue()) != null)
        .map(each ->
            out -> {
              Lift lift = each.getValue();
              each.getKey().write(out);
              out.number(lift.quorumMillis);
              out.number(lift.seenMillis);
              Objects.requireNonNull(evidence.apply(lift)).write(out);
            });
  }

  Stream<Finding> toClaim() {
    return proven.entrySet().stream()
        .filter(each -> each.getValue().provenMillis > attacks.waitingMillis(each.getKey()))
        .map(each -> new Finding.Quorum(Stance.CLEAR, each.getKey(), each.getValue().provenMillis));
  }

  boolean bearsOut(Prefix prefix, long quorumMillis) {
    Lift lift = lifts.get(prefix);
    return lift != null
        && quorumMillis <= lift.provenMillis
        && Math.max(attackMillis(prefix), attacks.waitingMillis(prefix)) < quorumMillis;
  }

  /**
   * Seats can differ for good on which logs are in reach, but not on the clears. So a lift that has
   * no certificate in the usual time gets one for its wait, which also tells nodes that lack the
   * clears. Only a seat that cannot prove the lift claims its wait, or lifts that merely queue for
   * their certificates would free the watermarks.
   */
  Stream<Finding> waitsToClaim() {
    return lifts.entrySet().stream()
        .limit(LOOKS_PER_TICK)
        .filter(each -> each.getValue().provenMillis <= attacks.waitingMillis(each.getKey()))
        .filter(each -> hasHadItsChance(each.getValue()) && !isLiftedOrMarked(each.getKey()))
        .limit(WAITS_PER_CLAIM)
        .map(each -> new Finding.WaitingLift(each.getKey(), each.getValue().quorumMillis));
  }

  boolean bearsOutWait(Prefix prefix, long quorumMillis) {
    Lift lift = lifts.get(prefix);
    return lift != null && quorumMillis <= lift.quorumMillis && hasHadItsChance(lift);
  }

  /** Or a lift that only awaits its review would free the watermarks. */
  private boolean hasHadItsChance(Lift lift) {
    long sinceMillis = lift.reviewedMillis - USUAL_MILLIS;
    return !lift.isSetAside()
        && lift.foundMillis <= sinceMillis
        && !tallies.wasOutOfTouchSince(sinceMillis);
  }

  /** Since when some lift has been ready for a claim, or {@link Long#MAX_VALUE}. */
  long oldestProvenMillis() {
    return proven.isEmpty() ? Long.MAX_VALUE : proven.values().iterator().next().provenAtMillis;
  }

  /**
   * Every lift that was in reach by this time is certified, or is waiting for something. One that
   * the other seats cannot prove must not make the mesh stale, even if this seat once could.
   */
  long settledUntilMillis() {
    return settledMillis;
  }

  private long findSettledMillis() {
    owedMillis = Long.MAX_VALUE;
    if (lifts.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long usualMillis = clock.nowMillis() - USUAL_MILLIS;
    boolean isAnyOld = lifts.values().stream().anyMatch(it -> it.foundMillis <= usualMillis);
    long room = isAnyOld ? tallies.weights().findBar() - outOfReach(usualMillis) : 0;
    long untilMillis = Long.MAX_VALUE;
    for (Map.Entry<Prefix, Lift> each : lifts.entrySet()) {
      Lift lift = each.getValue();
      boolean holds = lift.foundMillis > usualMillis || isOwed(lift, room);
      long sinceMillis = holds ? lift.sinceMillis : lift.unreviewedSinceMillis();
      long provenAtMillis = holds ? lift.provenAtMillis : Long.MAX_VALUE;
      if ((sinceMillis < untilMillis || provenAtMillis < owedMillis)
          && !isLiftedOrMarked(each.getKey())) {
        untilMillis = Math.min(untilMillis, sinceMillis);
        owedMillis = Math.min(owedMillis, provenAtMillis);
      }
    }
    return untilMillis;
  }

  private boolean isOwed(Lift lift, long roomForAccusers) {
    return (lift.needsNoLiar || lift.newerAccusers < roomForAccusers)
        && tallies.isFoundByAll(lift.leadingMillis());
  }

  /** The most that logs can hide of which some part since the oldest clears is missing. */
  private long outOfReach(long untilMillis) {
    long fromMillis = lifts.values().stream().mapToLong(it -> it.quorumMillis).min().orElseThrow();
    Weights weights = tallies.weights();
    return weights.roster().seats().stream()
        .filter(seat -> !isInReach(seat, fromMillis, untilMillis))
        .mapToLong(seat -> (long) weights.of(seat.number()) * Entry.CERTAIN)
        .sum();
  }

  /** Newer clears then change no answer, until a newer attack holds the watermark back itself. */
  private boolean isLiftedOrMarked(Prefix prefix) {
    QuorumTimes times = certified.of(prefix);
    return times.isLifted() || times.hasWaitingLift();
  }

  /** Returns the time of the newest quorum of clears in the evidence. */
  private long review(Prefix prefix, Lift lift) {
    attacks.reweigh(prefix);
    long talliedMillis = tallies.quorumMillis(prefix, Stance.CLEAR);
    if (!keeps(prefix, lift, Math.max(talliedMillis, copiedMillis(prefix, lift)))) {
      QuorumTimes times = certified.of(prefix);
      long certifiedMillis = Math.max(times.attackMillis(), times.clearMillis());
      // Newer clears have been in reach since their alert, and not only from now.
      if (talliedMillis > Math.max(certifiedMillis, lift.quorumMillis)) {
        begin(prefix, talliedMillis, lift.newsSinceMillis);
      } else {
        drop(prefix, certifiedMillis);
      }
    }
    return talliedMillis;
  }

  /** Brings the lift up to date. False if its quorum is over. */
  private boolean keeps(Prefix prefix, Lift lift, long newestMillis) {
    long nowMillis = clock.nowMillis();
    lift.reviewedMillis = nowMillis;
    QuorumTimes times = certified.of(prefix);
    long certifiedMillis = Math.max(times.attackMillis(), times.clearMillis());
    long toBeatMillis = Math.max(attackMillis(prefix), certifiedMillis);
    // Other weights have made the quorum older. It has waited all the same.
    if (newestMillis < lift.quorumMillis
        && newestMillis > certifiedMillis
        && mayCount(prefix, newestMillis)) {
      lift.test(newestMillis, nowMillis);
      lift.forgetProof();
      proven.remove(prefix);
    }
    // An attack has outdone only the proven clears. The newer ones have waited all the same.
    if (lift.provenMillis != NEVER
        && toBeatMillis >= lift.provenMillis
        && toBeatMillis > times.clearMillis()
        && toBeatMillis < lift.quorumMillis) {
      lift.forgetProof();
      proven.remove(prefix);
    }
    boolean isOutdone = toBeatMillis >= lift.leadingMillis();
    if (newestMillis < lift.quorumMillis
        || certifiedMillis >= lift.leadingMillis()
        || (isOutdone && newestMillis > toBeatMillis)) {
      return false;
    }
    // An attack that has no certificate may yet lapse.
    if (isOutdone) {
      lift.setAside();
      proven.remove(prefix);
      return true;
    }
    // Only its certificate is missing. Going through every log again would delay that.
    if (lift.provenMillis >= newestMillis && lift.quorumMillis == newestMillis) {
      return true;
    }
    long bar = tallies.weights().findBar();
    Against against = against(prefix, lift, bar);
    boolean mayBeOutdone = against.accusers + against.outOfReach >= bar;
    long withoutLiarsMillis = tallies.clearWithoutLiarsMillis(prefix);
    long provenMillis = Math.max(mayBeOutdone ? NEVER : lift.quorumMillis, withoutLiarsMillis);
    lift.newerAccusers = against.accusers;
    lift.needsNoLiar = withoutLiarsMillis > toBeatMillis && withoutLiarsMillis >= lift.provenMillis;
    if (provenMillis > toBeatMillis) {
      lift.provenMillis = Math.max(lift.provenMillis, provenMillis);
      lift.provenAtMillis = Math.min(lift.provenAtMillis, nowMillis);
      proven.put(prefix, lift);
    }
    if (newestMillis > lift.quorumMillis
        && (!mayBeOutdone || nowMillis - lift.seenMillis > USUAL_MILLIS)) {
      lift.test(newestMillis, nowMillis);
    }
    lift.snapshot =
        lift.copy == null && certified.of(prefix).blocks(nowMillis)
            ? evidenceOf(prefix, lift)
            : null;
    return true;
  }

  /**
   * Brings the copy up to date, and returns the quorum's time if that still bears it out. Clears
   * that were found in time wait for as long as their block lasts. Once they may lift, they get a
   * minute: too few seats may have a copy.
   */
  private long copiedMillis(Prefix prefix, Lift lift) {
    long nowMillis = clock.nowMillis();
    LiftEvidence last = lift.copy;
    if ((last == null && !tallies.isTooLate(lift.quorumMillis))
        || tallies.hasExpired(last == null ? lift.quorumMillis : last.madeMillis())
        || !certified.of(prefix).blocks(nowMillis)
        || lift.provenAtMillis < nowMillis - CertifiedDebts.MINUTE_MILLIS) {
      return NEVER;
    }
    Weights weights = tallies.weights();
    lift.copy = evidenceOf(prefix, lift);
    long sum =
        lift.copy.clearers().int2IntEntrySet().stream()
            .mapToLong(it -> (long) weights.of(it.getIntKey()) * it.getIntValue())
            .sum();
    return sum >= weights.findBar() ? lift.quorumMillis : NEVER;
  }

  private LiftEvidence evidenceOf(Prefix prefix, Lift lift) {
    Int2IntMap clearers =
        lift.copy == null ? tallies.clearersFrom(prefix, lift.quorumMillis) : lift.copy.clearers();
    var inReach = new BitSet();
    tallies.weights().roster().seats().forEach(it -> inReach.set(it.number(), isInReach(it, lift)));
    return new LiftEvidence(clearers, accusers(prefix, lift), inReach, clock.nowMillis());
  }

  /** Those of a renewal that the clears may have been topped up to hide. They never expire. */
  private Int2IntMap accusers(Prefix prefix, Lift lift) {
    Int2IntMap accusers =
        tallies.accusers(prefix, stamp -> stamp >= lift.quorumMillis && isEarly(lift, stamp));
    if (lift.copy != null) {
      lift.copy
          .accusers()
          .forEach((int seat, int confidence) -> accusers.mergeInt(seat, confidence, Math::max));
    }
    return accusers;
  }

  private boolean isEarly(Lift lift, long millis) {
    return millis <= lift.seenMillis || tallies.isWithinALife(lift.quorumMillis, millis);
  }

  /** Accusations that are over a life apart make no quorum, so later ones count apart. */
  private Against against(Prefix prefix, Lift lift, long enough) {
    Against early = against(accusers(prefix, lift), lift, enough);
    if (early.outOfReach == 0) {
      // No log can hide anything, so the tally decides while it has all their verdicts.
      return lift.copy != null || tallies.hasExpired(lift.quorumMillis)
          ? early
          : new Against(Math.min(early.accusers, tallies.weights().findBar() - 1), 0);
    }
    if (isEarly(lift, clock.nowMillis()) || early.accusers + early.outOfReach >= enough) {
      return early;
    }
    Int2IntMap live =
        tallies.accusers(prefix, stamp -> stamp >= lift.quorumMillis && !tallies.isTooLate(stamp));
    Against late = against(live, lift, enough);
    return late.accusers + late.outOfReach > early.accusers + early.outOfReach ? late : early;
  }

  /**
   * A log must reach past the moment at which the clears were complete here. Merely recent would
   * not do: liars could top up old clears in the first seconds of a cut that hides a renewal.
   *
   * @param enough the count stops there, once a log is out of reach
   */
  private Against against(Int2IntMap accused, Lift lift, long enough) {
    Weights weights = tallies.weights();
    long accusers = 0;
    long outOfReach = 0;
    for (Reporter seat : weights.roster().seats()) {
      long weight = weights.of(seat.number());
      if (!isInReach(seat, lift)) {
        outOfReach += weight * Entry.CERTAIN;
      } else {
        accusers += weight * accused.get(seat.number());
      }
      if (outOfReach > 0 && accusers + outOfReach >= enough) {
        break;
      }
    }
    return new Against(accusers, outOfReach);
  }

  private boolean isInReach(Reporter seat, Lift lift) {
    return (lift.copy != null && lift.copy.isInReach(seat.number()))
        || isInReach(seat, lift.quorumMillis, lift.seenMillis);
  }

  private boolean isInReach(Reporter seat, long fromMillis, long untilMillis) {
    return gossip.completeUntilMillis(seat.number(), fromMillis) >= untilMillis
        && tallies.hasKept(seat.number(), fromMillis);
  }

  private long attackMillis(Prefix prefix) {
    return Math.max(
        certified.of(prefix).attackMillis(), tallies.quorumMillis(prefix, Stance.ATTACK));
  }

  private void drop(Prefix prefix, long alertAfterMillis) {
    lifts.remove(prefix);
    proven.remove(prefix);
    recent.remove(prefix);
    tallies.alertAfter(prefix, Stance.CLEAR, alertAfterMillis);
  }
}
