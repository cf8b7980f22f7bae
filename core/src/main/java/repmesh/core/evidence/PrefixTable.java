package repmesh.core.evidence;

import java.util.Arrays;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * One record of a cache line for each prefix and stance, under a number that never changes. This
 * class owns the key, {@link SortedVerdicts} the next ints, and {@link Alerts} the last.
 */
final class PrefixTable {
  /** It stands for the upper half of the address, which the rest of the key gives back. */
  private static final int HASH = 0;

  private static final int LOW = 2;

  /** In the low bits of this int, whose rest is the alert's. It is 0 in a free record. */
  static final int TAG = 4;

  static final int TAG_BITS = 9;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  static final int END = 5;
  static final int RECORD_BYTES = 64;

  private static final int SHARD_BITS = 12;

  /** Of the verdicts, by the top bits of the hash. */
  static final int SHARDS = 1 << SHARD_BITS;

  /** Small tables grow without a long pause. */
  private static final int INDEXES = 256;

  private static final long[] EMPTY = {0};

  private final Salt salt;
  private final BlockPool records = new BlockPool(RECORD_BYTES);

  /** Open addressing. A slot has the upper half of the hash, and the record. */
  private final long[][] indexes = new long[INDEXES][];

  private final int[] sizes = new int[INDEXES];

  @SuppressWarnings("UnusedVariable") // See BlockPool.touch.
  private long touched;

  PrefixTable(Salt salt) {
    this.salt = salt;
    Arrays.fill(indexes, EMPTY);
  }

  BlockPool records() {
    return records;
  }

  /** What a key has besides its address. */
  static int tagOf(int shape, Stance stance) {
    return stance.ordinal() << Byte.SIZE | shape;
  }

  long hash(long high, long low, int tag) {
    return salt.mix(high + offsetOf(low, tag));
  }

  static int shardOf(long hash) {
    return (int) (hash >>> (Long.SIZE - SHARD_BITS));
  }

  /** With the lower half of the address, this is a whole key within its shard. */
  static long orderOf(long hash, int tag) {
    return hash << SHARD_BITS | tag;
  }

  static long hashIn(int shard, long order) {
    return (long) shard << (Long.SIZE - SHARD_BITS) | order >>> SHARD_BITS;
  }

  static int tagIn(long order) {
    return (int) order & (SHARDS - 1);
  }

  long hashOf(int record) {
    return records.getLong(record, HASH);
  }

  long low(int record) {
    return records.getLong(record, LOW);
  }

  int tag(int record) {
    return records.getInt(record, TAG) & TAG_MASK;
  }

  /** For each hash, the first record whose slot fits it, or NONE. */
  void findLikely(long[] hashes, int count, int[] likely, int[] scratch) {
    long[][] all = indexes;
    for (int i = 0; i < count; i++) {
      likely[i] = indexOf(hashes[i]);
      scratch[i] = home(hashes[i], all[likely[i]]);
    }
    // This loop does nothing else than load, so that its misses overlap.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += all[likely[i]][scratch[i]];
    }
    touched = sum;
    for (int i = 0; i < count; i++) {
      long[] slots = all[likely[i]];
      likely[i] = (int) slots[probe(slots, scratch[i], hashes[i])];
    }
  }

  int find(long hash, long low, int tag) {
    long[] slots = indexes[indexOf(hash)];
    int at = probe(slots, home(hash, slots), hash);
    while (slots[at] != 0 && !isOf((int) slots[at], hash, low, tag)) {
      at = probe(slots, next(at, slots), hash);
    }
    return (int) slots[at];
  }

  /** For a key that is not there. */
  int add(long hash, long low, int tag) {
    int record = records.take();
    records.putLong(record, HASH, hash);
    records.putLong(record, LOW, low);
    records.putInt(record, TAG, tag);
    int index = indexOf(hash);
    if (++sizes[index] * 4L > indexes[index].length * 3L) {
      long[] larger = new long[2 * indexes[index].length];
      for (long slot : indexes[index]) {
        if (slot != 0) {
          insert(larger, slot);
        }
      }
      indexes[index] = larger;
    }
    insert(indexes[index], (hash >>> Integer.SIZE) << Integer.SIZE | record);
    return record;
  }

  void remove(int record) {
    long hash = hashOf(record);
    long[] slots = indexes[indexOf(hash)];
    int hole = home(hash, slots);
    while ((int) slots[hole] != record) {
      hole = next(hole, slots);
    }
    int mask = slots.length - 1;
    for (int at = next(hole, slots); slots[at] != 0; at = next(at, slots)) {
      if (((at - home(slots[at], slots)) & mask) >= ((at - hole) & mask)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
    sizes[indexOf(hash)]--;
    records.free(record);
  }

  boolean isInUse(int record) {
    return tag(record) != 0;
  }

  Prefix prefix(int record) {
    return Prefix.ofShape(
        tag(record) & 0xff,
        salt.unmix(hashOf(record)) - offsetOf(low(record), tag(record)),
        low(record));
  }

  Stance stance(int record) {
    return tag(record) >>> Byte.SIZE == Stance.ATTACK.ordinal() ? Stance.ATTACK : Stance.CLEAR;
  }

  boolean isOf(int record, long hash, long low, int tag) {
    int[] slab = records.slab(record);
    int at = records.offset(record);
    return BlockPool.getLong(slab, at + HASH) == hash
        && BlockPool.getLong(slab, at + LOW) == low
        && (slab[at + TAG] & TAG_MASK) == tag;
  }

  private long offsetOf(long low, int tag) {
    return salt.mix(salt.mix(low) + tag);
  }

  private static int probe(long[] slots, int from, long hash) {
    int at = from;
    while (slots[at] != 0 && (slots[at] ^ hash) >>> Integer.SIZE != 0) {
      at = next(at, slots);
    }
    return at;
  }

  private static void insert(long[] slots, long slot) {
    int at = home(slot, slots);
    while (slots[at] != 0) {
      at = next(at, slots);
    }
    slots[at] = slot;
  }

  private static int indexOf(long hash) {
    return (int) hash & (INDEXES - 1);
  }

  private static int home(long hashOrSlot, long[] slots) {
    return (int) (hashOrSlot >>> Integer.SIZE) & (slots.length - 1);
  }

  private static int next(int at, long[] slots) {
    return (at + 1) & (slots.length - 1);
  }
}
