package repmesh.core.evidence;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;

/**
 * Sorts each shard's tail and merges it into the run, less what has expired and the repeats. A
 * <b>round</b> does so for all the pages that came before it began, a shard at a time.
 */
final class Sealer {
  /** A record's share of its index too. */
  static final int RECORD_BYTES = PrefixTable.RECORD_BYTES + 16;

  private static final int LEAST_TO_COMPACT = 64;

  /** Readers pass over a tail, so a long one is sealed by itself. */
  private static final int LEAST_LONG_TAIL_INTS = 8_192;

  private static final int ROOMY_ONE_IN = 32;
  private static final int MOST_ROOMY_RECORDS = 3_500_000;

  private static final int MOST_SPARE_BLOCKS = 1_024;

  // Work is in ints that are copied.
  private static final int WORK_PER_SHARD = 64;
  private static final int WORK_PER_KEY = 32;
  private static final int WORK_PER_SORTED = 32;

  private final PrefixTable table;
  private final SortedVerdicts verdicts;
  private final PageTable pages;
  private final Retention retention;
  private final Alerts alerts;
  private final Repeats repeats;
  private final Salt salt;
  private final Deque<int[]> spareBlocks = new ArrayDeque<>();
  private final Run sorted = new Run();
  private final Run old = new Run();
  private final Run merged = new Run();

  // By group, which is one record's verdicts in the tail.
  private int[] groupRecords = {};
  private int[] groupSizes = {};
  private int[] groupsByKey = {};
  private long[] orders = {};
  private long[] lows = {};

  /** Open addressing, from a record to its group plus one. */
  private int[] slots = {};

  private @Nullable RunWriter writer;
  private PageTable.Dead dead = PageTable.Dead.NONE;
  private long roundUntilPage;
  private int nextShard = PrefixTable.SHARDS;
  private long roomyRecords = MOST_ROOMY_RECORDS;
  private long rounds;
  private long merges;
  private long runInts;
  private long tailInts;

  /** Those that were made since the round began, which it mostly does not free. */
  private long newRecords;

  /** Those from before, in the shards that it has yet to seal. */
  private long earlierRecords;

  @SuppressWarnings("UnusedVariable") // See BlockPool.touch.
  private int touched;

  Sealer(
      PrefixTable table,
      SortedVerdicts verdicts,
      PageTable pages,
      Retention retention,
      Alerts alerts,
      long lifeMillis,
      Salt salt) {
    this.table = table;
    this.verdicts = verdicts;
    this.pages = pages;
    this.retention = retention;
    this.alerts = alerts;
    this.salt = salt;
    repeats = new Repeats(pages, lifeMillis);
  }

  long takenBytes() {
    return (runInts + tailInts) * Integer.BYTES + pages.size() * Long.BYTES;
  }

  /** The most that a round can free, if nothing has expired. */
  long unsealedBytes() {
    return tailInts * Integer.BYTES + (newRecords + earlierRecords) * RECORD_BYTES;
  }

  boolean isInRound() {
    return nextShard < PrefixTable.SHARDS;
  }

  /** How many have ended. */
  long rounds() {
    return rounds;
  }

  void recordAdded() {
    newRecords += isRoomy() ? 0 : 1;
  }

  void limitTo(long bytes) {
    roomyRecords = Math.min(MOST_ROOMY_RECORDS, bytes / ROOMY_ONE_IN / RECORD_BYTES);
  }

  /** To make a record costs a search of the run, so all are kept while they take so little. */
  boolean isRoomy() {
    return table.records().taken() < roomyRecords;
  }

  /** The shard's tail has got one more verdict. Records may be dropped. */
  void filed(Shard shard) {
    tailInts += 2;
    if (shard.tailInts() >= LEAST_LONG_TAIL_INTS && shard.tailInts() >= shard.runInts() / 4) {
      var _ = seal(shard, false);
    }
  }

  /** Unless one is under way. */
  void beginRound() {
    if (!isInRound()) {
      dead = pages.findDead(retention);
      roundUntilPage = pages.next();
      nextShard = 0;
      if (writer != null) {
        writer.beginRound(dead);
      }
      earlierRecords = newRecords;
      newRecords = 0;
    }
  }

  /** Goes on with the round, if there is one, and returns how much work that was. */
  long advance(long mostWork) {
    long work = 0;
    while (isInRound() && work < mostWork) {
      earlierRecords -= earlierRecords / (PrefixTable.SHARDS - nextShard);
      work += seal(verdicts.shard(nextShard), true);
      if (writer != null && writer.hasFile()) {
        writer.sealed(nextShard, merged);
      }
      nextShard++;
      if (!isInRound()) {
        pages.forget(dead);
        dead = PageTable.Dead.NONE;
        rounds++;
      }
    }
    return work;
  }

  /** Gives an empty shard what was loaded. Files have repeats that were dropped only later. */
  void fill(int index, Run loaded) {
    old.clear(0, 0);
    merged.merge(
        old, loaded, PageTable.Dead.NONE, (_, start) -> compactLastKey(start, merged.size()));
    replace(verdicts.shard(index));
  }

  void writeTo(RunWriter next) {
    writer = next;
  }

  /** It leaves the new run in {@link #merged}. */
  private long seal(Shard shard, boolean isRound) {
    long untilPage = isRound ? roundUntilPage : pages.next();
    PageTable.Dead gone = isRound ? dead : PageTable.Dead.NONE;
    int ints = shard.tailInts();
    while (ints > 0 && !pages.cameBefore(shard.tail()[ints - 1], untilPage)) {
      ints -= 2;
    }
    if (ints == 0 && (gone.limit() == 0 || shard.runInts() == 0)) {
      shard.dropFromTail(0, isRound);
      shard.copyTo(merged);
      return 1L + shard.runInts();
    }
    sort(shard.tail(), ints);
    shard.dropFromTail(ints, isRound);
    tailInts -= ints;
    merge(shard, gone);
    for (int key = 0; key < sorted.keyCount(); key++) {
      dropIfNeedless(groupRecords[groupsByKey[key]]);
    }
    return WORK_PER_SHARD
        + old.size()
        + (long) old.keyCount() * WORK_PER_KEY
        + (long) ints / 2 * WORK_PER_SORTED;
  }

  /** Too few verdicts to be news under any weights need no alert, and so no record. */
  void dropIfNeedless(int record) {
    int count = verdicts.count(record);
    if (count <= (isRoomy() ? 0 : alerts.weights().mostWithoutNews())
        && verdicts.inTail(record) == 0
        && alerts.isIdle(record)
        && (count == 0 || alerts.asksForAny(record))) {
      table.remove(record);
    }
  }

  /** Fills {@link #sorted}. It overwrites each record in the tail with its group. */
  private void sort(int[] tail, int ints) {
    int groups = group(tail, ints);
    touched += table.records().touch(groupRecords, groups);
    orders = LongArrays.grow(orders, groups, 0);
    lows = LongArrays.grow(lows, groups, 0);
    groupsByKey = IntArrays.grow(groupsByKey, groups, 0);
    for (int group = 0; group < groups; group++) {
      int record = groupRecords[group];
      orders[group] = PrefixTable.orderOf(table.hashOf(record), table.tag(record));
      lows[group] = table.low(record);
      groupsByKey[group] = group;
    }
    IntArrays.quickSort(
        groupsByKey, 0, groups, (a, b) -> Run.compare(orders[a], lows[a], orders[b], lows[b]));
    sorted.clear(groups, ints / 2);
    for (int key = 0; key < groups; key++) {
      int group = groupsByKey[key];
      int start = sorted.size();
      sorted.resize(key, start + groupSizes[group]);
      sorted.endKey(orders[group], lows[group]);
      groupSizes[group] = start;
    }
    int[] packed = sorted.verdicts();
    for (int at = 0; at < ints; at += 2) {
      packed[groupSizes[tail[at]]++] = tail[at + 1];
    }
  }

  private int group(int[] tail, int ints) {
    int mask = HashCommon.nextPowerOfTwo(ints + 1) - 1;
    slots = IntArrays.grow(slots, mask + 1, 0);
    Arrays.fill(slots, 0, mask + 1, 0);
    groupRecords = IntArrays.grow(groupRecords, ints / 2, 0);
    groupSizes = IntArrays.grow(groupSizes, ints / 2, 0);
    int groups = 0;
    for (int at = 0; at < ints; at += 2) {
      int slot = HashCommon.mix(tail[at]) & mask;
      while (slots[slot] != 0 && groupRecords[slots[slot] - 1] != tail[at]) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        groupRecords[groups] = tail[at];
        groupSizes[groups] = 0;
        slots[slot] = ++groups;
      }
      tail[at] = slots[slot] - 1;
      groupSizes[tail[at]]++;
    }
    return groups;
  }

  private void merge(Shard shard, PageTable.Dead gone) {
    shard.copyTo(old);
    merged.merge(
        old,
        sorted,
        gone,
        (key, start) -> {
          int added = sorted.end(key) - sorted.start(key);
          compactLastKey(start, added);
          verdicts.sealed(groupRecords[groupsByKey[key]], added, merged.size() - start);
        });
    replace(shard);
  }

  private void compactLastKey(int start, int added) {
    if (isWorthCompacting(merged.size() - start, added)) {
      merged.resize(merged.keyCount(), repeats.drop(merged.verdicts(), start, merged.size()));
    }
  }

  private void replace(Shard shard) {
    runInts -= shard.runInts();
    shard.replaceWith(merged, spareBlocks);
    runInts += shard.runInts();
    while (spareBlocks.size() > MOST_SPARE_BLOCKS) {
      spareBlocks.removeLast();
    }
  }

  /**
   * Only a reporter's third verdict can make one a repeat, so a shorter list would lose few. The
   * odds are such that each new verdict pays for reading two.
   */
  private boolean isWorthCompacting(int count, int added) {
    return count >= Math.max(LEAST_TO_COMPACT, 2 * alerts.weights().seatCount())
        && Math.floorMod(salt.mix(++merges), count) < 2L * added;
  }
}
