package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Deque;

/**
 * The verdicts of one range of hashes: a {@link Run}, and a tail of those that have come since it
 * was written. The run lies in blocks that the next one uses again, so a merge leaves no garbage.
 */
final class Shard {
  static final int BLOCK_BITS = 10;
  private static final int BLOCK_INTS = 1 << BLOCK_BITS;

  /** A shorter tail is not worth keeping room for. */
  private static final int LEAST_KEPT_INTS = 512;

  private static final int[][] NO_BLOCKS = {};

  /** The keys, and then the verdicts. The last block is only as long as it must be. */
  private int[][] blocks = NO_BLOCKS;

  private int keyCount;
  private int size;

  /** A record and a packed verdict, in turn. */
  private int[] tail = IntArrays.EMPTY_ARRAY;

  private int tailInts;
  private int mostTailInts;

  int keyCount() {
    return keyCount;
  }

  int runInts() {
    return keyCount * Run.KEY_INTS + size;
  }

  int[] tail() {
    return tail;
  }

  int tailInts() {
    return tailInts;
  }

  void add(int record, int verdict) {
    if (tailInts == tail.length) {
      tail = Arrays.copyOf(tail, tailInts + 8 + (tailInts / 4) * 2);
    }
    tail[tailInts] = record;
    tail[tailInts + 1] = verdict;
    tailInts += 2;
  }

  /** As {@link BlockPool#touch}, of where the next verdict will go. */
  int touchTail() {
    return tailInts < tail.length ? tail[tailInts] : 0;
  }

  /** It keeps its room, unless it has not needed a third of that since the last round. */
  void dropFromTail(int ints, boolean isRound) {
    mostTailInts = Math.max(mostTailInts, tailInts);
    boolean isKept = !isRound || mostTailInts >= Math.max(LEAST_KEPT_INTS, tail.length / 3);
    mostTailInts = isRound ? 0 : mostTailInts;
    int[] next = isKept || tail.length == 0 ? tail : new int[tailInts - ints];
    tailInts -= ints;
    System.arraycopy(tail, ints, next, 0, tailInts);
    tail = next;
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
    return blocks[at >>> BLOCK_BITS][at & (BLOCK_INTS - 1)];
  }

  void copyTo(Run run) {
    run.clear(keyCount, size);
    run.resize(keyCount, size);
    copy(0, run.keys(), keyCount * Run.KEY_INTS, false);
    copy(keyCount * Run.KEY_INTS, run.verdicts(), size, false);
  }

  void replaceWith(Run run, Deque<int[]> spareBlocks) {
    keyCount = run.keyCount();
    size = run.size();
    int[][] before = blocks;
    blocks = Arrays.copyOf(before, Math.ceilDiv(runInts(), BLOCK_INTS));
    for (int i = runInts() >>> BLOCK_BITS; i < before.length; i++) {
      if (before[i].length == BLOCK_INTS) {
        spareBlocks.push(before[i]);
      }
    }
    for (int i = Math.max(0, Math.min(before.length, blocks.length) - 1); i < blocks.length; i++) {
      int ints = Math.min(BLOCK_INTS, runInts() - i * BLOCK_INTS);
      if (blocks[i] == null || blocks[i].length != ints) {
        blocks[i] = ints < BLOCK_INTS || spareBlocks.isEmpty() ? new int[ints] : spareBlocks.pop();
      }
    }
    copy(0, run.keys(), keyCount * Run.KEY_INTS, true);
    copy(keyCount * Run.KEY_INTS, run.verdicts(), size, true);
  }

  private void copy(int first, int[] flat, int count, boolean isWrite) {
    for (int done = 0; done < count; ) {
      int[] block = blocks[(first + done) >>> BLOCK_BITS];
      int offset = (first + done) & (BLOCK_INTS - 1);
      int ints = Math.min(count - done, BLOCK_INTS - offset);
      if (isWrite) {
        System.arraycopy(flat, done, block, offset, ints);
      } else {
        System.arraycopy(block, offset, flat, done, ints);
      }
      done += ints;
    }
  }
}
