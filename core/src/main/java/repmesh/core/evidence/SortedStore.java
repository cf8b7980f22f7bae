package repmesh.core.evidence;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * A rival layout, to be measured only: one array for each prefix, of 5-byte verdicts that are kept
 * sorted, so that its bound is always exact. It has no watches, keeps every repeat, and holds only
 * 4,096 reporters and 17 minutes, so its costs are a floor.
 */
public final class SortedStore {
  private static final int SHARDS = 4_096;
  private static final int SWEPT_PER_TICK = 4;
  private static final int BYTES = 5;
  private static final int TIME_BITS = 20;
  private static final int CLEARS = 1 << 12;

  private final long memoryMillis;
  private final Salt salt;
  private final VerdictList verdicts;
  private final PrefixEvidence evidence;
  private final List<SaltedMap<Prefix, Row>> shards;
  private int nextToSweep;

  private static final class Row {
    byte[] bytes = new byte[BYTES];
    int size;
    int attackBound;
    int clearBound;

    long get(int index) {
      long verdict = 0;
      for (int i = 0; i < BYTES; i++) {
        verdict = verdict << 8 | (bytes[index * BYTES + i] & 0xff);
      }
      return verdict;
    }

    void set(int index, long verdict) {
      for (int i = 0; i < BYTES; i++) {
        bytes[index * BYTES + i] = (byte) (verdict >>> (8 * (BYTES - 1 - i)));
      }
    }

    void raise(int voter, int by) {
      attackBound += voter < CLEARS ? by : 0;
      clearBound += voter < CLEARS ? 0 : by;
    }
  }

  public SortedStore(Rules rules, Scales scales, Salt salt) {
    this.memoryMillis = rules.memoryMillis();
    this.salt = salt;
    verdicts = new VerdictList(rules.lifeMillis());
    evidence = new PrefixEvidence(rules, scales, verdicts, new RadixSort());
    shards = Stream.generate(() -> new SaltedMap<Prefix, Row>(salt)).limit(SHARDS).toList();
  }

  public void prefetch(List<News.Item> items) {
    items.forEach(item -> bound(item.prefix(), Stance.ATTACK));
  }

  public int add(
      Prefix prefix, Stance stance, int seat, int confidence, long stampMillis, long nowMillis) {
    Row row = shardOf(prefix).get(prefix);
    if (row == null) {
      row = new Row();
      shardOf(prefix).put(prefix, row);
    }
    int voter = stance == Stance.ATTACK ? seat : CLEARS + seat;
    int at = 0;
    for (int high = row.size; at < high; ) {
      int middle = (at + high) >>> 1;
      if (voterOf(row.get(middle)) <= voter) {
        at = middle + 1;
      } else {
        high = middle;
      }
    }
    int highest = 0;
    for (int i = at - 1; i >= 0 && voterOf(row.get(i)) == voter; i--) {
      highest = Math.max(highest, confidenceOf(row.get(i)));
    }
    if (row.size * BYTES == row.bytes.length) {
      row.bytes = Arrays.copyOf(row.bytes, (row.size + row.size / 4 + 1) * BYTES);
    }
    System.arraycopy(row.bytes, at * BYTES, row.bytes, (at + 1) * BYTES, (row.size++ - at) * BYTES);
    row.set(at, ((long) voter << TIME_BITS | stampMillis % (1 << TIME_BITS)) << 7 | confidence);
    row.raise(voter, Math.max(0, confidence - highest));
    return stance == Stance.ATTACK ? row.attackBound : row.clearBound;
  }

  public int bound(Prefix prefix, Stance stance) {
    Row row = shardOf(prefix).get(prefix);
    return row == null ? 0 : stance == Stance.ATTACK ? row.attackBound : row.clearBound;
  }

  public PrefixEvidence read(Prefix prefix, long nowMillis) {
    Row row = shardOf(prefix).get(prefix);
    verdicts.reset(nowMillis - memoryMillis);
    for (int i = 0; row != null && i < row.size; i++) {
      long verdict = row.get(i);
      int voter =
          PackedVerdict.voterOf(Stance.of(voterOf(verdict) < CLEARS), voterOf(verdict) % CLEARS);
      verdicts.add(voter, confidenceOf(verdict), nowMillis - ageOf(verdict, nowMillis));
    }
    verdicts.finish(0);
    return evidence;
  }

  public void tick(long nowMillis) {
    for (int n = 0; n < SWEPT_PER_TICK; n++) {
      var rows = shards.get(nextToSweep++ % SHARDS).values();
      rows.forEach(row -> expire(row, nowMillis));
      rows.removeIf(row -> row.size == 0);
    }
  }

  public int shardCount() {
    return SHARDS;
  }

  public void forEachReaching(int shard, int bound, Consumer<Prefix> visitor) {
    shards
        .get(shard)
        .forEach((prefix, row) -> {
          if (Math.max(row.attackBound, row.clearBound) >= bound) {
            visitor.accept(prefix);
          }
        });
  }

  /** The arrays, and about 90 bytes for each prefix's objects and place in a table. */
  public long bytes() {
    return shards.stream()
        .flatMap(shard -> shard.values().stream())
        .mapToLong(row -> 90 + row.bytes.length)
        .sum();
  }

  private void expire(Row row, long nowMillis) {
    int kept = 0;
    int lastVoter = -1;
    int highest = 0;
    row.attackBound = 0;
    row.clearBound = 0;
    for (int i = 0; i < row.size; i++) {
      long verdict = row.get(i);
      if (ageOf(verdict, nowMillis) <= memoryMillis) {
        row.set(kept++, verdict);
        int counted = voterOf(verdict) == lastVoter ? highest : 0;
        lastVoter = voterOf(verdict);
        highest = Math.max(counted, confidenceOf(verdict));
        row.raise(lastVoter, highest - counted);
      }
    }
    row.size = kept;
  }

  private SaltedMap<Prefix, Row> shardOf(Prefix prefix) {
    return shards.get((int) (prefix.hash(salt) >>> 40) % SHARDS);
  }

  private static int voterOf(long verdict) {
    return (int) (verdict >>> (TIME_BITS + 7));
  }

  private static int confidenceOf(long verdict) {
    return (int) verdict & 0x7f;
  }

  private static long ageOf(long verdict, long nowMillis) {
    return (nowMillis - (verdict >>> 7)) & ((1 << TIME_BITS) - 1);
  }
}
