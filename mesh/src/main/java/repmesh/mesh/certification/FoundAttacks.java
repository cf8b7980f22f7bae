package repmesh.mesh.certification;

import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.mesh.credibility.CertifiedDebts;
import repmesh.mesh.evidence.Stance;
import repmesh.mesh.host.Timing;
import repmesh.mesh.time.MeshClock;

/**
 * The attack quorums that this node's evidence shows and no certificate does. A prefix is in one of
 * three states, and its alert in the evidence is on only in the first:
 *
 * <pre>
 * nothing new   --a quorum that makes a block-->             due
 * nothing new   --a newer quorum of a certified block-->     renewal
 * renewal       --clears, a fall or the block's end near-->  due
 * due           --an older quorum is certified-->            renewal
 * due, renewal  --certified, outdone, or no longer there-->  nothing new
 * </pre>
 */
public final class FoundAttacks {
  /** The queue of renewals is emptied within this time. */
  private static final long RENEWAL_MILLIS = CertifiedDebts.MINUTE_MILLIS;

  private static final int LEAST_RENEWALS_PER_CLAIM = 64;

  /**
   * A quorum that awaits its certificate.
   *
   * @param isFirm whether every other node will find it too, whatever liars do now
   * @param sinceMillis it was not yet in this node's reach then
   * @param lapsesAtMillis when the node stops standing by it, now that the weights have changed
   */
  public record Found(
      long quorumMillis, boolean isFirm, long foundMillis, long sinceMillis, long lapsesAtMillis) {}

  private final Rules rules;
  private final Tallies tallies;
  private final CertifiedFindings certified;
  private final Freshness freshness;
  private final MeshClock clock;
  private final Consumer<Prefix> changed;
  private final SaltedMap<Prefix, Found> due;
  private final SaltedMap<Prefix, Found> renewals;

  FoundAttacks(
      Rules rules,
      Tallies tallies,
      CertifiedFindings certified,
      Freshness freshness,
      MeshClock clock,
      Salt salt,
      Consumer<Prefix> changed) {
    this.rules = rules;
    this.tallies = tallies;
    this.certified = certified;
    this.freshness = freshness;
    this.clock = clock;
    this.changed = changed;
    this.due = new SaltedMap<>(salt);
    this.renewals = new SaltedMap<>(salt);
  }

  public @Nullable Found of(Prefix prefix) {
    Found found = due.get(prefix);
    return found != null ? found : renewals.get(prefix);
  }

  /** Tallies again what waits for a certificate, since newer verdicts raise no alert meanwhile. */
  public void refresh(Prefix prefix) {
    Found found = of(prefix);
    if (found != null) {
      long quorumMillis = tallies.quorumMillis(prefix, Stance.ATTACK);
      file(
          prefix,
          due.containsKey(prefix) ? Math.max(quorumMillis, found.quorumMillis) : quorumMillis);
    }
  }

  /** The evidence has raised its alert. */
  void alerted(Prefix prefix, long quorumMillis) {
    if (tallies.isTooLate(quorumMillis)) {
      tallies.alertAfter(prefix, Stance.ATTACK, quorumMillis);
    } else {
      file(prefix, quorumMillis);
    }
  }

  /** A quorum of the prefix has been certified. */
  void certified(Prefix prefix, Stance stance) {
    Found found = due.get(prefix);
    if (found != null && stance == Stance.ATTACK) {
      file(prefix, found.quorumMillis);
    } else if (stance == Stance.ATTACK && renewals.containsKey(prefix)) {
      drop(prefix, certified.of(prefix).attackMillis());
    } else {
      refresh(prefix);
    }
  }

  /** {@code standByMillis} is for how long the node stands by what the new weights do not show. */
  void weightsChanged(long standByMillis) {
    long lapsesAtMillis = clock.nowMillis() + standByMillis;
    due.replaceAll((prefix, found) ->
        found.lapsesAtMillis <= lapsesAtMillis
                || tallies.quorumMillis(prefix, Stance.ATTACK) >= found.quorumMillis
            ? found
            : new Found(
                found.quorumMillis,
                found.isFirm,
                found.foundMillis,
                found.sinceMillis,
                lapsesAtMillis));
  }

  /** Whether this node has found a block of the prefix that the coming weights do not show. */
  boolean needsOutgoingWeight(Prefix prefix) {
    Found found = due.get(prefix);
    return found != null && tallies.comingQuorumMillis(prefix) < found.quorumMillis;
  }

  void tick(long horizonMillis) {
    long nowMillis = clock.nowMillis();
    due.entrySet().stream()
        .filter(each ->
            nowMillis >= each.getValue().lapsesAtMillis
                || each.getValue().quorumMillis < horizonMillis
                || nowMillis >= QuorumTimes.endOf(each.getValue().quorumMillis, rules))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(prefix -> {
          due.remove(prefix);
          file(prefix, tallies.quorumMillis(prefix, Stance.ATTACK));
        });
    if (tallies.areWeightsChanging()) {
      renewals.keySet().stream().limit(tallies.reviewsPerTick()).toList().forEach(this::refresh);
    }
  }

  /** All that is due, and then the renewals whose turn it is. */
  Stream<Finding> toClaim() {
    long share =
        Math.max(
            LEAST_RENEWALS_PER_CLAIM, 2L * renewals.size() * Turns.TURN_MILLIS / RENEWAL_MILLIS);
    renewals.keySet().stream().limit(share).toList().forEach(this::refresh);
    return Stream.concat(due.entrySet().stream(), renewals.entrySet().stream().limit(share))
        .map(
            each -> new Finding.Quorum(Stance.ATTACK, each.getKey(), each.getValue().quorumMillis));
  }

  boolean bearsOut(Prefix prefix, long quorumMillis) {
    Found found = due.get(prefix);
    return (found != null && quorumMillis <= found.quorumMillis)
        || quorumMillis <= tallies.borneOutMillis(prefix);
  }

  /** What has been due for longest. */
  @Nullable Found oldestDue() {
    return due.isEmpty() ? null : due.get(due.firstKey());
  }

  private void file(Prefix prefix, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    long nowMillis = clock.nowMillis();
    if (quorumMillis <= times.attackMillis() || !times.blocksWith(quorumMillis, rules, nowMillis)) {
      drop(prefix, Math.max(quorumMillis, Math.max(times.attackMillis(), times.clearMillis() - 1)));
      return;
    }
    long comingMillis =
        tallies.areWeightsChanging() ? tallies.comingQuorumMillis(prefix) : quorumMillis;
    long clearMillis = tallies.quorumMillis(prefix, Stance.CLEAR);
    boolean isFirm =
        comingMillis >= clearMillis
            && times.blocksWith(comingMillis, rules, nowMillis)
            && quorumMillis + rules.lifeMillis() >= freshness.meshWatermarkMillis();
    Found before = due.get(prefix);
    boolean canWait =
        times.blocks(rules, nowMillis + 2 * RENEWAL_MILLIS)
            && clearMillis <= times.attackMillis()
            && quorumMillis - comingMillis < Timing.SPREAD_MILLIS
            && (before == null || before.lapsesAtMillis == Long.MAX_VALUE);
    (canWait ? due : renewals).remove(prefix);
    (canWait ? renewals : due)
        .put(
            prefix,
            before == null
                ? new Found(
                    quorumMillis, isFirm, nowMillis, tallies.talliedMillis(), Long.MAX_VALUE)
                : new Found(
                    quorumMillis,
                    isFirm,
                    before.foundMillis,
                    before.sinceMillis,
                    before.lapsesAtMillis));
    changed.accept(prefix);
  }

  private void drop(Prefix prefix, long alertAfterMillis) {
    due.remove(prefix);
    renewals.remove(prefix);
    tallies.alertAfter(prefix, Stance.ATTACK, alertAfterMillis);
    changed.accept(prefix);
  }
}
