package repmesh.core;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.Freshness;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.FirstTries;
import repmesh.core.decision.FormerLife;
import repmesh.core.decision.RecalledVerdicts;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Membership;
import repmesh.core.policy.Policy;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.sync.Ceilings;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;
import repmesh.core.time.Doubt;
import repmesh.core.time.MeshClock;

/**
 * The way from verdicts to answers, and how far those can be relied on:
 *
 * <pre>
 * SYNCING --fresh--> FRESH &lt;--&gt; STALE
 * SYNCING --10 s without--> STALE
 * </pre>
 *
 * While it is syncing a node announces no pooled block, since it may lack the clears that ended it.
 */
final class Pool implements Certification.Listener {
  private final int self;
  private final MeshClock clock;
  private final Gossip gossip;
  private final Ceilings ceilings;
  private final Policy policy;
  private final MeshCore.Listener listener;
  private final Certification certification;
  private final Every scoringWhileBehind = new Every(Timing.TICK_MILLIS);
  private final Decisions decisions;
  private final FirstTries firstTries;
  private final long startedUptimeMillis;
  private final RecalledVerdicts recalled;

  /** Reviewed together, so that a history that is taken whole shows only its outcome. */
  private final SaltedSet<Prefix> changed;

  /** Reviewed before the time was first known, and so to be reviewed again. */
  private final SaltedSet<Prefix> guessed;

  private Condition condition = Condition.SYNCING;
  private long firstFreshUptimeMillis = Long.MAX_VALUE;
  private Doubt doubt = Doubt.NONE;
  private boolean hasCaughtUp;
  private boolean hasKnownTheTime;
  private boolean hasOwnVerdicts;

  /** A listener may ask for the condition, which must then decide nothing. */
  private boolean isAnnouncing;

  Pool(
      Machine machine,
      Rules rules,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      Ceilings ceilings,
      Policy policy,
      MeshCore.Listener listener) {
    this.self = peers.self();
    this.clock = clock;
    this.gossip = gossip;
    this.ceilings = ceilings;
    this.policy = policy;
    this.listener = listener;
    Salt salt = Salt.draw(machine.random());
    changed = new SaltedSet<>(salt);
    guessed = new SaltedSet<>(salt);
    firstTries = new FirstTries(salt);
    startedUptimeMillis = clock.uptimeMillis();
    certification =
        new Certification(
            machine, rules, peers, signatures, membership, clock, gossip, ceilings, this);
    decisions = new Decisions(self, rules, certification, clock, salt, this::announce);
    var pages = new PageStore(machine.disk().vault());
    var formerLife = new FormerLife(machine.disk(), rules.lifeMillis());
    recalled =
        new RecalledVerdicts(self, rules.lifeMillis(), formerLife, pages, clock, gossip, decisions);
  }

  Certification certification() {
    return certification;
  }

  Decisions decisions() {
    return decisions;
  }

  /** A node turns stale by the clock, and fresh only once its decisions are up to date. */
  Condition condition() {
    if (condition == Condition.FRESH && !mayBeFresh()) {
      become(Condition.STALE);
    } else if (condition == Condition.SYNCING && !maySyncOn() && !isAnnouncing) {
      decide(false);
      become(Condition.STALE);
    }
    return condition;
  }

  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** How long ago it last held all that there was to decide, or else started. */
  long lagMillis() {
    long watermarkMillis = certification.freshness().meshWatermarkMillis();
    return watermarkMillis == NEVER ? runningMillis() : clock.nowMillis() - watermarkMillis;
  }

  @Nullable String unreadyReason() {
    if (certification.evidence().lacksLiveVerdicts()) {
      return "the evidence is full, and has dropped live verdicts; give the node more memory";
    }
    if (condition() != Condition.FRESH) {
      return "the node is " + condition.name().toLowerCase(Locale.ROOT) + knownCause();
    }
    Freshness freshness = certification.freshness();
    return freshness.isWhole() && freshness.hasWatermark()
        ? null
        : "the node is still fetching its evidence" + knownCause();
  }

  /** The sensor's verdicts count here before they are logged, and even if they never are. */
  void posted(List<Entry> entries, @Nullable String idempotencyKey) {
    List<Entry> strong = localEvidenceIn(entries);
    if (!strong.isEmpty()) {
      long ageMillis = firstTries.ageMillis(idempotencyKey, strong, clock.uptimeMillis());
      strong.forEach(entry -> decisions.sensed(entry, ageMillis));
    }
  }

  private List<Entry> localEvidenceIn(List<Entry> entries) {
    return entries.stream().filter(decisions::isLocalEvidence).toList();
  }

  void heard(Page page, List<Entry> entries) {
    certification.heard(page, entries);
    recalled.heard(page);
  }

  @Override
  public void changed(Prefix prefix) {
    changed.add(prefix);
  }

  @Override
  public void watched(Prefix prefix, boolean isWatched) {
    decisions.watched(prefix, isWatched);
  }

  void tick() {
    condition();
    if (clock.isKnown()) {
      certification.tick();
    }
    if (isCurrent()) {
      firstFreshUptimeMillis = Math.min(firstFreshUptimeMillis, clock.uptimeMillis());
    }
    if (!mayDecide()) {
      return;
    }
    boolean isTallied = !tally();
    decide(isTallied);
    decisions.tick(isTallied);
    if (hasOwnVerdicts) {
      become(mayBeFresh() ? Condition.FRESH : Condition.STALE);
    }
    noteCatchingUp(isTallied);
  }

  /** Does a few milliseconds of work, and tells whether there is more. */
  boolean step() {
    boolean hasMore = tally();
    if (mayDecide()) {
      decide(!hasMore);
      hasMore |= recalled.hasMore();
    }
    boolean isScoring =
        clock.isKnown()
            && (!gossip.isBehind() || scoringWhileBehind.isDue(clock.nowMillis()))
            && certification
                .credibility()
                .step(clock.nowMillis(), certification.freshness().isWhole());
    return hasMore || isScoring;
  }

  private String knownCause() {
    return certification.freshness().isWhole() && certification.freshness().lacksPages()
        ? ": " + ceilings.obstacle()
        : "";
  }

  private boolean maySyncOn() {
    return runningMillis() < Timing.PROMISE_MILLIS;
  }

  /** One that holds the mesh's findings may still be syncing, for its own sensor's verdicts. */
  private boolean mayDecide() {
    return condition() != Condition.SYNCING || firstFreshUptimeMillis != Long.MAX_VALUE;
  }

  private boolean mayBeFresh() {
    return isCurrent()
        && hasOwnVerdicts
        && certification.freshness().getsPages()
        && !decisions.hasUnsureBlock();
  }

  /**
   * The policy bears only on what the node calls itself, so it can hold up no certificate. To turn
   * fresh it takes heartbeats from after the start, and as new as the watermarks. Nor may the
   * policy hold anything over, which may have been removed while this node was away.
   */
  private boolean isCurrent() {
    Freshness freshness = certification.freshness();
    if (!freshness.isFresh()) {
      return false;
    }
    if (condition == Condition.FRESH) {
      return policy.keptUpMillis() >= clock.nowMillis() - Freshness.FRESH_MILLIS;
    }
    long sinceMillis =
        Math.max(freshness.meshWatermarkMillis(), clock.nowMillis() - runningMillis());
    return policy.metMillis() >= sinceMillis && !policy.holdsOver();
  }

  private boolean tally() {
    return clock.isKnown() && certification.tally();
  }

  private void decide(boolean isTallied) {
    if (!hasKnownTheTime && clock.isKnown()) {
      hasKnownTheTime = true;
      changed.addAll(guessed);
      guessed.clear();
      recalled.startOver();
    } else if (!hasKnownTheTime) {
      guessed.addAll(changed);
    }
    if (!clock.doubt().prolongsAs(doubt)) {
      doubt = clock.doubt();
      changed.addAll(certification.certifiedPrefixes());
      if (hasKnownTheTime) {
        recalled.startOver();
      }
    }
    while (!changed.isEmpty()) {
      decisions.review(changed.removeFirst(), isTallied);
    }
    recalled.step();
    hasOwnVerdicts =
        hasOwnVerdicts
            || (hasKnownTheTime
                && !recalled.hasMore()
                && (!recalled.lacksPages() || certification.freshness().isWhole()));
  }

  /** Enforcers then drop the last run's own blocks. After a life, those have ended anyway. */
  private void noteCatchingUp(boolean isTallied) {
    long freshMillis = clock.uptimeMillis() - firstFreshUptimeMillis;
    if (!hasCaughtUp
        && condition == Condition.FRESH
        && (gossip.heardUntilMillis(self) != NEVER || freshMillis >= Timing.PROMISE_MILLIS)
        && decisions.hasOwnBlocksBack(
            isTallied && certification.freshness().isWhole(), freshMillis)) {
      hasCaughtUp = true;
      listener.caughtUp();
    }
  }

  private void announce(Prefix prefix, State from, State to) {
    isAnnouncing = true;
    // An event must say stale from the moment that the node is.
    condition();
    listener.changed(prefix, from, to);
    isAnnouncing = false;
  }

  private void become(Condition next) {
    if (next != condition) {
      condition = next;
      listener.conditionChanged(next);
    }
  }

  private long runningMillis() {
    return clock.uptimeMillis() - startedUptimeMillis;
  }
}
