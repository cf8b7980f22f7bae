package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;
import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;

/** Every verdict, in the {@link Shard} of its key. A key that has any in a tail has a record. */
final class SortedVerdicts {
  // In a record.
  private static final int NEWEST_MILLIS = PrefixTable.END;
  private static final int COUNT = NEWEST_MILLIS + 6;
  private static final int IN_TAIL = COUNT + 4;
  private static final int LAST_IN_TAIL = IN_TAIL + 4;
  static final int END = LAST_IN_TAIL + 4;

  private static final int READ_AT_ONCE = 64;

  private final PrefixTable table;
  private final BlockPool records;
  private final PageTable pages;
  private final Retention retention;
  private final Tails tails = new Tails();
  private final BlockPool blocks = new BlockPool(Shard.BLOCK_BYTES);
  private final Shard[] shards = new Shard[PrefixTable.SHARDS];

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
      shard = shardOf(hash);
      leftInTail = record == NONE ? 0 : inTail(record);
      entry = record == NONE ? NONE : records.getInt(record, LAST_IN_TAIL);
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
      // This loop does little else than load, so that its misses overlap.
      for (int i = 0; i < count; i++) {
        stamps[before + i] = pages.rowOf(batch[i]);
      }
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
      for (int i = 0; i < count; i++) {
        batch[i] = tails.verdict(entry);
        entry = tails.link(entry);
      }
      leftInTail -= count;
      return count;
    }

    private int takeFromRun() {
      int count = Math.min(runAt - runFirst, READ_AT_ONCE);
      for (int i = 0; i < count; i++) {
        batch[i] = shard.get(--runAt);
      }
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

  int inTail(int record) {
    return records.getInt(record, IN_TAIL);
  }

  long newestMillis(int record) {
    return records.get48(record, NEWEST_MILLIS);
  }

  /** Whether the run has the key. */
  boolean holds(long hash, long low, int tag) {
    return shardOf(hash).find(PrefixTable.orderOf(hash, tag), low) >= 0;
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
      records.put48(record, NEWEST_MILLIS, newestMillis);
    }
  }

  /** Brings {@link #count} down to what is held. */
  void recount(int record) {
    long hash = table.hashOf(record);
    Shard shard = shardOf(hash);
    int key = shard.find(PrefixTable.orderOf(hash, table.tag(record)), table.low(record));
    sealed(record, 0, key < 0 ? 0 : shard.start(key + 1) - shard.start(key));
  }

  /** So many of its verdicts have left the tail, and the run now has so many. */
  void sealed(int record, int moved, int inRun) {
    int left = inTail(record) - moved;
    records.putInt(record, IN_TAIL, left);
    records.putInt(record, COUNT, left + inRun);
  }

  void add(int shard, int record, int verdict, long stampMillis) {
    byte[] slab = records.slab(record);
    int at = records.offset(record);
    int inTail = BlockPool.getInt(slab, at + IN_TAIL);
    int link = inTail > 0 ? BlockPool.getInt(slab, at + LAST_IN_TAIL) : Tails.linkTo(record);
    BlockPool.putInt(slab, at + LAST_IN_TAIL, tails.add(shard, link, verdict));
    BlockPool.putInt(slab, at + COUNT, BlockPool.getInt(slab, at + COUNT) + 1);
    BlockPool.putInt(slab, at + IN_TAIL, inTail + 1);
    BlockPool.put48(
        slab, at + NEWEST_MILLIS, Math.max(stampMillis, BlockPool.get48(slab, at + NEWEST_MILLIS)));
  }
}
