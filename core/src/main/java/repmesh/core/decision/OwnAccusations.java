package repmesh.core.decision;

import static repmesh.core.host.Timing.NEVER;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.decision.SensorAccusations.Accusation;
import repmesh.core.decision.state.Block;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/**
 * What this node's own sensor has said in the last life, and whether that blocks or limits a
 * prefix. A quorum of clears ends all that is older. A lift ends what it covers, and all that is
 * older and as confident.
 */
final class OwnAccusations {
  /** Above what a sensor gives to a ping or to something merely unusual. */
  static final int POSSIBLE = 20;

  private static final int LIKELY = 80;
  private static final int CERTAIN = 95;

  /** Short, since a suspicion is too weak to be a verdict. The sensor renews one that goes on. */
  private static final long SUSPICION_MILLIS = 60_000;

  private static final int MOST_TO_BLOCK = 1_000_000;
  private static final int MOST_TO_LIMIT = 100_000;

  private final int self;
  private final long lifeMillis;
  private final Certification certification;
  private final MeshClock clock;
  private final PackedPrefixSet watched;
  private final BiConsumer<Prefix, Runnable> change;
  private final SensorAccusations certain;
  private final SensorAccusations likely;
  private final SensorAccusations possible;
  private final SensorAccusations suspected;
  private final List<SensorAccusations> tables;
  private Interventions policy = Interventions.NONE;

  /** {@code watched} is live. {@code change} runs what this does to a prefix of its own accord. */
  OwnAccusations(
      int self,
      long lifeMillis,
      Certification certification,
      MeshClock clock,
      PackedPrefixSet watched,
      Salt salt,
      BiConsumer<Prefix, Runnable> change) {
    this.self = self;
    this.lifeMillis = lifeMillis;
    this.certification = certification;
    this.clock = clock;
    this.watched = watched;
    this.change = change;
    certain = new SensorAccusations(CERTAIN, MOST_TO_BLOCK, salt);
    likely = new SensorAccusations(LIKELY, MOST_TO_BLOCK, salt);
    possible = new SensorAccusations(POSSIBLE, MOST_TO_LIMIT, salt);
    suspected = new SensorAccusations(0, MOST_TO_LIMIT, salt);
    tables = List.of(certain, likely, possible, suspected);
  }

  /** Each prefix that it blocks or limits must then be given to {@link #applyLifts}. */
  void follow(Interventions next) {
    policy = next;
  }

  long count() {
    return tables.stream().mapToLong(SensorAccusations::size).sum();
  }

  boolean takes(Entry entry) {
    return possible.takes(entry);
  }

  /** The accusation that blocks the prefix. A likely one needs a watch. */
  @Nullable Accusation blocking(Prefix prefix) {
    return (watched.contains(prefix) ? likely : certain).get(prefix);
  }

  boolean isCertain(Prefix prefix) {
    return certain.get(prefix) != null;
  }

  /** Whether it is to be rate-limited, if it is watched. */
  boolean suspects(Prefix prefix) {
    return possible.get(prefix) != null || suspected.get(prefix) != null;
  }

  @Nullable Block blockOf(Prefix prefix) {
    Accusation own = blocking(prefix);
    return own == null ? null : spanOf(own, lifeMillis);
  }

  Block limitOf(Prefix prefix) {
    return Stream.concat(
            Stream.ofNullable(possible.get(prefix)).map(it -> spanOf(it, lifeMillis)),
            Stream.ofNullable(suspected.get(prefix)).map(it -> spanOf(it, SUSPICION_MILLIS)))
        .max(Comparator.comparingLong(Block::untilMillis))
        .orElseThrow();
  }

  /**
   * In a pause. An accusation that needs a watch blocks from the verdict that brought that about.
   */
  OlderBlocks.@Nullable Span spanInPause(Prefix prefix, EarlyBlocks early) {
    Accusation own = blocking(prefix);
    if (own == null) {
      return null;
    }
    long pausedMillis = policy.pausedSinceMillis();
    long sinceMillis = sinceMillis(own);
    if (sinceMillis < pausedMillis
        && own.watchedUptimeMillis() != Long.MIN_VALUE
        && meshMillis(own.watchedUptimeMillis()) >= pausedMillis
        && !early.tally(prefix, pausedMillis - 1, clock.nowMillis()).makesAWatch()) {
      sinceMillis = pausedMillis;
    }
    Accusation sure = certain.get(prefix);
    long newestMillis = meshMillis(own.uptimeMillis());
    return new OlderBlocks.Span(
        sure == null ? sinceMillis : Math.min(sinceMillis, sinceMillis(sure)),
        newestMillis,
        newestMillis + lifeMillis);
  }

  /** Those that block without a watch. */
  Collection<Prefix> snapshotOfCertain() {
    return certain.snapshot();
  }

  List<Collection<Prefix>> snapshotOfTheRest() {
    return List.of(likely.snapshot(), possible.snapshot(), suspected.snapshot());
  }

  /** {@code stampMillis} is NEVER unless it is read back from the log. */
  void accuse(Entry entry, long ageMillis, long stampMillis) {
    if (certain.takes(entry)) {
      add(certain, entry.prefix(), ageMillis, stampMillis);
    }
    if (possible.takes(entry)) {
      add(likely.takes(entry) ? likely : possible, entry.prefix(), ageMillis, stampMillis);
    }
  }

  void recall(Entry entry, long stampMillis) {
    accuse(entry, ageMillis(stampMillis), stampMillis);
  }

  /** Those that were read back so far got their age from a guess of the time. */
  void dateRecalledAgain() {
    for (SensorAccusations table : List.of(certain, likely, possible)) {
      for (Accusation old : table.recalled()) {
        change.accept(
            old.prefix(),
            () -> {
              table.removeIfBefore(old.prefix(), Long.MAX_VALUE);
              add(table, old.prefix(), ageMillis(old.stampMillis()), old.stampMillis());
            });
      }
    }
  }

  void suspect(Prefix prefix) {
    change.accept(prefix, () -> suspected.add(new Accusation(prefix, clock.uptimeMillis(), NEVER)));
    expire(suspected, SUSPICION_MILLIS);
  }

  /** What had to make room while nobody watched its prefix is still in the evidence. */
  void watched(Prefix prefix) {
    long oldestMillis = uptimeAgo(lifeMillis);
    if (possible.hasEvictedAnyAfter(oldestMillis) || likely.hasEvictedAnyAfter(oldestMillis)) {
      certification
          .evidence()
          .forEachVerdict(
              prefix,
              (reporter, stance, confidence, stampMillis) -> {
                if (reporter == self && stance == Stance.ATTACK) {
                  recall(new Entry(Kind.ATTACK, prefix, Category.OTHER, confidence), stampMillis);
                }
              });
    }
    applyLifts(prefix);
    likely.watched(prefix, clock.uptimeMillis());
  }

  /** After a suspension this can come before the tick that ends the expired ones. */
  void cleared(Prefix prefix, long clearMillis) {
    long beforeUptimeMillis = uptimeAgo(Math.min(ageMillis(clearMillis), lifeMillis));
    for (SensorAccusations table : tables) {
      table.removeIfBefore(prefix, beforeUptimeMillis);
    }
  }

  void applyLifts(Prefix prefix) {
    for (SensorAccusations table : tables) {
      Accusation own = table.get(prefix);
      if (own != null && policy.lifts(prefix, meshMillis(own.uptimeMillis()))) {
        table.add(own.lifted());
      }
    }
  }

  void expire() {
    expire(certain, lifeMillis);
    expire(possible, lifeMillis);
    expire(likely, lifeMillis);
    expire(suspected, SUSPICION_MILLIS);
  }

  private void add(SensorAccusations table, Prefix prefix, long ageMillis, long stampMillis) {
    long madeMillis = stampMillis != NEVER ? stampMillis : clock.nowMillis() - ageMillis;
    boolean isCleared =
        (ageMillis > 0 || stampMillis != NEVER)
            && madeMillis < certification.certified(prefix).clearMillis();
    if (ageMillis < lifeMillis && !isCleared) {
      var accusation = new Accusation(prefix, clock.uptimeMillis() - ageMillis, stampMillis);
      table.add(policy.lifts(prefix, madeMillis) ? accusation.lifted() : accusation);
      if (stampMillis != NEVER) {
        likely.watched(prefix, clock.uptimeMillis());
      }
    }
  }

  /** A lift may have been published after a newer accusation. */
  private long sinceMillis(Accusation own) {
    long firstMillis = meshMillis(own.firstUptimeMillis());
    return Math.max(firstMillis, policy.dateOfLift(own.prefix(), firstMillis) + 1);
  }

  private void expire(SensorAccusations table, long afterMillis) {
    long oldestMillis = uptimeAgo(afterMillis);
    for (Prefix next; (next = table.overdue(oldestMillis, watched::contains)) != null; ) {
      Prefix prefix = next;
      change.accept(prefix, () -> table.removeIfBefore(prefix, Long.MAX_VALUE));
    }
  }

  private Block spanOf(Accusation accusation, long lastsMillis) {
    long madeMillis = meshMillis(accusation.uptimeMillis());
    return new Block(accusation.prefix(), madeMillis, madeMillis + lastsMillis);
  }

  private long ageMillis(long stampMillis) {
    return Math.max(0, clock.nowMillis() - clock.doubt().latestMillis(stampMillis));
  }

  private long uptimeAgo(long ageMillis) {
    return clock.suspensions().uptimeAgo(ageMillis, clock.uptimeMillis());
  }

  private long meshMillis(long uptimeMillis) {
    return clock.nowMillis() - clock.suspensions().ageMillis(uptimeMillis, clock.uptimeMillis());
  }
}
