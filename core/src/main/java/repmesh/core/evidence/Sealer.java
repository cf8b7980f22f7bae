package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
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

  /** A busy prefix has many repeats, so a long tail is sealed by itself. */
  private static final int LONG_TAIL = 8_192;

  private static final int ROOMY_ONE_IN = 32;
  private static final int MOST_ROOMY_RECORDS = 3_500_000;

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
  private final Tails tails;
  private final Run sorted = new Run();
  private final Run old = new Run();
  private final Run merged = new Run();

  // By group, which is one record's verdicts in the tail.
  private int[] groupRecords = {};
  private int[] groupSizes = {};
  private int[] groupsByKey = {};
  private long[] orders = {};
  private long[] lows = {};

  /** The tail: each entry's link, or later its group, and its verdict. */
  private int[] taken = {};

  private long[] sortKeys = {};

  private @Nullable RunWriter writer;
  private PageTable.Dead dead = PageTable.Dead.NONE;
  private long roundUntilPage;
  private int nextShard = PrefixTable.SHARDS;
  private long roomyRecords = MOST_ROOMY_RECORDS;
  private long rounds;
  private long merges;
  private long runInts;
  private boolean hasLooseKeys;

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
    this.tails = verdicts.tails();
    this.pages = pages;
    this.retention = retention;
    this.alerts = alerts;
    this.salt = salt;
    repeats = new Repeats(pages, lifeMillis);
  }

  long takenBytes() {
    return runInts * Integer.BYTES + tails.total() * Tails.ENTRY_BYTES + pages.size() * Long.BYTES;
  }

  /** The most that a round can free, if nothing has expired. */
  long unsealedBytes() {
    return tails.total() * Tails.ENTRY_BYTES + (newRecords + earlierRecords) * RECORD_BYTES;
  }

  boolean isInRound() {
    return nextShard < PrefixTable.SHARDS;
  }

  /** How many have ended. */
  long rounds() {
    return rounds;
  }

  /** Whether a run may have a key that has no record. */
  boolean hasLooseKeys() {
    return hasLooseKeys;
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

  /** Records may be dropped. */
  void sealIfLong(int shard) {
    if (tails.size(shard) >= Math.max(LONG_TAIL, verdicts.shard(shard).runInts() / 8)) {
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
      work += seal(nextShard, true);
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

  /**
   * Gives an empty shard what was loaded. Files have repeats that were dropped only later, and a
   * start has time only for the busiest keys.
   */
  void fill(int index, Run loaded) {
    hasLooseKeys |= loaded.size() > 0;
    int least = Math.max(LEAST_TO_COMPACT, 32 * alerts.weights().seatCount());
    old.clear(0, 0);
    merged.merge(
        old,
        loaded,
        PageTable.Dead.NONE,
        (_, start) -> {
          if (merged.size() - start >= least) {
            compactLastKey(start);
          }
        });
    replace(verdicts.shard(index));
  }

  void writeTo(RunWriter next) {
    writer = next;
  }

  /** It leaves the new run in {@link #merged}. */
  private long seal(int index, boolean isRound) {
    Shard shard = verdicts.shard(index);
    long untilPage = isRound ? roundUntilPage : pages.next();
    PageTable.Dead gone = isRound ? dead : PageTable.Dead.NONE;
    sortTail(index, untilPage);
    if (sorted.size() == 0 && (gone.limit() == 0 || shard.runInts() == 0)) {
      shard.copyTo(merged);
      return 1L + shard.runInts();
    }
    merge(shard, gone);
    for (int key = 0; key < sorted.keyCount(); key++) {
      dropIfNeedless(groupRecords[groupsByKey[key]]);
    }
    return WORK_PER_SHARD
        + old.size()
        + (long) old.keyCount() * WORK_PER_KEY
        + (long) sorted.size() * WORK_PER_SORTED;
  }

  /** Too few verdicts to be news under any weights need no alert, and so no record. */
  void dropIfNeedless(int record) {
    int count = verdicts.count(record);
    if (count <= (isRoomy() ? 0 : alerts.weights().mostWithoutNews())
        && verdicts.inTail(record) == 0
        && alerts.isIdle(record)
        && (count == 0 || alerts.asksForAny(record))) {
      table.remove(record);
      hasLooseKeys |= count > 0;
    }
  }

  /** Moves the verdicts of the pages before that one to {@link #sorted}. */
  private void sortTail(int shard, long untilPage) {
    int size = tails.size(shard);
    taken = IntArrays.grow(taken, 2 * size, 0);
    groupRecords = IntArrays.grow(groupRecords, size, 0);
    groupSizes = IntArrays.grow(groupSizes, size, 0);
    tails.copyTo(shard, taken);
    int groups = 0;
    int count = 0;
    for (; count < size && pages.cameBefore(taken[2 * count + 1], untilPage); count++) {
      int link = taken[2 * count];
      int group = link < 0 ? groups++ : taken[2 * tails.placeOf(shard, link)];
      if (link < 0) {
        groupRecords[group] = ~link;
        groupSizes[group] = 0;
      }
      groupSizes[group]++;
      taken[2 * count] = group;
    }
    for (int place = count; place < size; place++) {
      int link = taken[2 * place];
      if (link >= 0 && tails.placeOf(shard, link) < count) {
        tails.cutLink(shard, place, groupRecords[taken[2 * tails.placeOf(shard, link)]]);
      }
    }
    tails.dropFirst(shard, count);
    sortGroups(groups);
    sorted.clear(groups, count);
    for (int key = 0; key < groups; key++) {
      int group = groupsByKey[key];
      int start = sorted.size();
      sorted.resize(key, start + groupSizes[group]);
      sorted.endKey(orders[group], lows[group]);
      groupSizes[group] = start;
    }
    int[] packed = sorted.verdicts();
    for (int i = 0; i < count; i++) {
      packed[groupSizes[taken[2 * i]]++] = taken[2 * i + 1];
    }
  }

  /** By the upper half of each key, which is a salted hash, and then by insertion. */
  private void sortGroups(int groups) {
    touched += table.records().touch(groupRecords, groups);
    orders = LongArrays.grow(orders, groups, 0);
    lows = LongArrays.grow(lows, groups, 0);
    sortKeys = LongArrays.grow(sortKeys, groups, 0);
    groupsByKey = IntArrays.grow(groupsByKey, groups, 0);
    for (int group = 0; group < groups; group++) {
      int record = groupRecords[group];
      orders[group] = PrefixTable.orderOf(table.hashOf(record), table.tag(record));
      lows[group] = table.low(record);
      sortKeys[group] = Run.join((int) (orders[group] >> Integer.SIZE), group);
    }
    Arrays.sort(sortKeys, 0, groups);
    for (int key = 0; key < groups; key++) {
      int group = (int) sortKeys[key];
      int at = key;
      for (; at > 0 && isBefore(group, groupsByKey[at - 1]); at--) {
        groupsByKey[at] = groupsByKey[at - 1];
      }
      groupsByKey[at] = group;
    }
  }

  private boolean isBefore(int group, int other) {
    return Run.compare(orders[group], lows[group], orders[other], lows[other]) < 0;
  }

  private void merge(Shard shard, PageTable.Dead gone) {
    shard.copyTo(old);
    merged.merge(
        old,
        sorted,
        gone,
        (key, start) -> {
          int added = sorted.end(key) - sorted.start(key);
          if (isWorthCompacting(merged.size() - start, added)) {
            compactLastKey(start);
          }
          int record = groupRecords[groupsByKey[key]];
          verdicts.sealed(record, added, merged.verdicts(), start, merged.size() - start);
        });
    replace(shard);
  }

  private void compactLastKey(int start) {
    merged.resize(merged.keyCount(), repeats.drop(merged.verdicts(), start, merged.size()));
  }

  private void replace(Shard shard) {
    runInts -= shard.runInts();
    shard.replaceWith(merged);
    runInts += shard.runInts();
  }

  /**
   * Only a reporter's third verdict can make one a repeat, so a shorter list would lose few. The
   * odds are such that each new verdict pays for reading two.
   */
  private boolean isWorthCompacting(int count, int added) {
    return count >= Math.max(LEAST_TO_COMPACT, 4 * alerts.weights().seatCount())
        && Math.floorMod(salt.mix(++merges), count) < 2L * added;
  }
}
