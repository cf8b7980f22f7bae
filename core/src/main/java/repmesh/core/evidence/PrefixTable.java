package repmesh.core.evidence;

import java.util.Arrays;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * One record of a cache line for each prefix and stance, under a number that never changes. This
 * class owns the key, {@link VerdictChains} the next bytes, and {@link Alerts} the last.
 */
final class PrefixTable {
  private static final int HIGH = 0;
  private static final int LOW = 8;

  /** The family and the length. It is 0 in a free record. */
  private static final int SHAPE = 16;

  private static final int STANCE = 17;
  static final int END = 18;
  private static final int RECORD_BYTES = 64;

  /** Small tables grow without a long pause. */
  private static final int SHARDS = 256;

  private static final long[] EMPTY = {0};

  private final Salt salt;
  private final BlockPool records = new BlockPool(RECORD_BYTES);

  /** Open addressing. A slot has the upper half of the hash, and the record. */
  private final long[][] shards = new long[SHARDS][];

  private final int[] sizes = new int[SHARDS];

  PrefixTable(Salt salt) {
    this.salt = salt;
    Arrays.fill(shards, EMPTY);
  }

  BlockPool records() {
    return records;
  }

  /** What a key has besides its address. */
  static int tagOf(int shape, Stance stance) {
    return stance.ordinal() << Byte.SIZE | shape;
  }

  long hash(long high, long low, int tag) {
    return salt.mix(salt.mix(high, low) + tag);
  }

  /** For each hash, the first record whose slot fits it, or NONE. */
  void findLikely(long[] hashes, int count, int[] likely) {
    // This loop does little else than load, so that its misses overlap.
    for (int i = 0; i < count; i++) {
      long[] slots = shards[shardOf(hashes[i])];
      likely[i] = (int) slots[home(hashes[i], slots)];
    }
    for (int i = 0; i < count; i++) {
      long[] slots = shards[shardOf(hashes[i])];
      likely[i] = (int) slots[probe(slots, home(hashes[i], slots), hashes[i])];
    }
  }

  int find(Prefix prefix, Stance stance) {
    int tag = tagOf(prefix.shape(), stance);
    return find(prefix.high(), prefix.low(), tag, hash(prefix.high(), prefix.low(), tag));
  }

  int find(long high, long low, int tag, long hash) {
    long[] slots = shards[shardOf(hash)];
    int at = probe(slots, home(hash, slots), hash);
    while (slots[at] != 0 && !isOf((int) slots[at], high, low, tag)) {
      at = probe(slots, next(at, slots), hash);
    }
    return (int) slots[at];
  }

  /** For a key that is not there. */
  int add(long high, long low, int tag, long hash) {
    int record = records.take();
    records.putLong(record, HIGH, high);
    records.putLong(record, LOW, low);
    records.putChar(record, SHAPE, (char) tag);
    int shard = shardOf(hash);
    if (++sizes[shard] * 4L > shards[shard].length * 3L) {
      long[] larger = new long[2 * shards[shard].length];
      for (long slot : shards[shard]) {
        if (slot != 0) {
          insert(larger, slot);
        }
      }
      shards[shard] = larger;
    }
    insert(shards[shard], (hash >>> Integer.SIZE) << Integer.SIZE | record);
    return record;
  }

  void remove(int record) {
    long hash =
        hash(
            records.getLong(record, HIGH),
            records.getLong(record, LOW),
            records.getChar(record, SHAPE));
    long[] slots = shards[shardOf(hash)];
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
    sizes[shardOf(hash)]--;
    records.free(record);
  }

  boolean isInUse(int record) {
    return records.getByte(record, SHAPE) != 0;
  }

  Prefix prefix(int record) {
    return Prefix.ofShape(
        records.getByte(record, SHAPE),
        records.getLong(record, HIGH),
        records.getLong(record, LOW));
  }

  Stance stance(int record) {
    return records.getByte(record, STANCE) == Stance.ATTACK.ordinal()
        ? Stance.ATTACK
        : Stance.CLEAR;
  }

  boolean isOf(int record, long high, long low, int tag) {
    byte[] slab = records.slab(record);
    int at = records.offset(record);
    return BlockPool.getLong(slab, at + HIGH) == high
        && BlockPool.getLong(slab, at + LOW) == low
        && (char) BlockPool.getInt(slab, at + SHAPE) == tag;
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

  private static int shardOf(long hash) {
    return (int) hash & (SHARDS - 1);
  }

  private static int home(long hashOrSlot, long[] slots) {
    return (int) (hashOrSlot >>> Integer.SIZE) & (slots.length - 1);
  }

  private static int next(int at, long[] slots) {
    return (at + 1) & (slots.length - 1);
  }
}
