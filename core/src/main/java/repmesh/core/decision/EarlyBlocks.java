package repmesh.core.decision;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.decision.PooledBlocks.Shown;
import repmesh.core.decision.state.Block;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * The watched prefixes that meet an {@link EarlyRule}. Those with new verdicts are tallied in
 * rounds, with a rest that grows with the work. A block is tallied again when a verdict that it
 * counts expires, and when the weights change. All other watches take slow turns.
 */
final class EarlyBlocks {
  /** Work is counted in verdicts read. This is a few milliseconds. */
  static final int WORK_PER_STEP = 100_000;

  private static final int SLOW_WORK_PER_TICK = 20_000;
  private static final int WORK_PER_REVIEW = 100;

  /** About a twentieth of a core. */
  private static final int WORK_PER_MILLI = 2_000;

  private final long lifeMillis;
  private final Certification certification;
  private final PackedPrefixSet watched;
  private final SiteTally tally = new SiteTally();
  private final CompactMap<Prefix, Boolean> accused;

  /** The end of each is when it must be tallied again. */
  private final ShownBlocks blocks;

  private final Deque<Prefix> ended = new ArrayDeque<>();
  private @Nullable Weights weights;
  private EarlyRule configured = EarlyRule.OFF;
  private EarlyRule rule = EarlyRule.OFF;
  private Interventions policy = Interventions.NONE;
  private Iterator<Prefix> slowRound = Collections.emptyIterator();
  private int leftOfRound;
  private long roundMillis;
  private long roundWork;
  private long reviews;

  /** {@code watched} is live. */
  EarlyBlocks(long lifeMillis, Certification certification, PackedPrefixSet watched, Salt salt) {
    this.lifeMillis = lifeMillis;
    this.certification = certification;
    this.watched = watched;
    accused = new CompactMap<>(salt);
    blocks = new ShownBlocks(salt);
  }

  void configure(EarlyRule next) {
    configured = next;
    var _ = follow(policy);
  }

  /** Tells whether the rule has changed. */
  boolean follow(Interventions next) {
    EarlyRule before = rule;
    policy = next;
    rule =
        next.promotedSites() == 0
            ? configured
            : configured.promoted(next.promotedSites(), lifeMillis);
    return !rule.equals(before);
  }

  boolean isOn() {
    return rule.cap() > 0;
  }

  boolean has(Prefix prefix) {
    return blocks.get(prefix) != null;
  }

  @Nullable Block get(Prefix prefix) {
    Shown shown = blocks.get(prefix);
    return shown == null ? null : new Block(prefix, shown.sinceMillis(), untilMillis(shown));
  }

  OlderBlocks.@Nullable Span spanOf(Prefix prefix) {
    Shown it = blocks.get(prefix);
    return it == null
        ? null
        : new OlderBlocks.Span(it.sinceMillis(), it.quorumMillis(), untilMillis(it));
  }

  private long untilMillis(Shown block) {
    return block.quorumMillis() + rule.holdMillis();
  }

  /** Whether the evidence shows that the prefix's block has held since a time, with no break. */
  boolean hasHeldFrom(Prefix prefix, long fromMillis, long nowMillis) {
    for (long millis = fromMillis; policy.promotedMillis() <= millis; ) {
      SiteTally.Result found = tally(prefix, millis, nowMillis);
      long lastMillis = found.newestMillis() + rule.holdMillis() - 1;
      if (found.sites() < rule.sites() || lastMillis <= millis) {
        break;
      } else if (lastMillis >= Objects.requireNonNull(blocks.get(prefix)).sinceMillis()) {
        return true;
      }
      millis = lastMillis;
    }
    return false;
  }

  Set<Prefix> snapshot() {
    return blocks.snapshot();
  }

  /** Only grows. */
  long work() {
    return tally.verdictsRead() + reviews * WORK_PER_REVIEW;
  }

  /** The prefix has a new verdict, or is newly watched. */
  void accused(Prefix prefix) {
    if (isOn() && watched.contains(prefix) && !has(prefix)) {
      accused.put(prefix, true);
    }
  }

  /** The reviewer must {@link #review} each prefix that it is given, here and in a step. */
  void tick(long nowMillis, Consumer<Prefix> reviewer) {
    if (ended.isEmpty() && !certification.weights().equals(weights)) {
      weights = certification.weights();
      ended.addAll(blocks.snapshot());
    } else if (ended.isEmpty()) {
      blocks.endingBy(nowMillis).forEach(it -> ended.add(it.prefix()));
    }
    if (!slowRound.hasNext()) {
      slowRound = isOn() ? watched.copy().iterator() : Collections.emptyIterator();
    }
    for (long until = work() + SLOW_WORK_PER_TICK; work() < until && slowRound.hasNext(); ) {
      reviewer.accept(slowRound.next());
    }
    long longestRestMillis = policy.promotedSites() > 0 ? 2 * Timing.SPREAD_MILLIS : lifeMillis;
    if (leftOfRound == 0
        && nowMillis - roundMillis >= Math.min(longestRestMillis, roundWork / WORK_PER_MILLI)) {
      leftOfRound = accused.size();
      roundMillis = nowMillis;
      roundWork = 0;
    }
  }

  /** Does a few milliseconds of what is due, and tells whether there is more. */
  boolean step(Consumer<Prefix> reviewer) {
    for (long until = work() + WORK_PER_STEP; work() < until; ) {
      long before = work();
      if (!ended.isEmpty()) {
        reviewer.accept(ended.remove());
      } else if (leftOfRound > 0) {
        leftOfRound--;
        Prefix prefix = accused.firstKey();
        accused.remove(prefix);
        reviewer.accept(prefix);
        roundWork += work() - before;
      } else {
        return false;
      }
    }
    return true;
  }

  /** A block begins with the verdict that completes it. */
  void review(Prefix prefix, boolean isEligible, long nowMillis) {
    reviews++;
    Shown before = blocks.get(prefix);
    boolean hasRoom = blocks.size() - (before == null ? 0 : 1) < rule.cap();
    SiteTally.Result found =
        isEligible && hasRoom ? tally(prefix, Long.MAX_VALUE, nowMillis) : null;
    long newestMillis = found == null ? 0 : Math.min(found.newestMillis(), nowMillis);
    long untilMillis = newestMillis + rule.holdMillis();
    if (found == null || found.sites() < rule.sites() || untilMillis <= nowMillis) {
      end(prefix);
    } else {
      long sinceMillis =
          before != null ? before.sinceMillis() : Math.max(newestMillis, policy.promotedMillis());
      long lapsesMillis =
          Math.max(found.oldestMillis() + lifeMillis, nowMillis + Timing.SPREAD_MILLIS);
      blocks.put(
          new Shown(
              prefix,
              newestMillis,
              Math.min(untilMillis, lapsesMillis),
              sinceMillis,
              sinceMillis,
              true,
              false));
    }
  }

  void end(Prefix prefix) {
    blocks.remove(prefix);
  }

  /** Of the live accusations up to a time that no quorum of clears and no lift has ended. */
  SiteTally.Result tally(Prefix prefix, long upToMillis, long nowMillis) {
    long fromMillis =
        Math.max(nowMillis - lifeMillis + 1, certification.certified(prefix).clearMillis());
    long firstMillis = Math.max(fromMillis, policy.dateOfLift(prefix) + 1);
    return tally.of(
        prefix,
        certification.evidence(),
        certification.weights(),
        rule.siteShare(),
        millis -> millis >= firstMillis && millis <= upToMillis && !policy.liftsAll(millis));
  }
}
