package repmesh.core.decision;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.FoundAttacks;
import repmesh.core.certification.Freshness;
import repmesh.core.certification.QuorumTimes;
import repmesh.core.decision.state.Block;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;
import repmesh.core.time.Doubt;
import repmesh.core.time.MeshClock;

/**
 * The blocks that rest on a quorum, certified or found here. Only a node that has caught up ends
 * one early.
 */
final class PooledBlocks {
  /** As long as promise 2 leaves, after the verdicts have spread and before a client has asked. */
  private static final long PATIENCE_MILLIS = Timing.PROMISE_MILLIS - Timing.SPREAD_MILLIS - 1_000;

  /**
   * What a block rests on. Each is enforced.
   *
   * <pre>
   * FOUND --a certificate--> CERTIFIED
   * FOUND --7 s without----> OVERDUE   --a certificate--> CERTIFIED
   * </pre>
   */
  enum Basis {
    /** Its state is local, since a liar can still take a vote away that it needs. */
    FOUND,

    /** Its state is block, and the node is stale. */
    OVERDUE,

    /** It stays so while a newer quorum that outdoes a clear awaits its own certificate. */
    CERTIFIED
  }

  record Shown(Prefix prefix, long quorumMillis, long endMillis, long sinceMillis, Basis basis) {
    boolean isLocal() {
      return basis == Basis.FOUND;
    }
  }

  private final Certification certification;
  private final MeshClock clock;
  private final ShownBlocks blocks;

  /** Oldest first. */
  private final Set<Prefix> found;

  private final Set<Prefix> overdue;

  /** Shown for longer than anything bears out now, until the node can be sure of that. */
  private final Set<Prefix> doubted;

  /** Not enforced until the node has the weights, or the lift, that it knows it may have lost. */
  private final Set<Prefix> withheld;

  PooledBlocks(Certification certification, MeshClock clock, Salt salt) {
    this.clock = clock;
    this.certification = certification;
    this.blocks = new ShownBlocks(salt);
    this.found = new SaltedSet<>(salt);
    this.overdue = new SaltedSet<>(salt);
    this.withheld = new SaltedSet<>(salt);
    this.doubted = new SaltedSet<>(salt);
  }

  @Nullable Shown get(Prefix prefix) {
    return blocks.get(prefix);
  }

  Stream<Shown> after(@Nullable Prefix prefix) {
    return blocks.after(prefix);
  }

  Set<Prefix> snapshot() {
    return blocks.snapshot();
  }

  boolean hasUnsure() {
    return !overdue.isEmpty() || (!doubted.isEmpty() && !certification.freshness().isWhole());
  }

  Block blockOf(Shown shown) {
    return new Block(shown.prefix, shown.sinceMillis, shown.endMillis);
  }

  /** Those to review because time has passed, or because the node has caught up. */
  List<Prefix> dueForReview(long nowMillis) {
    var due = new ArrayList<Prefix>();
    if (certification.freshness().isFresh()) {
      due.addAll(doubted);
    } else if (certification.freshness().hasWhatMostHave()) {
      doubted.stream().filter(prefix -> isCleared(blocks.get(prefix))).forEach(due::add);
    }
    // One that awaits a certificate may have newer verdicts, and must not drop off the list first.
    blocks.endingBy(nowMillis + 2 * Timing.TICK_MILLIS).stream()
        .filter(shown ->
            shown.endMillis <= nowMillis || certification.attacks().of(shown.prefix) != null)
        .forEach(shown -> due.add(shown.prefix));
    found.stream().takeWhile(prefix -> isOverdue(blocks.get(prefix), nowMillis)).forEach(due::add);
    if (!lacksWeights()) {
      due.addAll(withheld);
    }
    return due;
  }

  /** {@code isTallied}: whether every quorum in the evidence has been found. */
  void review(Prefix prefix, long nowMillis, boolean isTallied) {
    Shown before = blocks.get(prefix);
    Shown after = borneOut(prefix, before, nowMillis);
    note(withheld, prefix, before == null && after != null && mustWait(after));
    after = withheld.contains(prefix) ? null : after;
    boolean isDoubted = false;
    if (before != null
        && (after == null || after.quorumMillis < before.quorumMillis)
        && !mayEnd(before, nowMillis, isTallied)) {
      isDoubted = true;
      after =
          after == null
              ? before
              : new Shown(
                  prefix, before.quorumMillis, before.endMillis, before.sinceMillis, after.basis);
    }
    if (after != null) {
      blocks.put(after);
    } else {
      blocks.remove(prefix);
    }
    note(doubted, prefix, isDoubted);
    note(found, prefix, after != null && after.basis == Basis.FOUND);
    note(overdue, prefix, after != null && after.basis == Basis.OVERDUE);
  }

  private @Nullable Shown borneOut(Prefix prefix, @Nullable Shown before, long nowMillis) {
    QuorumTimes times = certification.certified(prefix);
    FoundAttacks.Found own = certification.attacks().of(prefix);
    long ownMillis = own == null ? NEVER : own.quorumMillis();
    Doubt doubt = clock.doubt();
    long endMillis = doubt.latestEndMillis(times.attackMillis(), times.endMillis());
    long ownEndMillis =
        own == null ? NEVER : certification.attacks().latestEndMillis(prefix, ownMillis);
    if (times.blocksWith(times.attackMillis(), endMillis, nowMillis)) {
      long sinceMillis =
          before != null ? before.sinceMillis : Math.min(nowMillis, times.sinceMillis());
      return new Shown(
          prefix,
          Math.max(times.attackMillis(), ownMillis),
          Math.max(endMillis, ownEndMillis),
          sinceMillis,
          Basis.CERTIFIED);
    }
    if (own == null || !times.blocksWith(ownMillis, ownEndMillis, nowMillis)) {
      return null;
    }
    Shown shown =
        before != null
            ? before
            : new Shown(prefix, ownMillis, ownEndMillis, own.foundMillis(), Basis.FOUND);
    Basis basis =
        shown.isLocal() && isOverdue(shown, nowMillis) && !certification.attacks().isLapsing(prefix)
            ? Basis.OVERDUE
            : shown.basis;
    if (basis == Basis.OVERDUE && !certification.mayHaveForgotten()) {
      certification.attacks().announced(prefix);
    }
    return new Shown(prefix, ownMillis, ownEndMillis, shown.sinceMillis, basis);
  }

  private boolean mustWait(Shown next) {
    return (next.isLocal() && lacksWeights())
        || certification.mayLackTheLift(next.prefix, next.quorumMillis);
  }

  /**
   * Without a clear, the node must have looked for the quorum in whole evidence, unless no seat
   * would endorse it any more.
   */
  private boolean mayEnd(Shown shown, long nowMillis, boolean isTallied) {
    Freshness freshness = certification.freshness();
    boolean isCleared = isCleared(shown);
    boolean isTooLate =
        shown.basis == Basis.OVERDUE
            && certification.attacks().isTooLateToEndorse(shown.quorumMillis);
    return shown.isLocal()
        || nowMillis >= shown.endMillis
        || (isCleared && isTallied && freshness.hasWhatMostHave())
        || (freshness.isFresh()
            && (isCleared || ((freshness.isWhole() || isTooLate) && isTallied)));
  }

  private boolean isCleared(@Nullable Shown shown) {
    return shown != null
        && shown.quorumMillis < certification.certified(shown.prefix).clearMillis();
  }

  private boolean lacksWeights() {
    return certification.lacksWeights();
  }

  private boolean isOverdue(@Nullable Shown shown, long nowMillis) {
    return shown != null
        && (certification.isDueSinceTheUpgrade(shown.prefix)
            || (!certification.freshness().lacksHistory()
                && (isFromBeforeTheStart(shown, nowMillis) || hasWaited(shown, nowMillis))));
  }

  /** What a node finds as it starts has been in its reach all the while that it was syncing. */
  private boolean isFromBeforeTheStart(Shown shown, long nowMillis) {
    FoundAttacks.Found own = certification.attacks().of(shown.prefix);
    return own != null
        && own.sinceMillis() == NEVER
        && nowMillis - certification.freshness().heardMostMillis() < Timing.PROMISE_MILLIS
        && certification.freshness().meshWatermarkMillis() == NEVER;
  }

  /**
   * A node that is not fresh may have got the verdicts late, as a cut healed. One in a minority may
   * have missed a roster, so what it finds stays its own decision.
   */
  private boolean hasWaited(Shown shown, long nowMillis) {
    long patienceMillis =
        certification.freshness().isFresh() ? PATIENCE_MILLIS : 2 * Timing.SPREAD_MILLIS;
    return nowMillis - Math.max(shown.sinceMillis, certification.freshness().minorityMillis())
            >= patienceMillis
        && certification.freshness().heardMostMillis()
            > Math.max(shown.sinceMillis, nowMillis - Timing.PROMISE_MILLIS);
  }

  private static void note(Set<Prefix> prefixes, Prefix prefix, boolean isMember) {
    if (isMember) {
      prefixes.add(prefix);
    } else {
      prefixes.remove(prefix);
    }
  }
}
