package repmesh.mesh.evidence;

import java.util.Arrays;
import repmesh.core.log.Prefix;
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
  private static final int FIRST_V6_SHAPE = 33;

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

  long hash(Prefix prefix, Stance stance) {
    return salt.mix(prefix.hash(salt) + (stance.ordinal() << Byte.SIZE));
  }

  /** Reads what {@link #likely} will, so that the misses of a batch overlap. */
  long touch(long hash) {
    long[] slots = shards[shardOf(hash)];
    return slots[home(hash, slots)];
  }

  /** The first record whose slot fits the hash, or NONE. */
  int likely(long hash) {
    long[] slots = shards[shardOf(hash)];
    return (int) slots[probe(slots, home(hash, slots), hash)];
  }

  int find(Prefix prefix, Stance stance) {
    return find(prefix, stance, hash(prefix, stance));
  }

  int find(Prefix prefix, Stance stance, long hash) {
    long[] slots = shards[shardOf(hash)];
    int at = probe(slots, home(hash, slots), hash);
    while (slots[at] != 0 && !isOf((int) slots[at], prefix, stance)) {
      at = probe(slots, next(at, slots), hash);
    }
    return (int) slots[at];
  }

  /** For a key that is not there. */
  int add(Prefix prefix, Stance stance, long hash) {
    int record = records.take();
    records.putLong(record, HIGH, prefix.high());
    records.putLong(record, LOW, prefix.low());
    records.putByte(record, SHAPE, shapeOf(prefix));
    records.putByte(record, STANCE, stance.ordinal());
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
    long hash = hash(prefix(record), stance(record));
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
    int shape = records.getByte(record, SHAPE);
    boolean v6 = shape >= FIRST_V6_SHAPE;
    return new Prefix(
        v6,
        records.getLong(record, HIGH),
        records.getLong(record, LOW),
        v6 ? shape - FIRST_V6_SHAPE : shape);
  }

  Stance stance(int record) {
    return records.getByte(record, STANCE) == Stance.ATTACK.ordinal()
        ? Stance.ATTACK
        : Stance.CLEAR;
  }

  private boolean isOf(int record, Prefix prefix, Stance stance) {
    return records.getLong(record, HIGH) == prefix.high()
        && records.getLong(record, LOW) == prefix.low()
        && records.getByte(record, SHAPE) == shapeOf(prefix)
        && records.getByte(record, STANCE) == stance.ordinal();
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

  private static int shapeOf(Prefix prefix) {
    return prefix.length() + (prefix.v6() ? FIRST_V6_SHAPE : 0);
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
