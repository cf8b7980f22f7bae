package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.decision.state.Block;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The watched prefixes that meet an {@link EarlyRule}. They are tallied in turns on a budget, so a
 * verdict that arrives costs nothing here, and many watches cost only time.
 */
final class EarlyBlocks {
  /** For each of the two queues, in verdicts read. */
  private static final int WORK_PER_TICK = 20_000;

  private static final int WORK_PER_TALLY = 100;

  /** The new watches that have a queue of their own, since their support is still growing. */
  private static final int NEWEST = 1_000;

  private final EarlyRule rule;
  private final long lifeMillis;
  private final Certification certification;
  private final Set<Prefix> watched;
  private final SaltedSet<Prefix> newest;
  private final Deque<Prefix> roundOfAll = new ArrayDeque<>();
  private final Deque<Prefix> roundOfNewest = new ArrayDeque<>();
  private final SaltedMap<Prefix, Block> byPrefix;
  private final NavigableSet<Block> byEnd =
      new TreeSet<>(Comparator.comparingLong(Block::untilMillis).thenComparing(Block::prefix));
  private final Map<String, Integer> seatsBySite = new TreeMap<>();
  private @Nullable Weights counted;
  private long work;
  private long rounds;
  private long awaitedRound;

  private record SiteSupport(long sum, long newestMillis) {
    SiteSupport plus(SiteSupport other) {
      return new SiteSupport(sum + other.sum, Math.max(newestMillis, other.newestMillis));
    }
  }

  /** {@code watched} is a live view. */
  EarlyBlocks(
      EarlyRule rule,
      long lifeMillis,
      Certification certification,
      Set<Prefix> watched,
      Salt salt) {
    this.rule = rule;
    this.lifeMillis = lifeMillis;
    this.certification = certification;
    this.watched = watched;
    newest = new SaltedSet<>(salt);
    byPrefix = new SaltedMap<>(salt);
  }

  boolean has(Prefix prefix) {
    return byPrefix.containsKey(prefix);
  }

  @Nullable Block get(Prefix prefix) {
    return byPrefix.get(prefix);
  }

  Set<Prefix> snapshot() {
    return byPrefix.keySnapshot();
  }

  void watched(Prefix prefix, boolean isWatched) {
    if (!isWatched) {
      newest.remove(prefix);
      end(prefix);
    } else if (newest.add(prefix) && newest.size() > NEWEST) {
      newest.removeFirst();
    }
  }

  /** Names those whose turn it is. The reviewer must {@link #tally} or {@link #end} each. */
  void forEachDue(long nowMillis, Consumer<Prefix> reviewer) {
    while (!byEnd.isEmpty() && byEnd.first().untilMillis() <= nowMillis) {
      reviewer.accept(byEnd.first().prefix());
    }
    continueRound(roundOfNewest, newest, reviewer);
    continueRound(roundOfAll, watched, reviewer);
    rounds += roundOfAll.isEmpty() ? 1 : 0;
  }

  /** Whether every watch has had its turn since the first call. */
  boolean hasHadARoundSinceFirstAsked() {
    if (awaitedRound == 0) {
      roundOfAll.clear();
      awaitedRound = rounds + 1;
    }
    return rounds >= awaitedRound;
  }

  void tally(Prefix prefix, long nowMillis) {
    Block before = byPrefix.get(prefix);
    end(prefix);
    long untilMillis = byPrefix.size() < rule.cap() ? untilMillis(prefix, nowMillis) : nowMillis;
    if (untilMillis > nowMillis) {
      var block = new Block(prefix, before == null ? nowMillis : before.sinceMillis(), untilMillis);
      byPrefix.put(prefix, block);
      byEnd.add(block);
    }
  }

  void end(Prefix prefix) {
    Block block = byPrefix.remove(prefix);
    if (block != null) {
      byEnd.remove(block);
    }
  }

  private void continueRound(Deque<Prefix> round, Set<Prefix> members, Consumer<Prefix> reviewer) {
    if (round.isEmpty()) {
      round.addAll(members);
    }
    for (long until = work + WORK_PER_TICK; work < until && !round.isEmpty(); ) {
      work += WORK_PER_TALLY;
      reviewer.accept(round.remove());
    }
  }

  private long untilMillis(Prefix prefix, long nowMillis) {
    Weights weights = certification.weights();
    countSeats(weights);
    long barPerSeat = Math.round(rule.siteShare() * Entry.CERTAIN * Weights.FULL);
    int sites = 0;
    long newestMillis = 0;
    for (var site : supportBySite(prefix, weights, nowMillis).entrySet()) {
      if (site.getValue().sum >= barPerSeat * seatsBySite.getOrDefault(site.getKey(), 1)) {
        sites++;
        newestMillis = Math.max(newestMillis, site.getValue().newestMillis);
      }
    }
    return sites < rule.sites() ? nowMillis : Math.min(newestMillis, nowMillis) + rule.holdMillis();
  }

  /** Of the live accusations since the last quorum of clears. Each seat counts once. */
  private Map<String, SiteSupport> supportBySite(Prefix prefix, Weights weights, long nowMillis) {
    long fromMillis =
        Math.max(nowMillis - lifeMillis + 1, certification.certified(prefix).clearMillis());
    var highest = new Int2IntOpenHashMap();
    var bySite = new TreeMap<String, SiteSupport>();
    certification
        .evidence()
        .forEachVerdict(
            prefix,
            (reporter, stance, confidence, stampMillis) -> {
              work++;
              if (stance == Stance.ATTACK
                  && stampMillis >= fromMillis
                  && weights.of(reporter) > 0) {
                int rise = Math.max(0, confidence - highest.get(reporter));
                highest.addTo(reporter, rise);
                bySite.merge(
                    weights.roster().rows().get(reporter).site(),
                    new SiteSupport((long) rise * weights.of(reporter), stampMillis),
                    SiteSupport::plus);
              }
            });
    return bySite;
  }

  /** Seats and not their weights, or a site of discredited liars would still be a whole site. */
  private void countSeats(Weights weights) {
    if (!weights.equals(counted)) {
      counted = weights;
      seatsBySite.clear();
      weights.roster().seats().forEach(seat -> seatsBySite.merge(seat.site(), 1, Integer::sum));
    }
  }
}
