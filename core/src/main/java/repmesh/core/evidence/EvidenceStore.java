package repmesh.core.evidence;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/** Who said what of each prefix within the rules' memory, and which prefixes are watched. */
public final class EvidenceStore {
  private static final int SHARDS = 64;
  private static final Comparator<Held> ORDER =
      Comparator.comparing(Held::stance)
          .thenComparingInt(Held::reporter)
          .thenComparingLong(Held::stampMillis)
          .thenComparingInt(Held::confidence);

  private final long memoryMillis;
  private final Scales scales;
  private final Salt salt;
  private final WatchListener listener;
  private final PrefixEvidence evidence;
  private final List<SaltedMap<Prefix, Row>> shards;
  private int nextShard;

  private record Held(Stance stance, int reporter, int confidence, long stampMillis) {}

  private static final class Row {
    final List<Held> verdicts = new ArrayList<>();
    final int[] bounds = new int[2];
    boolean watched;

    void recount() {
      bounds[0] = 0;
      bounds[1] = 0;
      Held last = null;
      int highest = 0;
      for (Held held : verdicts) {
        boolean repeats =
            last != null && last.stance == held.stance && last.reporter == held.reporter;
        int counted = repeats ? highest : 0;
        highest = Math.max(counted, Reporter.isGuest(held.reporter) ? 0 : held.confidence);
        bounds[held.stance.ordinal()] += highest - counted;
        last = held;
      }
    }
  }

  /** The listener may call {@link #isWatched}, and nothing else here. */
  public EvidenceStore(Rules rules, Scales scales, Salt salt, WatchListener listener) {
    this.memoryMillis = rules.memoryMillis();
    this.scales = scales;
    this.salt = salt;
    this.listener = listener;
    this.evidence = new PrefixEvidence(rules, scales);
    this.shards = Stream.generate(() -> new SaltedMap<Prefix, Row>(salt)).limit(SHARDS).toList();
  }

  /** A hint that these items are about to be added. */
  public void prefetch(List<News.Item> items) {}

  /**
   * Returns the {@link #bound} with this verdict in it. The reporter may be a guest, or a key that
   * does not count.
   */
  public int add(
      Prefix prefix,
      Stance stance,
      int reporter,
      int confidence,
      long stampMillis,
      long nowMillis) {
    if (stampMillis < nowMillis - memoryMillis) {
      return bound(prefix, stance);
    }
    Row row = find(prefix);
    if (row == null) {
      row = new Row();
      shardOf(prefix).put(prefix, row);
    }
    var held = new Held(stance, reporter, confidence, stampMillis);
    int at = Collections.binarySearch(row.verdicts, held, ORDER);
    if (at < 0) {
      row.verdicts.add(~at, held);
      row.recount();
    }
    if (stance == Stance.ATTACK && !row.watched) {
      checkWatch(prefix, nowMillis);
    }
    return row.bounds[stance.ordinal()];
  }

  /** In hundredths of a seat: no tally of the held verdicts is higher, whatever the weights. */
  public int bound(Prefix prefix, Stance stance) {
    Row row = find(prefix);
    return row == null ? 0 : row.bounds[stance.ordinal()];
  }

  /** The result is good until the next call other than {@link #bound} or {@link #isWatched}. */
  public PrefixEvidence read(Prefix prefix, long nowMillis) {
    evidence.reset(nowMillis);
    Row row = find(prefix);
    for (Held held : row == null ? List.<Held>of() : row.verdicts) {
      if (held.stampMillis >= nowMillis - memoryMillis) {
        evidence.append(held.stance, held.reporter, held.confidence, held.stampMillis);
      }
    }
    return evidence;
  }

  /** It only grows. A scan that goes on up to the count as it is then misses no prefix. */
  public int shardCount() {
    return SHARDS;
  }

  /**
   * Visits one shard's prefixes that have at least this bound, which is positive, for either
   * stance. The visitor must not call the store.
   */
  public void forEachReaching(int shard, int bound, Consumer<Prefix> visitor) {
    shards
        .get(shard)
        .forEach((prefix, row) -> {
          if (Math.max(row.bounds[0], row.bounds[1]) >= bound) {
            visitor.accept(prefix);
          }
        });
  }

  public boolean isWatched(Prefix prefix) {
    Row row = find(prefix);
    return row != null && row.watched;
  }

  /** Makes the prefix's watch exact. */
  public void checkWatch(Prefix prefix, long nowMillis) {
    Row row = find(prefix);
    if (row == null) {
      return;
    }
    boolean watched =
        (long) row.bounds[Stance.ATTACK.ordinal()] * Weights.FULL >= scales.seats().onePoint()
            && read(prefix, nowMillis).deservesWatch();
    if (watched != row.watched) {
      row.watched = watched;
      listener.flipped(prefix, watched);
    }
  }

  /** The visitor must not call the store. */
  public void forEachWatched(Consumer<Prefix> visitor) {
    for (var shard : shards) {
      shard.forEach((prefix, row) -> {
        if (row.watched) {
          visitor.accept(prefix);
        }
      });
    }
  }

  /** Forgets old verdicts and ends watches, a bounded slice at a time. */
  public void tick(long nowMillis) {
    var shard = shards.get(nextShard);
    nextShard = (nextShard + 1) % SHARDS;
    shard.forEach((prefix, row) -> {
      if (row.verdicts.removeIf(held -> held.stampMillis < nowMillis - memoryMillis)) {
        row.recount();
      }
      checkWatch(prefix, nowMillis);
    });
    shard.values().removeIf(row -> row.verdicts.isEmpty());
  }

  private @Nullable Row find(Prefix prefix) {
    return shardOf(prefix).get(prefix);
  }

  private SaltedMap<Prefix, Row> shardOf(Prefix prefix) {
    return shards.get((int) (prefix.hash(salt) >>> 40) % SHARDS);
  }
}
