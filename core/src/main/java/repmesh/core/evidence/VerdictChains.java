package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;
import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The verdicts of each record, in the order of their arrival, in a chain of chunks. A verdict is
 * six bytes: its vote, and its stamp less the chunk's base. Repeats are appended like any other,
 * and dropped whenever a chain has doubled.
 */
final class VerdictChains {
  // In a record.
  private static final int NEWEST_MILLIS = PrefixTable.END;
  private static final int FIRST_CHUNK = NEWEST_MILLIS + 6;
  private static final int LAST_CHUNK = FIRST_CHUNK + 4;
  private static final int LAST_BASE = LAST_CHUNK + 4;
  private static final int COUNT = LAST_BASE + 4;
  private static final int LAST_FILL = COUNT + 4;
  private static final int DOUBLINGS = LAST_FILL + 1;
  static final int END = DOUBLINGS + 1;

  // In a chunk.
  private static final int PREVIOUS = 0;
  private static final int NEXT = 4;
  private static final int BASE = 8;

  /** In all but the last chunk: a time that every stamp so far in the chain is before. */
  private static final int CEILING = 12;

  private static final int VERDICTS = 16;

  private static final int VERDICT_BYTES = 6;
  private static final int OFFSET_BITS = 21;
  private static final int BASE_UNIT_BITS = 18;
  private static final int CEILING_UNIT_BITS = 10;
  private static final int NO_CEILING = -1;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int CHUNKS_AHEAD = 3;
  private static final int LEAST_TO_COMPACT = 64;

  /** A chunk's number is its block's, and then its size class. */
  private static final int CLASS_BITS = 2;

  private static final int[] CHUNK_BYTES = {64, 256, 1024};
  private static final int[] CAPACITY =
      Arrays.stream(CHUNK_BYTES).map(bytes -> (bytes - VERDICTS) / VERDICT_BYTES).toArray();

  private final BlockPool records;
  private final BlockPool[] pools =
      Arrays.stream(CHUNK_BYTES).mapToObj(BlockPool::new).toArray(BlockPool[]::new);
  private final Retention retention;
  private final long lifeMillis;
  private final Reader compacting = new Reader();
  private int[] endChunks = {};
  private int[] endOffsets = {};

  @SuppressWarnings("UnusedVariable") // See BlockPool.touch.
  private int touched;

  VerdictChains(BlockPool records, Retention retention, long lifeMillis) {
    this.records = records;
    this.retention = retention;
    this.lifeMillis = lifeMillis;
  }

  /** Reads a chain from its end, only as far as is needed. The chain must not change meanwhile. */
  final class Reader {
    private final VerdictBuffer buffer = new VerdictBuffer();
    private int chunk;
    private long verdictsRead;

    /** Gives the buffer, empty, that will be filled. The record may be NONE. */
    VerdictBuffer open(int record) {
      chunk = record == NONE ? NONE : records.getInt(record, LAST_CHUNK);
      touched += touch(chunk);
      buffer.clear();
      return buffer;
    }

    /** Adds one more chunk's verdicts from that time on. False if there are none left to add. */
    boolean readMore(long fromMillis) {
      long leastMillis = Math.max(fromMillis, retention.horizonMillis());
      if (chunk == NONE || endsBefore(chunk, leastMillis)) {
        return false;
      }
      byte[] slab = pool(chunk).slab(block(chunk));
      int first = pool(chunk).offset(block(chunk)) + VERDICTS;
      long baseMillis = (long) get(chunk, BASE) << BASE_UNIT_BITS;
      buffer.makeRoomFor(capacity(chunk));
      touched += touch(get(chunk, PREVIOUS));
      long[] stamps = buffer.stamps();
      int[] votes = buffer.votes();
      int size = buffer.size();
      long keptMillis = retention.highestFloorMillis();
      for (int at = first + (capacity(chunk) - 1) * VERDICT_BYTES;
          at >= first;
          at -= VERDICT_BYTES) {
        long verdict = BlockPool.get48(slab, at);
        int vote = (int) (verdict >>> OFFSET_BITS);
        long stampMillis = baseMillis + (verdict & ((1 << OFFSET_BITS) - 1));
        if (vote != 0 && stampMillis >= leastMillis) {
          stamps[size] = stampMillis;
          votes[size++] = vote;
        }
      }
      int before = buffer.size();
      buffer.resize(size);
      if (keptMillis > leastMillis) {
        buffer.retainFrom(before, i -> retention.keeps(buffer.reporter(i), stamps[i]));
      }
      verdictsRead += capacity(chunk);
      chunk = get(chunk, PREVIOUS);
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
  }

  /** No fewer than those that count. */
  int count(int record) {
    return records.getInt(record, COUNT);
  }

  long newestMillis(int record) {
    return records.get48(record, NEWEST_MILLIS);
  }

  long takenBytes() {
    long bytes = 0;
    for (BlockPool pool : pools) {
      bytes += pool.takenBytes();
    }
    return bytes;
  }

  void shrink() {
    for (BlockPool pool : pools) {
      pool.shrink();
    }
  }

  /** As {@link BlockPool#touch}, of the records and of where {@link #add} will write. */
  void touchEnds(int[] some, int count) {
    int ends = touchRecords(some, count);
    touchChunks(ends);
  }

  /** The same, of the last few chunks too, where a tally begins. */
  void touchNewest(int[] some, int count) {
    int ends = touchRecords(some, count);
    Arrays.fill(endOffsets, 0, ends, PREVIOUS);
    for (int depth = 0; depth < CHUNKS_AHEAD; depth++) {
      touchChunks(ends);
      int left = 0;
      for (int i = 0; i < ends; i++) {
        endChunks[left] = get(endChunks[i], PREVIOUS);
        left += endChunks[left] == NONE ? 0 : 1;
      }
      ends = left;
    }
  }

  /** Lists the ends of those that have any, and returns how many do. */
  private int touchRecords(int[] some, int count) {
    touched += records.touch(some, count);
    endChunks = IntArrays.grow(endChunks, count);
    endOffsets = IntArrays.grow(endOffsets, count);
    int ends = 0;
    for (int i = 0; i < count; i++) {
      int chunk = some[i] == NONE ? NONE : records.getInt(some[i], LAST_CHUNK);
      if (chunk != NONE) {
        int fill = records.getByte(some[i], LAST_FILL);
        endChunks[ends] = chunk;
        endOffsets[ends++] =
            fill == capacity(chunk) ? NEXT : VERDICTS + (fill + 1) * VERDICT_BYTES - 1;
      }
    }
    return ends;
  }

  private void touchChunks(int ends) {
    int sum = 0;
    for (int i = 0; i < ends; i++) {
      sum += pool(endChunks[i]).getByte(block(endChunks[i]), endOffsets[i]);
    }
    touched += sum;
  }

  /** Only a reporter's third verdict can make one a repeat, so a shorter chain would lose few. */
  void add(int record, long stampMillis, int vote, int seats) {
    append(record, stampMillis, vote);
    if (count(record)
        >= Math.max(3 * seats, LEAST_TO_COMPACT << records.getByte(record, DOUBLINGS))) {
      compact(record);
    }
  }

  /** Writes the chain anew, with only the verdicts that matter. */
  void compact(int record) {
    VerdictBuffer kept = compacting.open(record);
    compacting.readRest(NEVER);
    if (kept.size() >= LEAST_TO_COMPACT / 2) {
      kept.dropRepeats(lifeMillis);
    }
    records.put48(record, NEWEST_MILLIS, NEVER);
    while (count(record) > 0) {
      dropFirstChunk(record);
    }
    for (int i = kept.size() - 1; i >= 0; i--) {
      append(record, kept.stampMillis(i), kept.voteAt(i));
    }
    records.putByte(
        record,
        DOUBLINGS,
        Integer.SIZE - Integer.numberOfLeadingZeros(2 * kept.size() / LEAST_TO_COMPACT));
  }

  /** Frees the chunks at the start of the chain that are all behind the horizon. */
  void trim(int record) {
    long horizonMillis = retention.horizonMillis();
    while (count(record) > 0
        && (newestMillis(record) < horizonMillis || beginsWithChunkBefore(record, horizonMillis))) {
      dropFirstChunk(record);
    }
  }

  /** Most chains are one chunk, which has no ceiling and need not be loaded. */
  private boolean beginsWithChunkBefore(int record, long millis) {
    int first = records.getInt(record, FIRST_CHUNK);
    return first != records.getInt(record, LAST_CHUNK) && endsBefore(first, millis);
  }

  private void append(int record, long stampMillis, int vote) {
    byte[] slab = records.slab(record);
    int at = records.offset(record);
    int chunk = BlockPool.getInt(slab, at + LAST_CHUNK);
    int fill = slab[at + LAST_FILL] & 0xff;
    long offset = stampMillis - ((long) BlockPool.getInt(slab, at + LAST_BASE) << BASE_UNIT_BITS);
    if (chunk == NONE || fill == capacity(chunk) || offset >>> OFFSET_BITS != 0) {
      chunk = addChunk(record, stampMillis, chunk != NONE && fill == capacity(chunk));
      fill = 0;
      offset = stampMillis - ((long) get(chunk, BASE) << BASE_UNIT_BITS);
    }
    BlockPool pool = pool(chunk);
    BlockPool.put48(
        pool.slab(block(chunk)),
        pool.offset(block(chunk)) + VERDICTS + fill * VERDICT_BYTES,
        (long) vote << OFFSET_BITS | offset);
    slab[at + LAST_FILL] = (byte) (fill + 1);
    BlockPool.putInt(slab, at + COUNT, BlockPool.getInt(slab, at + COUNT) + 1);
    BlockPool.put48(
        slab, at + NEWEST_MILLIS, Math.max(stampMillis, BlockPool.get48(slab, at + NEWEST_MILLIS)));
  }

  /** Stamps that are far apart end a chunk early, so a chunk grows only after a full one. */
  private int addChunk(int record, long stampMillis, boolean isLastFull) {
    int last = records.getInt(record, LAST_CHUNK);
    int fitting = count(record) < CAPACITY[1] ? 0 : count(record) < CAPACITY[2] ? 1 : 2;
    int sizeClass = isLastFull ? Math.min(fitting, sizeClass(last) + 1) : 0;
    int chunk = pools[sizeClass].take() << CLASS_BITS | sizeClass;
    int base = (int) ((stampMillis - (1 << (OFFSET_BITS - 1))) >> BASE_UNIT_BITS);
    put(chunk, BASE, base);
    put(chunk, PREVIOUS, last);
    put(chunk, CEILING, NO_CEILING);
    if (last == NONE) {
      records.putInt(record, FIRST_CHUNK, chunk);
    } else {
      long ceiling = (newestMillis(record) >> CEILING_UNIT_BITS) + 1;
      put(last, NEXT, chunk);
      put(last, CEILING, (int) Math.min(ceiling, Integer.toUnsignedLong(NO_CEILING)));
    }
    records.putInt(record, LAST_CHUNK, chunk);
    records.putInt(record, LAST_BASE, base);
    return chunk;
  }

  private void dropFirstChunk(int record) {
    int chunk = records.getInt(record, FIRST_CHUNK);
    int next = get(chunk, NEXT);
    int fill = capacity(chunk);
    while (pool(chunk).get48(block(chunk), VERDICTS + (fill - 1) * VERDICT_BYTES) == 0) {
      fill--;
    }
    pool(chunk).free(block(chunk));
    records.putInt(record, COUNT, count(record) - fill);
    records.putInt(record, FIRST_CHUNK, next);
    if (next == NONE) {
      records.putInt(record, LAST_CHUNK, NONE);
    } else {
      put(next, PREVIOUS, NONE);
    }
  }

  /** Loads each cache line of a chunk, so that the misses overlap. */
  private int touch(int chunk) {
    if (chunk == NONE) {
      return 0;
    }
    byte[] slab = pool(chunk).slab(block(chunk));
    int first = pool(chunk).offset(block(chunk));
    int end = first + CHUNK_BYTES[sizeClass(chunk)];
    int sum = 0;
    for (int at = first; at < end; at += CACHE_LINE_BYTES) {
      sum += slab[at];
    }
    return sum;
  }

  private boolean endsBefore(int chunk, long millis) {
    int ceiling = get(chunk, CEILING);
    return ceiling != NO_CEILING && Integer.toUnsignedLong(ceiling) << CEILING_UNIT_BITS <= millis;
  }

  private int get(int chunk, int field) {
    return pool(chunk).getInt(block(chunk), field);
  }

  private void put(int chunk, int field, int value) {
    pool(chunk).putInt(block(chunk), field, value);
  }

  private BlockPool pool(int chunk) {
    return pools[sizeClass(chunk)];
  }

  private static int block(int chunk) {
    return chunk >>> CLASS_BITS;
  }

  private static int sizeClass(int chunk) {
    return chunk & ((1 << CLASS_BITS) - 1);
  }

  private static int capacity(int chunk) {
    return CAPACITY[sizeClass(chunk)];
  }
}
