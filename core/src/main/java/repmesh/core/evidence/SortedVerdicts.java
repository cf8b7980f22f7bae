package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;
import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import repmesh.core.log.entry.Entry;

/** Every verdict, in the {@link Shard} of its key. A key that has any in a tail has a record. */
final class SortedVerdicts {
  // In a record.
  private static final int NEWEST_MILLIS = PrefixTable.END;
  private static final int COUNT = NEWEST_MILLIS + 2;
  private static final int IN_TAIL = COUNT + 1;
  private static final int LAST_IN_TAIL = IN_TAIL + 1;
  static final int CONFIDENCE = LAST_IN_TAIL + 1;
  static final int END = CONFIDENCE + 1;

  /** More than all seats together can give. */
  private static final int ANY_CONFIDENCE = 1 << 30;

  /** Longer lists are not added up. */
  private static final int MOST_SUMMED = 4_096;

  private static final int READ_AT_ONCE = 64;

  private final PrefixTable table;
  private final BlockPool records;
  private final PageTable pages;
  private final Retention retention;
  private final Tails tails = new Tails();
  private final BlockPool blocks = new BlockPool(Shard.BLOCK_BYTES);
  private final Shard[] shards = new Shard[PrefixTable.SHARDS];
  private int[] summed = {};

  SortedVerdicts(PrefixTable table, PageTable pages, Retention retention) {
    this.table = table;
    this.records = table.records();
    this.pages = pages;
    this.retention = retention;
    Arrays.setAll(shards, _ -> new Shard(blocks));
  }

  /** Reads a key's verdicts, the last to arrive first. Nothing may be sealed meanwhile. */
  final class Reader {
    private final VerdictBuffer buffer = new VerdictBuffer();
    private final int[] batch = new int[READ_AT_ONCE];
    private Shard shard = shards[0];
    private int shardIndex;
    private int leftInTail;
    private int entry;
    private int runFirst;
    private int runAt;
    private long verdictsRead;

    /** Gives the buffer, empty, that will be filled. The record may be NONE. */
    VerdictBuffer open(int next) {
      if (next == NONE) {
        leftInTail = 0;
        runAt = runFirst;
        buffer.clear();
        return buffer;
      }
      return open(next, table.hashOf(next), table.low(next), table.tag(next));
    }

    /** The same for a key that may have verdicts without a record. */
    VerdictBuffer open(int record, long hash, long low, int tag) {
      shardIndex = PrefixTable.shardOf(hash);
      shard = shards[shardIndex];
      leftInTail = record == NONE ? 0 : inTail(record);
      entry = record == NONE ? 0 : records.getInt(record, LAST_IN_TAIL);
      int key = shard.find(PrefixTable.orderOf(hash, tag), low);
      runFirst = key < 0 ? 0 : shard.start(key);
      runAt = key < 0 ? 0 : shard.start(key + 1);
      buffer.clear();
      return buffer;
    }

    /** Adds a few more verdicts from that time on. False if there are none left to add. */
    boolean readMore(long fromMillis) {
      long leastMillis = Math.max(fromMillis, retention.horizonMillis());
      int count = leftInTail > 0 ? takeFromTail() : takeFromRun();
      if (count == 0 || pages.ceilingMillisOf(batch[0]) < leastMillis) {
        leftInTail = 0;
        runAt = runFirst;
        return false;
      }
      buffer.makeRoomFor(count);
      long[] stamps = buffer.stamps();
      int[] votes = buffer.votes();
      int before = buffer.size();
      pages.rowsOf(batch, 0, count, stamps, before);
      long sureMillis = Math.max(leastMillis, retention.highestFloorMillis());
      int size = before;
      for (int i = 0; i < count; i++) {
        long row = stamps[before + i];
        long stampMillis = PageTable.stampMillisIn(row);
        if (stampMillis >= sureMillis || (stampMillis >= leastMillis && retention.counts(row))) {
          stamps[size] = stampMillis;
          votes[size++] =
              VerdictBuffer.vote(PageTable.reporterIn(row), VerdictBuffer.confidenceOf(batch[i]));
        }
      }
      buffer.resize(size);
      verdictsRead += count;
      return true;
    }

    void readRest(long fromMillis) {
      for (boolean hasMore = true; hasMore; ) {
        hasMore = readMore(fromMillis);
      }
    }

    long verdictsRead() {
      return verdictsRead;
    }

    private int takeFromTail() {
      int count = Math.min(leftInTail, READ_AT_ONCE);
      entry = tails.follow(shardIndex, entry, batch, count);
      leftInTail -= count;
      return count;
    }

    private int takeFromRun() {
      int count = Math.min(runAt - runFirst, READ_AT_ONCE);
      runAt -= count;
      shard.get(runAt, batch, count);
      IntArrays.reverse(batch, 0, count);
      return count;
    }
  }

  Tails tails() {
    return tails;
  }

  /** Gives back the memory that a flood has left empty. */
  void shrink() {
    records.shrink();
    blocks.shrink();
    tails.shrink();
  }

  Shard shard(int index) {
    return shards[index];
  }

  private Shard shardOf(long hash) {
    return shards[PrefixTable.shardOf(hash)];
  }

  /** No fewer than those that count. */
  int count(int record) {
    return records.getInt(record, COUNT);
  }

  /** No less than the sum of their confidences. It bounds a tally without reading any page. */
  int confidence(int record) {
    return records.getInt(record, CONFIDENCE);
  }

  int inTail(int record) {
    return records.getInt(record, IN_TAIL);
  }

  long newestMillis(int record) {
    return records.getLong(record, NEWEST_MILLIS);
  }

  /** Whether the run has the key. */
  boolean holds(long hash, long low, int tag) {
    return shardOf(hash).find(PrefixTable.orderOf(hash, tag), low) >= 0;
  }

  /** No verdict of the key is older. The record may be NONE. */
  long floorMillis(int record, long hash, long low, int tag) {
    Shard shard = shardOf(hash);
    int key = shard.find(PrefixTable.orderOf(hash, tag), low);
    if (key >= 0) {
      return pages.floorMillisOf(shard.get(shard.start(key)));
    }
    return record == NONE || inTail(record) == 0
        ? Long.MAX_VALUE
        : pages.floorMillisOf(tails.first(PrefixTable.shardOf(hash)));
  }

  /** Tells a new record what the run has of its key. */
  void adopt(int record, long hash, long low, int tag) {
    Shard shard = shardOf(hash);
    int key = shard.find(PrefixTable.orderOf(hash, tag), low);
    if (key >= 0) {
      int first = shard.start(key);
      int end = shard.start(key + 1);
      long newestMillis = NEVER;
      for (int at = end - 1;
          at >= first && pages.ceilingMillisOf(shard.get(at)) > newestMillis;
          at--) {
        newestMillis = Math.max(newestMillis, PageTable.stampMillisIn(pages.rowOf(shard.get(at))));
      }
      records.putInt(record, COUNT, end - first);
      records.putLong(record, NEWEST_MILLIS, newestMillis);
      int count = end - first;
      if (count <= MOST_SUMMED) {
        summed = IntArrays.grow(summed, count, 0);
        shard.get(first, summed, count);
      }
      records.putInt(record, CONFIDENCE, confidenceOf(summed, 0, count));
    }
  }

  /** Brings {@link #count} down to what is held. */
  void recount(int record) {
    long hash = table.hashOf(record);
    Shard shard = shardOf(hash);
    int key = shard.find(PrefixTable.orderOf(hash, table.tag(record)), table.low(record));
    int count = key < 0 ? 0 : shard.start(key + 1) - shard.start(key);
    lower(record, count, (long) count * Entry.CERTAIN);
  }

  /** So many of its verdicts have left the tail, and the run now has those. */
  void sealed(int record, int moved, int[] run, int start, int count) {
    int left = inTail(record) - moved;
    records.putInt(record, IN_TAIL, left);
    lower(record, left + count, (long) left * Entry.CERTAIN + confidenceOf(run, start, count));
  }

  // These two take a record by its slab and offset too, which filing finds once.

  static boolean hasNoneSince(long millis, int[] slab, int at) {
    return slab[at + COUNT] == 0 || BlockPool.getLong(slab, at + NEWEST_MILLIS) < millis;
  }

  /** Returns its entry in the shard's tail. */
  int add(int shard, int record, int[] slab, int at, int verdict, long stampMillis) {
    slab[at + COUNT]++;
    int link = slab[at + IN_TAIL]++ > 0 ? slab[at + LAST_IN_TAIL] : ~record;
    slab[at + CONFIDENCE] =
        Math.min(ANY_CONFIDENCE, slab[at + CONFIDENCE] + VerdictBuffer.confidenceOf(verdict));
    long newestMillis = BlockPool.getLong(slab, at + NEWEST_MILLIS);
    BlockPool.putLong(slab, at + NEWEST_MILLIS, Math.max(stampMillis, newestMillis));
    slab[at + LAST_IN_TAIL] = tails.add(shard, link, verdict);
    return slab[at + LAST_IN_TAIL];
  }

  private void lower(int record, int count, long confidence) {
    records.putInt(record, COUNT, count);
    records.putInt(record, CONFIDENCE, (int) Math.min(confidence(record), confidence));
  }

  private static int confidenceOf(int[] verdicts, int start, int count) {
    if (count > MOST_SUMMED) {
      return ANY_CONFIDENCE;
    }
    int sum = 0;
    for (int at = start; at < start + count; at++) {
      sum += VerdictBuffer.confidenceOf(verdicts[at]);
    }
    return sum;
  }
}
