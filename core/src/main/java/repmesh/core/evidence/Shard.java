package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The {@link Run} of one range of hashes. It lies in blocks that the next run uses again, so a
 * merge leaves no garbage, and the collector has nothing to copy.
 */
final class Shard {
  private static final int BLOCK_BITS = 10;
  private static final int BLOCK_INTS = 1 << BLOCK_BITS;
  static final int BLOCK_BYTES = BLOCK_INTS * Integer.BYTES;

  private final BlockPool pool;

  /** The keys, and then the verdicts. */
  private int[] blocks = IntArrays.EMPTY_ARRAY;

  /** What does not fill a block. In a small mesh that is all. */
  private int[] rest = IntArrays.EMPTY_ARRAY;

  private int keyCount;
  private int size;

  Shard(BlockPool pool) {
    this.pool = pool;
  }

  int keyCount() {
    return keyCount;
  }

  int runInts() {
    return keyCount * Run.KEY_INTS + size;
  }

  /** The key's place in the run, or -1. Hashes are even, so each guess lands near. */
  int find(long order, long low) {
    int least = 0;
    int most = keyCount - 1;
    long target = order >> Integer.SIZE;
    long guess = ((target - Integer.MIN_VALUE) * keyCount) >> Integer.SIZE;
    for (int probes = 0; least <= most; probes++) {
      int key = probes < 8 ? Math.clamp(guess, least, most) : (least + most) >>> 1;
      long found = order(key);
      int side = found != order ? Long.compare(order, found) : Long.compare(low, low(key));
      if (side == 0) {
        return key;
      }
      least = side > 0 ? key + 1 : least;
      most = side < 0 ? key - 1 : most;
      guess = key + (((target - (found >> Integer.SIZE)) * keyCount) >> Integer.SIZE);
    }
    return -1;
  }

  long order(int key) {
    return Run.join(get(key * Run.KEY_INTS), get(key * Run.KEY_INTS + 1));
  }

  long low(int key) {
    return Run.join(get(key * Run.KEY_INTS + 2), get(key * Run.KEY_INTS + 3));
  }

  /** Where the verdicts before that key's end, for {@link #get}. */
  int start(int key) {
    return keyCount * Run.KEY_INTS + (key == 0 ? 0 : get(key * Run.KEY_INTS - 1));
  }

  int get(int at) {
    int offset = at & (BLOCK_INTS - 1);
    return at >>> BLOCK_BITS < blocks.length
        ? pool.getInt(blocks[at >>> BLOCK_BITS], offset)
        : rest[offset];
  }

  /** The same of so many from there. */
  void get(int at, int[] into, int count) {
    copy(at, into, count, false);
  }

  void copyTo(Run run) {
    run.clear(keyCount, size);
    run.resize(keyCount, size);
    copy(0, run.keys(), keyCount * Run.KEY_INTS, false);
    copy(keyCount * Run.KEY_INTS, run.verdicts(), size, false);
  }

  void replaceWith(Run run) {
    keyCount = run.keyCount();
    size = run.size();
    int[] before = blocks;
    int count = runInts() >>> BLOCK_BITS;
    blocks = count == before.length ? before : Arrays.copyOf(before, count);
    for (int i = count; i < before.length; i++) {
      pool.free(before[i]);
    }
    for (int i = before.length; i < count; i++) {
      blocks[i] = pool.take();
    }
    int ints = runInts() & (BLOCK_INTS - 1);
    if (count > 0 ? rest.length < BLOCK_INTS : rest.length != ints) {
      rest = new int[count > 0 ? BLOCK_INTS : ints];
    }
    copy(0, run.keys(), keyCount * Run.KEY_INTS, true);
    copy(keyCount * Run.KEY_INTS, run.verdicts(), size, true);
  }

  private void copy(int first, int[] flat, int count, boolean isWrite) {
    for (int done = 0; done < count; ) {
      int index = (first + done) >>> BLOCK_BITS;
      int offset = (first + done) & (BLOCK_INTS - 1);
      int ints = Math.min(count - done, BLOCK_INTS - offset);
      int[] slab = index < blocks.length ? pool.slab(blocks[index]) : rest;
      int at = offset + (index < blocks.length ? pool.offset(blocks[index]) : 0);
      if (isWrite) {
        System.arraycopy(flat, done, slab, at, ints);
      } else {
        System.arraycopy(slab, at, flat, done, ints);
      }
      done += ints;
    }
  }
}
