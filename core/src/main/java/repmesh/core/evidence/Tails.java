package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Each shard's verdicts that no seal has taken yet, in the order of their arrival. An entry is a
 * link and a packed verdict. The link is the number of its record's entry before, or if there is
 * none, the record's complement. Each shard numbers its entries, and the numbers wrap.
 */
final class Tails {
  static final int ENTRY_BYTES = 8;

  private static final int SLOT_BITS = 6;
  private static final int SLOTS = 1 << SLOT_BITS;

  /** So that every test soon sees the numbers wrap. */
  private static final int FIRST_ENTRY = Integer.MAX_VALUE - SLOTS + 1;

  private final BlockPool pool = new BlockPool(ENTRY_BYTES * SLOTS);
  private final int[][] blocks = new int[PrefixTable.SHARDS][];
  private final int[] firsts = new int[PrefixTable.SHARDS];

  /** Each shard's next entry, and its last block. They are apart, so that filing reads one line. */
  private final int[] ends = new int[2 * PrefixTable.SHARDS];

  private long total;

  Tails() {
    Arrays.fill(blocks, IntArrays.EMPTY_ARRAY);
    Arrays.fill(firsts, FIRST_ENTRY);
    Arrays.fill(ends, FIRST_ENTRY);
  }

  long total() {
    return total;
  }

  int size(int shard) {
    return placeOf(shard, ends[2 * shard]);
  }

  /** How many entries are before that one. */
  int placeOf(int shard, int entry) {
    return (entry - firsts[shard]) & Integer.MAX_VALUE;
  }

  /** As {@link BlockPool#touch}, of where those hashes' verdicts will go. It spoils both arrays. */
  int touch(long[] hashes, int count, int[] lasts, int[] places) {
    for (int i = 0; i < count; i++) {
      int shard = PrefixTable.shardOf(hashes[i]);
      places[i] = 2 * (ends[2 * shard] & (SLOTS - 1));
      lasts[i] = places[i] == 0 ? BlockPool.NONE : ends[2 * shard + 1];
    }
    return pool.touch(lasts, places, count);
  }

  /** Returns the entry. */
  int add(int shard, int link, int verdict) {
    int entry = ends[2 * shard];
    ends[2 * shard] = (entry + 1) & Integer.MAX_VALUE;
    int block = (entry & (SLOTS - 1)) == 0 ? extend(shard, entry) : ends[2 * shard + 1];
    int[] slab = pool.slab(block);
    int at = pool.offset(block) + 2 * (entry & (SLOTS - 1));
    slab[at] = link;
    slab[at + 1] = verdict;
    total++;
    return entry;
  }

  /** The verdict that has been in the tail for longest. It must have one. */
  int first(int shard) {
    return pool.getInt(blocks[shard][0], 2 * (firsts[shard] & (SLOTS - 1)) + 1);
  }

  /** Reads so many verdicts along the links from that entry, and returns the last link. */
  int follow(int shard, int entry, int[] verdicts, int count) {
    int link = entry;
    for (int i = 0; i < count; i++) {
      int block = blocks[shard][indexOf(shard, link)];
      int at = 2 * (link & (SLOTS - 1));
      verdicts[i] = pool.getInt(block, at + 1);
      link = pool.getInt(block, at);
    }
    return link;
  }

  /** Gives each entry's link and verdict in turn. */
  void copyTo(int shard, int[] entries) {
    for (int done = 0, size = size(shard); done < size; ) {
      int entry = firsts[shard] + done;
      int block = blocks[shard][indexOf(shard, entry)];
      int slot = entry & (SLOTS - 1);
      int count = Math.min(SLOTS - slot, size - done);
      System.arraycopy(
          pool.slab(block), pool.offset(block) + 2 * slot, entries, 2 * done, 2 * count);
      done += count;
    }
  }

  /** The entry at that place becomes the first of its record. */
  void cutLink(int shard, int place, int record) {
    int entry = firsts[shard] + place;
    pool.putInt(blocks[shard][indexOf(shard, entry)], 2 * (entry & (SLOTS - 1)), ~record);
  }

  void dropFirst(int shard, int count) {
    if (count == 0) {
      return;
    }
    // An empty tail keeps no block.
    boolean isEmptied = count == size(shard);
    int next = isEmptied ? (ends[2 * shard] + SLOTS - 1) & -SLOTS : firsts[shard] + count;
    int freed = indexOf(shard, next);
    for (int index = 0; index < freed; index++) {
      pool.free(blocks[shard][index]);
    }
    System.arraycopy(blocks[shard], freed, blocks[shard], 0, blocks[shard].length - freed);
    firsts[shard] = next & Integer.MAX_VALUE;
    ends[2 * shard] = isEmptied ? firsts[shard] : ends[2 * shard];
    total -= count;
  }

  void shrink() {
    pool.shrink();
  }

  private int indexOf(int shard, int entry) {
    return ((entry - (firsts[shard] & -SLOTS)) & Integer.MAX_VALUE) >>> SLOT_BITS;
  }

  private int extend(int shard, int entry) {
    int index = indexOf(shard, entry);
    blocks[shard] = IntArrays.grow(blocks[shard], index + 1);
    blocks[shard][index] = pool.take();
    ends[2 * shard + 1] = blocks[shard][index];
    return blocks[shard][index];
  }
}
