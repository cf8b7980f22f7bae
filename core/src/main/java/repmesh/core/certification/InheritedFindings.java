package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.core.time.MeshClock;

/**
 * The quorums that this node had before an upgrade. Their verdicts may have expired, so its own
 * record is the evidence.
 *
 * <pre>
 * a block  due      --a certificate covers it, or too few still wait for one-> offered
 * a lift            offered from the start
 * either   offered  --certified, or the mesh's progress is 3 minutes old-->    forgotten
 * </pre>
 *
 * What is due is enforced, and holds the watermark back. What is offered is only claimed.
 */
final class InheritedFindings {
  /** Long enough for every debt and every newer time to have been claimed. */
  private static final long OFFERED_MILLIS = 3 * CertifiedDebts.MINUTE_MILLIS;

  private final Rules rules;
  private final CertifiedFindings certified;
  private final CertifiedHistory history;
  private final MeshClock clock;
  private final Consumer<Prefix> changed;
  private final Map<Prefix, Finding.Quorum> quorums;
  private final Set<Prefix> due;

  private final Every expiries = new Every(Timing.PROMISE_MILLIS);

  InheritedFindings(
      Rules rules,
      CertifiedFindings certified,
      CertifiedHistory history,
      MeshClock clock,
      Salt salt,
      Consumer<Prefix> changed) {
    this.rules = rules;
    this.certified = certified;
    this.history = history;
    this.clock = clock;
    this.changed = changed;
    quorums = new SaltedMap<>(salt);
    due = new SaltedSet<>(salt);
  }

  /** Comes before any certificate. */
  void load(List<CarriedFindings.Times> rows) {
    rows.forEach(
        row -> take(row.prefix(), row.attackMillis(), row.clearMillis(), rules.spanMillis()));
  }

  /** Takes the quorum that leads. */
  private void take(Prefix prefix, long attackMillis, long clearMillis, long spanMillis) {
    Stance stance = attackMillis >= clearMillis ? Stance.ATTACK : Stance.CLEAR;
    long millis = Math.max(attackMillis, clearMillis);
    forget(prefix);
    if (millis != NEVER) {
      quorums.put(prefix, new Finding.Quorum(stance, prefix, millis, spanMillis));
      if (stance == Stance.ATTACK) {
        due.add(prefix);
        changed.accept(prefix);
      }
    }
  }

  /** Whether the mesh has run for so long that only certificates count. */
  boolean isOver() {
    return certified.progressMillis() > history.oldestTurnMillis() + OFFERED_MILLIS;
  }

  boolean isEmpty() {
    return quorums.isEmpty();
  }

  FoundAttacks.@Nullable Found dueBlock(Prefix prefix) {
    return due.contains(prefix)
        ? new FoundAttacks.Found(millisOf(prefix, Stance.ATTACK), clock.nowMillis(), NEVER)
        : null;
  }

  /** Since when a block has been due, or {@link Long#MAX_VALUE}. */
  long dueSinceMillis() {
    return due.isEmpty() ? Long.MAX_VALUE : NEVER;
  }

  long millisOf(Prefix prefix, Stance stance) {
    Finding.Quorum own = quorums.get(prefix);
    return own != null && own.stance() == stance ? own.millis() : NEVER;
  }

  /** The span of the prefix's block, if a quorum of that time is no newer. */
  OptionalLong spanMillis(Prefix prefix, long quorumMillis) {
    Finding.Quorum own = quorums.get(prefix);
    return own != null && own.stance() == Stance.ATTACK && quorumMillis <= own.millis()
        ? OptionalLong.of(own.spanMillis())
        : OptionalLong.empty();
  }

  /** Seats saved different times, so some of these will never be certified. */
  Stream<Finding> toClaim(long turnMillis) {
    Stream<Prefix> offered = rotated(quorums.keySet(), turnMillis).filter(it -> !due.contains(it));
    return Stream.concat(rotated(due, turnMillis), offered).map(quorums::get);
  }

  /** A liar may claim an older time first, so a block stays due while that leaves it a gap. */
  void certified(Prefix prefix) {
    Finding.Quorum own = quorums.get(prefix);
    if (own == null) {
      return;
    }
    QuorumTimes times = certified.of(prefix);
    boolean isOutdone =
        own.stance() == Stance.ATTACK
            ? times.clearMillis() > own.millis()
            : times.clearMillis() >= own.millis();
    if (isOutdone || times.attackMillis() >= own.millis()) {
      forget(prefix);
    } else if (times.attackMillis() >= own.millis() - Timing.PROMISE_MILLIS
        || times.blocks(clock.nowMillis() + CertifiedDebts.MINUTE_MILLIS)) {
      settle(prefix);
    }
  }

  /** Once under W − f seats lack a watermark, whatever W − f honest disks had is certified. */
  void tick(boolean isCertified) {
    if (isCertified || certified.progressMillis() != NEVER) {
      giveUp();
    }
    if (!quorums.isEmpty() && expiries.isDue(clock.uptimeMillis())) {
      long endMillis = isOver() ? Long.MAX_VALUE : clock.nowMillis();
      quorums.values().stream()
          .filter(own -> own.endMillis(rules) <= endMillis)
          .toList()
          .forEach(own -> forget(own.prefix()));
    }
  }

  /** Its blocks are only offered from now on. False if none was due. */
  boolean giveUp() {
    List<Prefix> given = List.copyOf(due);
    given.forEach(this::settle);
    return !given.isEmpty();
  }

  private void forget(Prefix prefix) {
    quorums.remove(prefix);
    settle(prefix);
  }

  private void settle(Prefix prefix) {
    if (due.remove(prefix)) {
      changed.accept(prefix);
    }
  }

  /** Each turn begins elsewhere, or all would claim the same few of a long list. */
  private static Stream<Prefix> rotated(Set<Prefix> prefixes, long turnMillis) {
    int start = Math.floorMod(HashCommon.mix(turnMillis), Math.max(1, prefixes.size()));
    return Stream.concat(prefixes.stream().skip(start), prefixes.stream().limit(start));
  }
}
