package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.sync.Freshness;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.time.MeshClock;

/**
 * The quorums for which this seat {@linkplain SavedVotes vouched} before its start, or that the
 * last term has {@linkplain LeftOpenClaims left open}, and that have no certificate. Another node
 * may have shown one. So the seat enforces, claims and endorses them, and meanwhile makes nobody
 * fresh.
 *
 * <p>It lets go of all once too few seats can recall any for there to have been a certificate. And
 * once it has been whole for 5 s, of those that its evidence no longer bears out: the others could
 * never endorse them. Of a term's it then keeps none, since the new rules may refuse them.
 */
final class RecalledVotes {
  /** A few rounds of votes, which leave a mesh that starts the time to be fresh. */
  private static final long REVIEW_MILLIS = Timing.PROMISE_MILLIS / 2;

  private final CertifiedFindings certified;
  private final Freshness freshness;
  private final MeshClock clock;
  private final Consumer<Prefix> changed;
  private final Map<Prefix, Finding.Quorum> attacks;
  private final Map<Prefix, Finding.Quorum> clears;

  /** The first turn in which it vouched for each of the attacks. */
  private final Map<Prefix, Long> turns;

  private long wholeSinceMillis = Long.MAX_VALUE;
  private long recalledByAllMillis = NEVER;

  RecalledVotes(
      CertifiedFindings certified,
      Freshness freshness,
      MeshClock clock,
      Salt salt,
      Consumer<Prefix> changed) {
    this.certified = certified;
    this.freshness = freshness;
    this.clock = clock;
    this.changed = changed;
    attacks = new SaltedMap<>(salt);
    clears = new SaltedMap<>(salt);
    turns = new SaltedMap<>(salt);
  }

  void add(Finding.Quorum quorum, long turnMillis) {
    if (quorum.stance() == Stance.ATTACK) {
      turns.merge(quorum.prefix(), turnMillis, Math::min);
    }
    of(quorum.stance())
        .merge(
            quorum.prefix(), quorum, (one, other) -> one.millis() < other.millis() ? other : one);
    changed.accept(quorum.prefix());
  }

  /** Until the other seats have begun the term too, their ceiling times say nothing of it. */
  void addLeftOpen(Finding.Quorum quorum, long turnMillis) {
    wholeSinceMillis = Long.MAX_VALUE;
    recalledByAllMillis = clock.nowMillis() + Timing.SPREAD_MILLIS;
    add(quorum, turnMillis);
  }

  boolean isEmpty() {
    return attacks.isEmpty() && clears.isEmpty();
  }

  /** The origin for which it vouched with that quorum or a newer one, or null. */
  @Nullable Origin originOf(Finding.Quorum quorum) {
    Finding.Quorum own = of(quorum.stance()).get(quorum.prefix());
    return own != null && quorum.millis() <= own.millis() ? own.origin() : null;
  }

  FoundAttacks.@Nullable Found dueBlock(Prefix prefix) {
    Finding.Quorum own = attacks.get(prefix);
    return own == null
        ? null
        : new FoundAttacks.Found(own.millis(), own.origin(), clock.nowMillis(), NEVER, 0);
  }

  /** Or NEVER. */
  long firstTurnMillis(Prefix prefix) {
    return attacks.containsKey(prefix) ? turns.getOrDefault(prefix, NEVER) : NEVER;
  }

  /** Since when some have waited for a certificate, or {@link Long#MAX_VALUE}. */
  long dueSinceMillis() {
    return isEmpty() ? Long.MAX_VALUE : NEVER;
  }

  Stream<Finding.Quorum> all() {
    return Stream.concat(attacks.values().stream(), clears.values().stream());
  }

  void certified(Prefix prefix) {
    if (!isEmpty()) {
      for (Stance stance : Stance.values()) {
        of(stance).computeIfPresent(prefix, (_, own) -> certified.isUndecided(own) ? own : null);
      }
    }
  }

  void tick(Predicate<Finding.Quorum> isInEvidence) {
    if (isEmpty()) {
      if (!turns.isEmpty()) {
        turns.clear();
      }
      return;
    }
    long nowMillis = clock.nowMillis();
    wholeSinceMillis = freshness.isWhole() ? Math.min(wholeSinceMillis, nowMillis) : Long.MAX_VALUE;
    if (freshness.haveTooFewLeftToCertify(recalledByAllMillis)) {
      clear();
    } else if (nowMillis - wholeSinceMillis > REVIEW_MILLIS) {
      wholeSinceMillis = nowMillis;
      boolean areLeftOpen = recalledByAllMillis != NEVER;
      all().filter(it -> areLeftOpen || !isInEvidence.test(it)).toList().forEach(this::drop);
    }
  }

  void clear() {
    all().toList().forEach(this::drop);
  }

  private void drop(Finding.Quorum quorum) {
    of(quorum.stance()).remove(quorum.prefix());
    changed.accept(quorum.prefix());
  }

  private Map<Prefix, Finding.Quorum> of(Stance stance) {
    return stance == Stance.ATTACK ? attacks : clears;
  }
}
