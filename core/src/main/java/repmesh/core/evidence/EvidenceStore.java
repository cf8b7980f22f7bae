package repmesh.core.evidence;

import static repmesh.core.evidence.Shard.NO_ROW;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.trust.Weights;

/**
 * Who said what of each prefix within the rules' memory, and which prefixes are watched.
 *
 * <p>Prefixes are spread over {@link Shard}s by linear hashing, so the store starts with one and
 * grows by splitting one at a time. Each is rewritten in its turn, or sooner if it fills up. That
 * one step expires verdicts, drops repeats, makes bounds exact, ends watches and frees memory.
 */
public final class EvidenceStore {
  /** The mean size at which one is split. Rewriting that much takes under a millisecond. */
  private static final int SHARD_BYTES = 96 << 10;

  /** More sweeps would hold less that has expired, and end watches sooner, for more CPU. */
  private static final int SWEEPS_PER_LIFE = 12;

  /** A small store can afford to sweep more often. */
  private static final long LONGEST_SWEEP_STEP_MILLIS = 1_000;

  /** A store that a flood has swollen is swept more slowly, rather than at any cost. */
  private static final int MOST_SWEPT_PER_TICK = 4;

  /** The most verdicts that checks of a watch may read for each certain verdict that is added. */
  private static final int CHECKED_PER_ADD = 64;

  /**
   * A repeat counts as so many more of those, since every read weighs it against its neighbours.
   */
  private static final int REPEAT_COST = 7;

  /** More would push the first out of the processor's cache again. */
  private static final int MOST_PREFETCHED = 256;

  private final Rules rules;
  private final long memoryMillis;
  private final Scales scales;
  private final WatchListener listener;
  private final PagePool pool = new PagePool();
  private final List<Shard> shards = new ArrayList<>();
  private final VerdictList verdicts;
  private final PrefixEvidence evidence;
  private final PrefixKey key;
  private final RadixSort sorter = new RadixSort();
  private final LongArrayList rowsByBucket = new LongArrayList();
  private final long[] hashes = new long[MOST_PREFETCHED];
  private final long[] touched = new long[MOST_PREFETCHED];
  private final List<Prefix> flipped = new ArrayList<>();
  private int nextToSweep;
  private long sweptUntilMillis;

  /** The listener may call {@link #isWatched}, and nothing else here. */
  public EvidenceStore(Rules rules, Scales scales, Salt salt, WatchListener listener) {
    this(rules, rules.memoryMillis(), scales, salt, listener);
  }

  /** With another memory than that of the rules. Its watches then mean nothing. */
  public EvidenceStore(
      Rules rules, long memoryMillis, Scales scales, Salt salt, WatchListener listener) {
    this.rules = rules;
    this.memoryMillis = memoryMillis;
    this.scales = scales;
    this.listener = listener;
    verdicts = new VerdictList(rules.lifeMillis());
    evidence = new PrefixEvidence(rules, scales, verdicts, sorter);
    key = new PrefixKey(salt);
    shards.add(new Shard(pool, 0, 0, 0, 0));
    shards.getFirst().finish(0);
  }

  /**
   * A hint that these items are about to be added. Waiting for memory is most of what that costs,
   * and loads that do not depend on each other overlap.
   */
  public void prefetch(List<News.Item> items) {
    int count = shards.size() > 1 ? Math.min(items.size(), MOST_PREFETCHED) : 0;
    for (int i = 0; i < count; i++) {
      hashes[i] = key.set(items.get(i).prefix()).hash();
    }
    for (int i = 0; i < count; i++) {
      touched[i] = shardOf(hashes[i]).touchBucket(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      touched[i] = shardOf(hashes[i]).touchRows(touched[i]);
    }
  }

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
    if (!PackedVerdict.isInRange(stampMillis - (nowMillis - memoryMillis))) {
      return bound(prefix, stance);
    }
    long hash = key.set(prefix).hash();
    if (!shardOf(hash).hasRoomFor(stampMillis)) {
      makeRoom(hash, stampMillis, nowMillis);
      key.set(prefix);
    }
    Shard shard = shardOf(hash);

    int voter = PackedVerdict.voterOf(stance, reporter);
    int bound = PackedVerdict.bound(PackedVerdict.of(voter, 0, confidence));
    int found = shard.find(key, hash);
    if (found == NO_ROW) {
      shard.appendSingle(key, hash, voter, confidence, stampMillis);
      return bound;
    }
    int row = shard.open(found, key, hash, shortfallOf(0));
    shard.append(row, voter, confidence, stampMillis);
    long summary = RowSummary.raise(shard.summary(row), stance, bound);
    int weight = stance == Stance.ATTACK ? scales.current().of(reporter) : 0;
    if (weight == 0 || RowSummary.isWatched(summary)) {
      shard.setSummary(row, summary);
      return RowSummary.bound(summary, stance);
    }
    int shortfall = RowSummary.watch(summary) - Math.ceilDiv(weight * confidence, Weights.FULL);
    shard.setSummary(row, RowSummary.withWatch(summary, Math.max(0, shortfall)));
    if (shortfall <= 0) {
      checkWatch(prefix, nowMillis);
    }
    return RowSummary.bound(shard.summary(row), stance);
  }

  /**
   * In hundredths of a seat: no tally of the held verdicts is higher, whatever the weights. Repeats
   * raise it, until the prefix is next read or swept.
   */
  public int bound(Prefix prefix, Stance stance) {
    return RowSummary.bound(summaryOf(prefix), stance);
  }

  /** For one who knows that repeats have raised the {@link #bound} beyond this. */
  public void limitBound(Prefix prefix, Stance stance, int most) {
    long hash = key.set(prefix).hash();
    Shard shard = shardOf(hash);
    int row = shard.find(key, hash);
    if (row != NO_ROW) {
      shard.setSummary(row, RowSummary.limit(shard.summary(row), stance, most));
    }
  }

  /** The result is good until the next call other than {@link #bound} or {@link #isWatched}. */
  public PrefixEvidence read(Prefix prefix, long nowMillis) {
    long hash = key.set(prefix).hash();
    Shard shard = shardOf(hash);
    int row = shard.find(key, hash);
    verdicts.reset(nowMillis - memoryMillis);
    if (row != NO_ROW) {
      shard.read(row, verdicts);
      shard.setSummary(row, RowSummary.of(verdicts, RowSummary.watch(shard.summary(row))));
    }
    return evidence;
  }

  /** It only grows. A scan that goes on up to the count as it is then misses no prefix. */
  public int shardCount() {
    return shards.size();
  }

  /**
   * Visits one shard's prefixes that have at least this bound, which is positive, for either
   * stance. The visitor must not call the store.
   */
  public void forEachReaching(int shard, int bound, Consumer<Prefix> visitor) {
    LongPredicate reaches =
        summary ->
            RowSummary.bound(summary, Stance.ATTACK) >= bound
                || RowSummary.bound(summary, Stance.CLEAR) >= bound;
    forEach(shards.get(shard), reaches, visitor);
  }

  public boolean isWatched(Prefix prefix) {
    return RowSummary.isWatched(summaryOf(prefix));
  }

  /** Makes the prefix's watch exact. */
  public void checkWatch(Prefix prefix, long nowMillis) {
    long hash = key.set(prefix).hash();
    Shard shard = shardOf(hash);
    int row = shard.find(key, hash);
    if (row == NO_ROW) {
      return;
    }
    boolean wasWatched = RowSummary.isWatched(shard.summary(row));
    verdicts.reset(nowMillis - memoryMillis);
    shard.read(row, verdicts);
    long summary = RowSummary.of(verdicts, judgeWatch());
    shard.setSummary(row, summary);
    if (RowSummary.isWatched(summary) != wasWatched) {
      listener.flipped(prefix, !wasWatched);
    }
  }

  /** The visitor must not call the store. */
  public void forEachWatched(Consumer<Prefix> visitor) {
    shards.forEach(shard -> forEach(shard, RowSummary::isWatched, visitor));
  }

  /** Forgets old verdicts and ends watches, a bounded slice at a time. */
  public void tick(long nowMillis) {
    long sweepMillis = rules.lifeMillis() / SWEEPS_PER_LIFE;
    long stepMillis = Math.clamp(sweepMillis / shards.size(), 1, LONGEST_SWEEP_STEP_MILLIS);
    long mostMillis = Math.min(shards.size(), MOST_SWEPT_PER_TICK) * stepMillis;
    sweptUntilMillis = Math.clamp(sweptUntilMillis, nowMillis - mostMillis, nowMillis);
    for (; sweptUntilMillis + stepMillis <= nowMillis; sweptUntilMillis += stepMillis) {
      splitIfLarge(nowMillis);
      nextToSweep = (nextToSweep + 1) % shards.size();
      rewrite(nextToSweep, _ -> {}, nowMillis, nowMillis);
    }
  }

  /** Forgets the reporter's verdicts after that time. It rewrites the whole store. */
  public void forgetBetween(int reporter, long afterMillis, long untilMillis, long nowMillis) {
    for (int index = 0; index < shards.size(); index++) {
      rewrite(
          index,
          list -> list.forgetBetween(reporter, afterMillis, untilMillis),
          nowMillis,
          nowMillis);
    }
  }

  /** What the verdicts and their tables take. */
  public long bytes() {
    return pool.usedBytes();
  }

  private void makeRoom(long hash, long stampMillis, long nowMillis) {
    splitIfLarge(nowMillis);
    if (!shardOf(hash).hasRoomFor(stampMillis)) {
      rewrite(indexOf(hash), _ -> {}, stampMillis, nowMillis);
    }
  }

  private void splitIfLarge(long nowMillis) {
    if (pool.usedBytes() <= (long) SHARD_BYTES * shards.size()) {
      return;
    }
    int added = shards.size();
    int index = added - Integer.highestOneBit(added);
    Shard old = shards.get(index);
    shards.add(old);
    shards.set(added, copy(old, added, 2, _ -> {}, nowMillis, nowMillis));
    shards.set(index, copy(old, index, 2, _ -> {}, nowMillis, nowMillis));
    old.release();
    announceFlips();
  }

  private void rewrite(int index, Consumer<VerdictList> edit, long stampMillis, long nowMillis) {
    Shard old = shards.get(index);
    shards.set(index, copy(old, index, 1, edit, stampMillis, nowMillis));
    old.release();
    announceFlips();
  }

  /**
   * Packs the rows that belong at that index, which are one of so many parts of the old shard. The
   * result has room for the stamp.
   */
  private Shard copy(
      Shard old,
      int index,
      int parts,
      Consumer<VerdictList> edit,
      long stampMillis,
      long nowMillis) {
    long horizonMillis = nowMillis - memoryMillis;
    long newestMillis = Math.max(old.newestMillis(), horizonMillis);
    long lastMillis =
        Math.max(Math.max(newestMillis, stampMillis), nowMillis + memoryMillis / SWEEPS_PER_LIFE);
    var next =
        new Shard(pool, old.rowCount() / parts, old.bits() / parts, horizonMillis, lastMillis);
    rowsByBucket.clear();
    old.forEachRow(row -> {
      long hash = old.readKey(row, key).hash();
      if (indexOf(hash) == index) {
        rowsByBucket.add((long) next.bucketOf(hash) << Integer.SIZE | row);
      }
    });
    sorter.sort(rowsByBucket, Integer.SIZE);
    for (int i = 0; i < rowsByBucket.size(); i++) {
      int row = (int) rowsByBucket.getLong(i);
      verdicts.reset(horizonMillis);
      old.read(row, verdicts);
      edit.accept(verdicts);
      old.readKey(row, key);
      int watch = judgeWatch();
      if ((watch == RowSummary.WATCHED) != RowSummary.isWatched(old.summary(row))) {
        flipped.add(key.toPrefix());
      }
      if (verdicts.size() > 0) {
        next.pack((int) (rowsByBucket.getLong(i) >>> Integer.SIZE), key, verdicts, watch);
      }
    }
    next.finish(newestMillis);
    return next;
  }

  /** The listener may look at the store, so it waits until that is whole again. */
  private void announceFlips() {
    flipped.forEach(prefix -> listener.flipped(prefix, isWatched(prefix)));
    flipped.clear();
  }

  /**
   * The {@link RowSummary#watch} of the verdicts just read. One that fails with many verdicts waits
   * for a few more than it lacks, or for the sweep, so that repeats cannot have it read each time.
   */
  private int judgeWatch() {
    if (evidence.deservesWatch()) {
      return RowSummary.WATCHED;
    }
    int shortfall = shortfallOf(evidence.live(Stance.ATTACK));
    int pause =
        (verdicts.size() + REPEAT_COST * verdicts.repeats()) / CHECKED_PER_ADD * Entry.CERTAIN;
    return Math.min(Math.max(shortfall, pause), RowSummary.MAX_SHORTFALL);
  }

  private int shortfallOf(long tally) {
    long missing = scales.seats().onePoint() - tally;
    return Math.clamp(missing / Weights.FULL, 0, RowSummary.MAX_SHORTFALL);
  }

  private long summaryOf(Prefix prefix) {
    long hash = key.set(prefix).hash();
    Shard shard = shardOf(hash);
    int row = shard.find(key, hash);
    return row == NO_ROW ? 0 : shard.summary(row);
  }

  private void forEach(Shard shard, LongPredicate isWanted, Consumer<Prefix> visitor) {
    shard.forEachRow(row -> {
      if (isWanted.test(shard.summary(row))) {
        visitor.accept(shard.readKey(row, key).toPrefix());
      }
    });
  }

  private Shard shardOf(long hash) {
    return shards.get(indexOf(hash));
  }

  private int indexOf(long hash) {
    int half = Integer.highestOneBit(shards.size());
    int index = (int) hash & (2 * half - 1);
    return index < shards.size() ? index : index - half;
  }
}
