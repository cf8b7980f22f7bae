package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Each shard's verdicts that no seal has taken yet, in the order of their arrival. An entry is a
 * record and a packed verdict. Filing only stores here, so it never waits for this memory, and a
 * tally scans: that is far quicker than to follow links.
 */
final class Tails {
  static final int ENTRY_BYTES = 8;

  private static final int SLOT_BITS = 6;
  private static final int SLOTS = 1 << SLOT_BITS;

  private final BlockPool pool = new BlockPool(ENTRY_BYTES * SLOTS);
  private final int[][] blocks = new int[PrefixTable.SHARDS][];

  /** Each shard's size, and its last block. They are apart, so that filing finds them cached. */
  private final int[] ends = new int[2 * PrefixTable.SHARDS];

  private long total;

  Tails() {
    Arrays.fill(blocks, IntArrays.EMPTY_ARRAY);
  }

  long total() {
    return total;
  }

  int size(int shard) {
    return ends[2 * shard];
  }

  /** Returns the tail's size. */
  int add(int shard, int record, int verdict) {
    int size = ends[2 * shard]++;
    int block = size % SLOTS == 0 ? extend(shard, size / SLOTS) : ends[2 * shard + 1];
    int[] slab = pool.slab(block);
    int at = pool.offset(block) + 2 * (size & (SLOTS - 1));
    slab[at] = record;
    slab[at + 1] = verdict;
    total++;
    return size + 1;
  }

  /**
   * Fills so much of the array with the record's verdicts before that entry, the last first. There
   * must be enough. Returns the entry of the last that it took.
   */
  int findBefore(int shard, int entry, int record, int[] verdicts, int count) {
    for (int index = (entry - 1) >> SLOT_BITS, found = 0; ; index--) {
      int[] slab = pool.slab(blocks[shard][index]);
      int first = pool.offset(blocks[shard][index]);
      for (int slot = Math.min(SLOTS, entry - index * SLOTS) - 1; slot >= 0; slot--) {
        if (slab[first + 2 * slot] == record) {
          verdicts[found++] = slab[first + 2 * slot + 1];
          if (found == count) {
            return index * SLOTS + slot;
          }
        }
      }
    }
  }

  /** Empties the tail into the array, as each entry's record and verdict in turn. */
  void moveTo(int shard, int[] entries) {
    for (int done = 0; done < size(shard); done += SLOTS) {
      int block = blocks[shard][done / SLOTS];
      int count = Math.min(SLOTS, size(shard) - done);
      System.arraycopy(pool.slab(block), pool.offset(block), entries, 2 * done, 2 * count);
    }
    // In a loop of its own, so that the misses of the copies overlap.
    for (int index = 0; index * SLOTS < size(shard); index++) {
      pool.free(blocks[shard][index]);
    }
    total -= size(shard);
    ends[2 * shard] = 0;
  }

  void shrink() {
    pool.shrink();
  }

  private int extend(int shard, int index) {
    blocks[shard] = IntArrays.grow(blocks[shard], index + 1);
    blocks[shard][index] = pool.take();
    ends[2 * shard + 1] = blocks[shard][index];
    return blocks[shard][index];
  }
}
