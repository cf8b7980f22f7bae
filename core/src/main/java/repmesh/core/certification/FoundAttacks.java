package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.time.MeshClock;

/**
 * The attack quorums that this node's evidence shows and no certificate does. A prefix is in one of
 * three states, and its alert in the evidence is on only in the first:
 *
 * <pre>
 * nothing new   --a quorum that makes a block-->             due
 * nothing new   --a newer quorum of a certified block-->     renewal
 * renewal       --clears, a fall, or it can wait no more-->  due
 * due           --an older quorum is certified-->            renewal
 * due, renewal  --certified, outdone, or no longer there-->  nothing new
 * </pre>
 */
public final class FoundAttacks {

  /** Time enough to certify what was found before the weights changed. */
  private static final long STAND_BY_MILLIS = 2 * Timing.SPREAD_MILLIS;

  /** A verdict takes the rest of the promised time to get here. */
  private static final long MOST_UNTALLIED_MILLIS = Timing.PROMISE_MILLIS - Timing.SPREAD_MILLIS;

  /**
   * A quorum that awaits its certificate.
   *
   * @param sinceMillis it was not yet in this node's reach then
   * @param lapsesAtMillis when the node stops standing by it, now that the weights have changed
   */
  public record Found(long quorumMillis, long foundMillis, long sinceMillis, long lapsesAtMillis) {
    Found withQuorum(long millis) {
      return new Found(millis, foundMillis, sinceMillis, lapsesAtMillis);
    }

    Found lapsingBy(long millis) {
      return new Found(quorumMillis, foundMillis, sinceMillis, Math.min(lapsesAtMillis, millis));
    }
  }

  private final BlockSpan span;
  private final Tallies tallies;
  private final CertifiedFindings certified;
  private final InheritedFindings inherited;
  private final MeshClock clock;
  private final Consumer<Prefix> changed;
  private final SaltedMap<Prefix, Found> due;
  private final SaltedMap<Prefix, Found> renewals;
  private final FormerWeights former;

  /** Those of the due that clients have been shown as blocks, and under which weights. */
  private final SaltedMap<Prefix, Weights> announced;

  /** Far more often than a renewal may wait, and at once after a pause. */
  private final Every queueReviews = new Every(Timing.PROMISE_MILLIS);

  /** Newer verdicts raise no alert while a renewal waits, but they move the end that is shown. */
  private final Every queueTallies = new Every(Timing.PROMISE_MILLIS / 2);

  private final Deque<Prefix> toTally = new ArrayDeque<>();

  private long passBeganMillis = NEVER;

  /** Each queued renewal has been tallied since. */
  private long queueTalliedMillis = NEVER;

  private long weighedMillis = NEVER;

  /** The last moment at which the node was not whole. */
  private long partialMillis = NEVER;

  FoundAttacks(
      BlockSpan span,
      Tallies tallies,
      CertifiedFindings certified,
      InheritedFindings inherited,
      MeshClock clock,
      Salt salt,
      Consumer<Prefix> changed) {
    this.span = span;
    this.tallies = tallies;
    this.certified = certified;
    this.inherited = inherited;
    this.clock = clock;
    this.changed = changed;
    this.due = new SaltedMap<>(salt);
    this.renewals = new SaltedMap<>(salt);
    this.announced = new SaltedMap<>(salt);
    this.former = new FormerWeights(tallies);
  }

  public @Nullable Found of(Prefix prefix) {
    Found found = inEvidence(prefix);
    return found != null ? found : inherited.dueBlock(prefix);
  }

  /** When the block of such a quorum would end, by the reading of the time that keeps it longer. */
  public long latestEndMillis(Prefix prefix, long quorumMillis) {
    return clock.doubt().latestEndMillis(quorumMillis, endMillis(prefix, quorumMillis));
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
    return quorum.stance() == Stance.CLEAR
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
    Found found = inEvidence(prefix);
    if (found != null) {
      long quorumMillis = tallies.quorumMillis(prefix, Stance.ATTACK);
      file(
          prefix,
          due.containsKey(prefix)
              ? Math.max(quorumMillis, found.quorumMillis)
              : former.raise(prefix, quorumMillis, found.foundMillis));
    }
  }

  /** Whether its renewal waits in a queue that is not tallied again in time. */
  public boolean mayEndLater(Prefix prefix) {
    Found queued = renewals.get(prefix);
    if (queued == null) {
      return false;
    }
    // Or the mark would come and go with each pass, and the feeds publish each change.
    long passMillis = renewals.size() * Timing.TICK_MILLIS / tallies.reviewsPerTick();
    long talliedMillis = 3 * passMillis > MOST_UNTALLIED_MILLIS ? NEVER : queueTalliedMillis;
    return clock.nowMillis() - Math.max(queued.foundMillis, talliedMillis) > MOST_UNTALLIED_MILLIS;
  }

  /** Its block is shown without a certificate, which may have to wait for W seats. */
  public void announced(Prefix prefix) {
    Found found = due.get(prefix);
    if (found != null && found.lapsesAtMillis > clock.nowMillis()) {
      announced.putIfAbsent(prefix, tallies.weights());
    }
  }

  /** Whether the present weights show no block, so that the node only stands by one for now. */
  public boolean isLapsing(Prefix prefix) {
    Found found = due.get(prefix);
    return found != null
        && found.lapsesAtMillis != Long.MAX_VALUE
        && tallies.quorumMillis(prefix, Stance.ATTACK)
            <= Math.max(NEVER, certified.of(prefix).clearMillis() - 1);
  }

  /** The evidence has raised its alert. */
  void alerted(Prefix prefix, long quorumMillis) {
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
      file(prefix, found.quorumMillis);
    } else {
      refresh(prefix);
    }
  }

  /**
   * What was found since then went by debts or seats that the mesh had left. The node stands only
   * by what the corrected weights would have shown too.
   */
  void weightsWereOutdated(long sinceMillis, UnaryOperator<Weights> correct) {
    var corrected = new IdentityHashMap<Weights, Weights>();
    for (Prefix prefix : List.copyOf(announced.keySet())) {
      Found found = Objects.requireNonNull(due.get(prefix));
      if (found.foundMillis >= sinceMillis
          && Math.max(found.quorumMillis, tallies.quorumMillis(prefix, Stance.ATTACK))
              > tallies.attackMillis(
                  prefix, corrected.computeIfAbsent(announced.get(prefix), correct))) {
        announced.remove(prefix);
        due.put(prefix, found.lapsesAtMillis == Long.MAX_VALUE ? found : found.lapsingBy(NEVER));
      }
    }
  }

  /**
   * Comes just before the weights change. What the next ones do not show becomes due.
   *
   * @param isCurrent false for a node that may have learned of the change long after the others
   */
  void weightsWillBe(Weights next, boolean isCurrent) {
    if (isCurrent) {
      former.willBe(next, clock.nowMillis());
    }
    weighedMillis = clock.nowMillis();
    List<Prefix> waiting =
        Stream.concat(
                due.keySet().stream(), renewals.keySet().stream().limit(tallies.reviewsPerTick()))
            .toList();
    for (Prefix prefix : waiting) {
      Found found = due.getOrDefault(prefix, foundNow(NEVER));
      long quorumMillis = Math.max(found.quorumMillis, tallies.quorumMillis(prefix, Stance.ATTACK));
      if (quorumMillis
          > Math.max(tallies.attackMillis(prefix, next), certified.of(prefix).attackMillis())) {
        long lapsesAtMillis =
            weighedMillis + (isCurrent || announced.containsKey(prefix) ? STAND_BY_MILLIS : 0);
        renewals.remove(prefix);
        due.put(prefix, found.withQuorum(quorumMillis).lapsingBy(lapsesAtMillis));
      }
    }
  }

  /** Only a whole seat can get a certificate, so until then an announced block does not lapse. */
  void tick(boolean isWhole) {
    partialMillis = isWhole ? partialMillis : clock.nowMillis();
    former.forgetBefore(clock.nowMillis() - pace().certifiedWithinMillis());
    due.entrySet().stream()
        .filter(each -> hasLapsed(each.getKey(), each.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::lookAgain);
    // The queue holds no watermark back, and stands still while the mesh does.
    if (queueReviews.isDue(clock.nowMillis())) {
      oldRenewals()
          .filter(each -> !mayWait(each.getValue().quorumMillis) || !outlastsAWait(each.getKey()))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::refresh);
    }
    tallySomeRenewals();
  }

  private void tallySomeRenewals() {
    if (toTally.isEmpty() && queueTallies.isDue(clock.nowMillis())) {
      toTally.addAll(renewals.keySet());
      passBeganMillis = clock.nowMillis();
    }
    for (int left = Math.min(toTally.size(), tallies.reviewsPerTick()); left > 0; left--) {
      Prefix prefix = toTally.remove();
      Found queued = renewals.get(prefix);
      if (queued != null && tallies.quorumMillis(prefix, Stance.ATTACK) > queued.quorumMillis) {
        refresh(prefix);
      }
    }
    if (toTally.isEmpty()) {
      queueTalliedMillis = passBeganMillis;
    }
  }

  /** All that is due, and then the renewals whose turn it is. */
  Stream<Finding> toClaim() {
    long share = Math.clamp(oldRenewals().count(), pace().leastPerClaim(), Claim.MAX_FINDINGS / 2);
    renewals.keySet().stream().limit(share).toList().forEach(this::refresh);
    var lapsingFirst =
        Stream.concat(
            due.entrySet().stream().filter(it -> it.getValue().lapsesAtMillis != Long.MAX_VALUE),
            due.entrySet().stream().filter(it -> it.getValue().lapsesAtMillis == Long.MAX_VALUE));
    return Stream.concat(lapsingFirst, renewals.entrySet().stream().limit(share))
        .map(each -> findingOf(each.getKey(), each.getValue().quorumMillis));
  }

  Finding findingOf(Prefix prefix, long millis) {
    return new Finding.Quorum(Stance.ATTACK, prefix, millis, endMillis(prefix, millis) - millis);
  }

  /** A claim stays open so long after its maker found the quorum in time. */
  public boolean isTooLateToEndorse(long quorumMillis) {
    return tallies.isTooLateBy(Timing.PROMISE_MILLIS, quorumMillis);
  }

  /** The blocks that clients have been shown without a certificate, and the renewals. */
  Stream<Map.Entry<Prefix, Found>> shown() {
    return Stream.concat(
        due.entrySet().stream()
            .filter(it -> announced.containsKey(it.getKey()) || renews(it.getKey(), it.getValue())),
        renewals.entrySet().stream());
  }

  boolean renews(Prefix prefix, Found found) {
    return certified.of(prefix).blocks(found.foundMillis);
  }

  /** The quorum that waits for its certificate, perhaps under former weights. Or NEVER. */
  long waitingMillis(Prefix prefix) {
    Found found = inEvidence(prefix);
    return found == null ? NEVER : found.quorumMillis;
  }

  /** Whatever the tally. It has a life from {@code sinceMillis} to get its certificate. */
  boolean isRuledOut(Prefix prefix, long quorumMillis, long sinceMillis) {
    return isTooLateToEndorse(sinceMillis)
        || isSpent(prefix, quorumMillis)
        || quorumMillis < inherited.millisOf(prefix, Stance.CLEAR);
  }

  boolean bearsOut(Prefix prefix, long quorumMillis) {
    if (isRuledOut(prefix, quorumMillis, quorumMillis)) {
      return false;
    }
    if (due.containsKey(prefix) && quorumMillis <= dueMillis(prefix)) {
      return true;
    }
    if (tallies.isOfALaterRoster(prefix, Stance.ATTACK, quorumMillis, Timing.SPREAD_MILLIS)) {
      return false;
    }
    Found renewal = renewals.get(prefix);
    return tallies.bearsOutAttack(prefix, quorumMillis, clock.nowMillis())
        || (renewal != null
            && quorumMillis <= former.raise(prefix, quorumMillis - 1, renewal.foundMillis));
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
    long lapsesAtMillis =
        Math.max(
            found.lapsesAtMillis,
            announced.containsKey(prefix) ? partialMillis + STAND_BY_MILLIS : NEVER);
    long endMillis = Math.min(lapsesAtMillis, latestEndMillis(prefix, found.quorumMillis));
    return clock.nowMillis() >= endMillis || tallies.isTooLateToFind(found.quorumMillis);
  }

  /** A quorum that is still there has been due all along, and keeps its place. */
  private void lookAgain(Prefix prefix) {
    long quorumMillis = tallies.quorumMillis(prefix, Stance.ATTACK);
    due.computeIfPresent(
        prefix,
        (_, found) -> new Found(NEVER, found.foundMillis, found.sinceMillis, Long.MAX_VALUE));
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
        || !times.blocksWith(quorumMillis, latestEndMillis(prefix, quorumMillis), nowMillis)) {
      drop(
          prefix, Math.max(talliedMillis, Math.max(times.attackMillis(), times.clearMillis() - 1)));
      return;
    }
    Found found = due.getOrDefault(prefix, foundNow(quorumMillis)).withQuorum(quorumMillis);

    boolean isRenewal =
        found.lapsesAtMillis == Long.MAX_VALUE
            && outlastsAWait(prefix)
            && tallies.quorumMillis(prefix, Stance.CLEAR) <= times.attackMillis();
    long stepMillis = times.attackMillis() + pace().leastGainMillis();
    if (isRenewal && mayWait(quorumMillis)) {
      due.remove(prefix);
      announced.remove(prefix);
      renewals.put(prefix, renewals.getOrDefault(prefix, found).withQuorum(quorumMillis));
    } else if (isRenewal && quorumMillis <= stepMillis) {
      drop(prefix, Math.max(talliedMillis, stepMillis));
    } else {
      Found renewal = renewals.remove(prefix);
      boolean mayLapse = renewal != null && renewal.foundMillis <= weighedMillis;
      due.put(prefix, mayLapse ? found.lapsingBy(nowMillis + STAND_BY_MILLIS) : found);
    }
    changed.accept(prefix);
  }

  /** That quorum, or an uncertified one from before a shorter span. The newer is found again. */
  private long endingLast(Prefix prefix, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    if (times.newest().spanMillis() <= span.millis() || quorumMillis <= span.formerUntilMillis()) {
      return quorumMillis;
    }
    long formerMillis =
        attackMillisBetween(prefix, times.attackMillis() + 1, span.formerUntilMillis());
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
            && attackMillisBetween(prefix, quorumMillis, formerEndMillis) != NEVER);
  }

  private long attackMillisBetween(Prefix prefix, long fromMillis, long untilMillis) {
    return tallies.attackMillisBetween(prefix, fromMillis, untilMillis, tallies.weights());
  }

  private Stream<Map.Entry<Prefix, Found>> oldRenewals() {
    long longAgoMillis = clock.nowMillis() - pace().waitMillis();
    return renewals.entrySet().stream()
        .takeWhile(each -> each.getValue().foundMillis <= longAgoMillis);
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
    return new Found(quorumMillis, clock.nowMillis(), tallies.talliedMillis(), Long.MAX_VALUE);
  }

  private void drop(Prefix prefix, long alertAfterMillis) {
    due.remove(prefix);
    announced.remove(prefix);
    renewals.remove(prefix);
    tallies.alertAfter(prefix, Stance.ATTACK, alertAfterMillis);
    changed.accept(prefix);
  }
}
