package repmesh.core.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.roster.Key;

/**
 * The changes that a node held at one moment, for a command that plans a renewal or a change of
 * keys.
 */
public final class HeldPolicy {
  private final PolicySet set;
  private final PolicyKeys keys;
  private final long nowMillis;

  public HeldPolicy(List<SignedChange> changes, PolicyKeys keys, long nowMillis) {
    this.set = PolicySet.of(changes);
    this.keys = keys;
    this.nowMillis = nowMillis;
  }

  public PolicyView view() {
    return PolicyView.of(set, keys, nowMillis);
  }

  public boolean hasReplaced(PolicyChange change) {
    return set.isReplaced(change);
  }

  public boolean isRevivedBy(PolicyChange change, long rosterVersion) {
    return set.isRevivedBy(change, rosterVersion, keys, nowMillis);
  }

  /** The entries in force that the change would end. */
  public List<PolicyChange> endedBy(PolicyChange change) {
    return set.rivalsOf(change).stream()
        .filter(it -> change.replaces(it) && isInForce(it) && set.isNewestCopy(it))
        .toList();
  }

  /** How much of their room would be taken with these changes, which are all outcomes or none. */
  public long roomWith(List<PolicyChange> changes) {
    var added =
        new TreeSet<>(changes.stream().filter(set::needsRoom).map(PolicyChange::slot).toList());
    return added.isEmpty() ? 0 : (long) set.countBeside(changes.getFirst()) + added.size();
  }

  /**
   * A renewal of each trusted entry that several keys have signed, with outcomes last. What has
   * ended an entry is renewed too if a renewal of that entry is dated after it, since a floor could
   * then void the one and spare the other. A node that is away may hold such a renewal, so every
   * removal is renewed until it has outlasted one floor.
   */
  public List<PolicyChange> renewals(
      Predicate<SignedChange> isTrusted, Key author, long rosterVersion) {
    PolicySet trusted = PolicySet.of(set.all().stream().filter(isTrusted).toList());
    return trusted.all().stream()
        .filter(it -> !it.change().onCall() && trusted.isNewestCopy(it.change()))
        .filter(it ->
            outlastsRenewal(it.change())
                || endsALaterRenewal(it.change())
                || mayEndAHiddenRenewal(it.change()))
        // A renewal that is repeated after a break begins with what the first had left.
        .sorted(Comparator.comparingLong(it -> it.change().timeMillis()))
        .map(it -> renewal(it, trusted, author, rosterVersion))
        .sorted(Comparator.comparing(it -> it.kind().equals(PolicyChange.OUTCOME)))
        .toList();
  }

  /**
   * The changes that those keys would void, and that would be missed: entries in force, and what
   * keeps an ended one from returning. What a removed key has allowed alone is meant to end, and so
   * are outcomes that are turned off.
   */
  public List<SignedChange> lostUnder(PolicyKeys next) {
    PolicySet kept = keptUnder(next);
    return set.all().stream()
        .filter(it -> !kept.holds(it.change()) && set.isNewestCopy(it.change()))
        .filter(it -> !it.change().onCall() || next.find(it.change().author()).isPresent())
        .filter(it -> next.takesOutcomes() || !it.change().kind().equals(PolicyChange.OUTCOME))
        .filter(it ->
            isMissedIn(kept, it.change())
                || beganThePauseIn(kept, it.change())
                || mayBeUndoneIn(kept, it.change(), next))
        .toList();
  }

  /**
   * Of the {@link #lostUnder lost}, those that nobody can mean to drop, since only the floor's date
   * voids them: a renewal that was made to outlast this removal of a key, and what ends an entry
   * whose renewal stays.
   */
  public List<SignedChange> lostByMistakeUnder(PolicyKeys next, long rosterVersion) {
    PolicySet kept = keptUnder(next);
    var undated =
        new PolicyKeys(
            next.keys(), next.needed(), 0, next.takesOutcomes(), next.outcomesSinceMillis());
    boolean removesAKey = keys.keys().stream().anyMatch(it -> next.find(it.key()).isEmpty());
    return lostUnder(next).stream()
        .filter(it -> undated.objection(it) == null)
        .filter(it -> {
          Renewal renewal = Renewal.of(it.change());
          return (removesAKey
                  && renewal != null
                  && renewal.rosterVersion() == rosterVersion
                  && !restsOnAGoneKey(it, next))
              || isUndoneIn(kept, it.change());
        })
        .toList();
  }

  /** The names of all who signed this copy of an entry, its oldest copy, or the entry at first. */
  public Stream<String> signersBehind(SignedChange signed) {
    PolicyChange oldest =
        set.rivalsOf(signed.change()).stream()
            .filter(signed.change()::isCopyOf)
            .min(Comparator.comparingLong(PolicyChange::timeMillis))
            .orElse(signed.change());
    return Stream.of(signed, Objects.requireNonNullElse(set.find(oldest), signed))
        .flatMap(it ->
            Stream.concat(
                it.signers().stream().map(keys::nameOf), keys.firstSignersOf(it).stream()));
  }

  /** The entries that renewals keep in force under those keys, though a key behind them is gone. */
  public List<SignedChange> outlastingTheirSigners(PolicyKeys next) {
    PolicySet kept = keptUnder(next);
    return kept.all().stream()
        .filter(it -> kept.isInForce(it.change(), nowMillis) && kept.isNewestCopy(it.change()))
        .filter(it -> restsOnAGoneKey(it, next))
        .toList();
  }

  /**
   * A renewal of what it has ended would be dated before the next floor, once it has passed one.
   */
  private boolean mayEndAHiddenRenewal(PolicyChange change) {
    return (change.prefix() != null
            || (change.hasRemovableTopic() && change.replacesUpToMillis() > 0))
        && !set.isReplaced(change)
        && change.placeMillis() >= keys.floorMillis();
  }

  private boolean restsOnAGoneKey(SignedChange signed, PolicyKeys next) {
    List<String> behind = signersBehind(signed).toList();
    return keys.keys().stream()
        .anyMatch(it -> behind.contains(it.name()) && next.find(it.key()).isEmpty());
  }

  private PolicySet keptUnder(PolicyKeys next) {
    return PolicySet.of(set.all().stream().filter(it -> next.objection(it) == null).toList());
  }

  private boolean isInForce(PolicyChange change) {
    return set.isInForce(change, nowMillis);
  }

  /** What one key has allowed cannot be renewed, only said again. */
  private boolean isMissedIn(PolicySet kept, PolicyChange voided) {
    Predicate<PolicyChange> repeats =
        it ->
            voided.onCall()
                && it.kind().equals(voided.kind())
                && it.placeMillis() > voided.placeMillis()
                && (it.untilMillis() >= voided.untilMillis()
                    || it.author().equals(voided.author()));
    return isInForce(voided)
        && kept.rivalsOf(voided).stream()
            .filter(this::isInForce)
            .noneMatch(repeats.or(voided::isCopyOf));
  }

  /** Whether a pause that stays continues it, and would begin later without it. */
  private boolean beganThePauseIn(PolicySet kept, PolicyChange voided) {
    return voided.kind().equals(PolicyChange.PAUSE)
        && !isInForce(voided)
        && startOfPauseIn(set) <= voided.placeMillis()
        && voided.placeMillis() < startOfPauseIn(kept)
        && startOfPauseIn(kept) != Long.MAX_VALUE;
  }

  private long startOfPauseIn(PolicySet some) {
    return PolicyView.of(some, keys, nowMillis).interventions().pausedSinceMillis();
  }

  /**
   * An absent node may hold anything that it replaced, or a renewal of that, and the floor keeps
   * out only the older.
   */
  private boolean mayBeUndoneIn(PolicySet kept, PolicyChange voided, PolicyKeys next) {
    return isUndoneIn(kept, voided)
        || (voided.replacesUpToMillis() > 0
            && voided.placeMillis() > next.floorMillis()
            && kept.rivalsOf(voided).stream()
                .filter(it -> it.reachesAsFarAs(voided))
                .noneMatch(it -> it.replacesUpToMillis() >= voided.replacesUpToMillis()));
  }

  private boolean isUndoneIn(PolicySet kept, PolicyChange voided) {
    return kept.rivalsOf(voided).stream()
        .anyMatch(it -> voided.replaces(it) && kept.isInForce(it, nowMillis));
  }

  private boolean outlastsRenewal(PolicyChange change) {
    return set.isInForce(change, dateOfRenewal(change));
  }

  private boolean endsALaterRenewal(PolicyChange change) {
    return change.hasRemovableTopic()
        && !set.isReplaced(change)
        && set.rivalsOf(change).stream()
            .anyMatch(it -> change.replaces(it) && it.timeMillis() > change.placeMillis());
  }

  private long dateOfRenewal(PolicyChange change) {
    return Math.max(Math.max(nowMillis, keys.floorMillis()), change.timeMillis() + 1);
  }

  /** An entry that has expired is renewed as the removal that it amounts to. */
  private PolicyChange renewal(
      SignedChange signed, PolicySet trusted, Key author, long rosterVersion) {
    PolicyChange old = signed.change();
    boolean lasts = outlastsRenewal(old);
    var renewal = new Renewal(old.placeMillis(), rosterVersion, keys.firstSignersOf(signed));
    String start =
        lasts && old.kind().equals(PolicyChange.PAUSE)
            ? Interventions.detailOfPause(
                Interventions.startOfPause(old, trusted), old.placeMillis())
            : "";
    return new PolicyChange(
        lasts ? old.kind() : PolicyChange.REMOVE,
        lasts ? old.subject() : old.topic(),
        author,
        false,
        dateOfRenewal(old),
        lasts ? old.untilMillis() : PolicyChange.FOR_GOOD,
        old.replacesUpToMillis(),
        old.note(),
        (start + " " + renewal.detailFor(old)).strip());
  }
}
