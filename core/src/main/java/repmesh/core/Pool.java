package repmesh.core;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.Freshness;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.FirstTries;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;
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
  private record OwnVerdict(Entry entry, long stampMillis) {}

  private final int self;
  private final MeshClock clock;
  private final Gossip gossip;
  private final LongSupplier policyMetMillis;
  private final PageStore pages;
  private final MeshCore.Listener listener;
  private final Certification certification;
  private final Decisions decisions;
  private final FirstTries firstTries;
  private final long startedUptimeMillis;
  private final long lifeMillis;

  /** Reviewed together, so that a history that is taken whole shows only its outcome. */
  private final SaltedSet<Prefix> changed;

  /** From this node's log, and from before its start. */
  private final Deque<OwnVerdict> recalled = new ArrayDeque<>();

  private Condition condition = Condition.SYNCING;
  private long firstFreshUptimeMillis = Long.MAX_VALUE;
  private boolean hasCaughtUp;

  Pool(
      Machine machine,
      Rules rules,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      LongSupplier policyMetMillis,
      MeshCore.Listener listener) {
    this.self = peers.self();
    this.clock = clock;
    this.gossip = gossip;
    this.policyMetMillis = policyMetMillis;
    pages = new PageStore(machine.disk().vault());
    this.listener = listener;
    Salt salt = Salt.draw(machine.random());
    changed = new SaltedSet<>(salt);
    firstTries = new FirstTries(salt);
    startedUptimeMillis = clock.uptimeMillis();
    lifeMillis = rules.lifeMillis();
    certification =
        new Certification(machine, rules, peers, signatures, membership, clock, gossip, this);
    decisions = new Decisions(rules, certification, clock, salt, this::announce);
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
    if (condition() != Condition.FRESH) {
      return "the node is " + condition.name().toLowerCase(Locale.ROOT);
    }
    Freshness freshness = certification.freshness();
    return freshness.isWhole() && freshness.hasWatermark()
        ? null
        : "the node is still fetching its evidence";
  }

  /** The sensor's verdicts count here before they are logged, and even if they never are. */
  void posted(List<Entry> entries, @Nullable String idempotencyKey) {
    List<Entry> strong = entries.stream().filter(decisions::isLocalEvidence).toList();
    if (!strong.isEmpty()) {
      long ageMillis = firstTries.ageMillis(idempotencyKey, strong, clock.uptimeMillis());
      strong.forEach(entry -> decisions.sensed(entry, ageMillis));
    }
  }

  void heard(Page page, List<Entry> entries) {
    certification.heard(page, entries);
    if (page.reporter() == self && page.stampMillis() < clock.nowMillis() - runningMillis()) {
      recall(page, entries);
    }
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
    Condition before = condition();
    if (clock.isKnown()) {
      certification.tick();
    }
    boolean isFresh = isCurrent();
    if (before == Condition.SYNCING && !isFresh && runningMillis() < Timing.PROMISE_MILLIS) {
      return;
    }
    if (before == Condition.SYNCING && !clock.isKnown()) {
      recallFromDisk();
    }
    if (isFresh && firstFreshUptimeMillis == Long.MAX_VALUE) {
      firstFreshUptimeMillis = clock.uptimeMillis();
      // Until now the saved blocks may have been judged by the machine's guess of the time.
      changed.addAll(certification.certifiedPrefixes());
    }
    boolean isTallied = !tally();
    decide(isTallied);
    decisions.tick(isTallied);
    become(mayBeFresh() ? Condition.FRESH : Condition.STALE);
    noteCatchingUp();
  }

  /** Does a few milliseconds of work, and tells whether there is more. */
  boolean step() {
    boolean hasMore = tally();
    if (condition() != Condition.SYNCING) {
      decide(!hasMore);
    }
    boolean isScoring =
        clock.isKnown()
            && !gossip.isBehind()
            && certification
                .credibility()
                .step(clock.nowMillis(), certification.freshness().isWhole());
    return hasMore || isScoring;
  }

  private void recall(Page page, List<Entry> entries) {
    entries.stream()
        .filter(decisions::isLocalEvidence)
        .forEach(entry -> recalled.add(new OwnVerdict(entry, page.stampMillis())));
  }

  /** Gossip waits for the time, which a node that starts inside a cut does not learn. */
  private void recallFromDisk() {
    for (long number = pages.shelf().highest(self); number > 0; number--) {
      StoredPage stored = pages.get(self, number);
      if (stored == null || clock.nowMillis() - stored.page().stampMillis() >= lifeMillis) {
        return;
      }
      recall(stored.page(), stored.page().entries());
    }
  }

  private boolean mayBeFresh() {
    return isCurrent() && !decisions.hasUnsureBlock();
  }

  /**
   * The policy bears only on what the node calls itself, so it can hold up no certificate. To turn
   * fresh it takes heartbeats from after the start, and as new as the watermarks.
   */
  private boolean isCurrent() {
    Freshness freshness = certification.freshness();
    long sinceMillis =
        condition == Condition.FRESH
            ? clock.nowMillis() - Freshness.FRESH_MILLIS
            : Math.max(freshness.meshWatermarkMillis(), clock.nowMillis() - runningMillis());
    return freshness.isFresh() && policyMetMillis.getAsLong() >= sinceMillis;
  }

  private boolean tally() {
    return clock.isKnown() && certification.tally();
  }

  private void decide(boolean isTallied) {
    while (!changed.isEmpty()) {
      decisions.review(changed.removeFirst(), isTallied);
    }
    while (!recalled.isEmpty()) {
      OwnVerdict verdict = recalled.remove();
      decisions.sensed(verdict.entry, clock.nowMillis() - verdict.stampMillis);
    }
  }

  /** Until then enforcers lift nothing, so a log that cannot be read back is given up. */
  private void noteCatchingUp() {
    if (!hasCaughtUp
        && condition == Condition.FRESH
        && ((certification.freshness().isWhole() && gossip.heardUntilMillis(self) != NEVER)
            || clock.uptimeMillis() - firstFreshUptimeMillis >= Timing.PROMISE_MILLIS)) {
      hasCaughtUp = true;
      listener.caughtUp();
    }
  }

  private void announce(Prefix prefix, State from, State to) {

    // The event of an overdue block must already say stale.
    condition();
    listener.changed(prefix, from, to);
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
