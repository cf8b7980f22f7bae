package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;

/**
 * Each shard's verdicts that no seal has taken yet, in the order of their arrival. An entry is a
 * packed verdict and a link: to the last entry of its record, or if that has none, to the record.
 */
final class Tails {
  static final int ENTRY_BYTES = 8;

  /** An entry's number is its block's, and then its slot. Slot 0 names the next block. */
  private static final int SLOT_BITS = 5;

  private static final int LAST_SLOT = (1 << SLOT_BITS) - 1;

  private final BlockPool blocks = new BlockPool(ENTRY_BYTES << SLOT_BITS);

  // By shard. They are apart from the runs, so that filing finds them in the cache.
  private final int[] firsts = new int[PrefixTable.SHARDS];
  private final int[] lasts = new int[PrefixTable.SHARDS];
  private final int[] sizes = new int[PrefixTable.SHARDS];

  private long total;

  static int linkTo(int record) {
    return -record;
  }

  /** For a link that is negative. */
  static int recordIn(int link) {
    return -link;
  }

  long total() {
    return total;
  }

  int size(int shard) {
    return sizes[shard];
  }

  int first(int shard) {
    return firsts[shard];
  }

  /** Only if there is one. */
  int after(int entry) {
    return (entry & LAST_SLOT) < LAST_SLOT
        ? entry + 1
        : blocks.getInt(entry >>> SLOT_BITS, 0) << SLOT_BITS | 1;
  }

  int link(int entry) {
    return (int) get(entry);
  }

  int verdict(int entry) {
    return (int) (get(entry) >>> Integer.SIZE);
  }

  void set(int entry, int link, int verdict) {
    blocks.putLong(entry >>> SLOT_BITS, (entry & LAST_SLOT) * ENTRY_BYTES, Run.join(verdict, link));
  }

  /** As {@link BlockPool#touch}, of where the verdicts of those hashes will go. */
  long touch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int last = lasts[PrefixTable.shardOf(hashes[i])];
      sum += last == NONE ? 0 : get((last & LAST_SLOT) == LAST_SLOT ? last : last + 1);
    }
    return sum;
  }

  /** Returns the entry. */
  int add(int shard, int link, int verdict) {
    int last = lasts[shard];
    int entry = last + 1;
    if (last == NONE || (last & LAST_SLOT) == LAST_SLOT) {
      int block = blocks.take();
      entry = block << SLOT_BITS | 1;
      if (last == NONE) {
        firsts[shard] = entry;
      } else {
        blocks.putInt(last >>> SLOT_BITS, 0, block);
      }
    }
    set(entry, link, verdict);
    lasts[shard] = entry;
    sizes[shard]++;
    total++;
    return entry;
  }

  void dropFirst(int shard, int count) {
    for (int left = count; left > 0; left--) {
      int entry = firsts[shard];
      boolean isLast = entry == lasts[shard];
      firsts[shard] = isLast ? NONE : after(entry);
      lasts[shard] = isLast ? NONE : lasts[shard];
      if (isLast || (entry & LAST_SLOT) == LAST_SLOT) {
        blocks.free(entry >>> SLOT_BITS);
      }
    }
    sizes[shard] -= count;
    total -= count;
  }

  private long get(int entry) {
    return blocks.getLong(entry >>> SLOT_BITS, (entry & LAST_SLOT) * ENTRY_BYTES);
  }
}
