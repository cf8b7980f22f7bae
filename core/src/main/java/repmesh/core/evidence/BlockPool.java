package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Blocks of so many ints, numbered from 1, in slabs that the collector need neither trace nor copy.
 * The first slab starts small. The lowest slabs are used first, so the rest drain after a flood.
 */
final class BlockPool {
  static final int NONE = 0;

  /**
   * A slab fills whole regions of the heap, and its header takes the place of its first block, so
   * blocks begin on cache lines. The headers all compete for one cache set, so slabs are few.
   */
  private static final int SLAB_BITS = 22;

  private static final int ARRAY_HEADER_INTS = 3;

  /** Leaves room for the longer header of a JVM with other flags than a node's. */
  private static final int SPARE_BLOCKS = 1;

  private static final class Use {
    /** No block from this index on has been taken yet. */
    int limit = 1;

    int firstFree = NONE;
    int taken;
  }

  private final int blockBits;
  private final int indexBits;
  private final int indexMask;
  private int[][] slabs = {new int[0]};
  private Use[] uses = {new Use()};

  /** The slabs below this one are full. */
  private int lowestWithRoom;

  private int taken;
  private int[] touchedSlabs = {};
  private int[] touchedPlaces = {};

  BlockPool(int blockBytes) {
    blockBits = Integer.numberOfTrailingZeros(blockBytes / Integer.BYTES);
    indexBits = SLAB_BITS - blockBits;
    indexMask = (1 << indexBits) - 1;
  }

  /** A block of zeros. */
  int take() {
    while (uses[lowestWithRoom].taken == indexMask - SPARE_BLOCKS) {
      if (++lowestWithRoom == slabs.length) {
        slabs = Arrays.copyOf(slabs, slabs.length + 1);
        uses = Arrays.copyOf(uses, slabs.length);
        release(lowestWithRoom);
      }
    }
    Use use = uses[lowestWithRoom];
    taken++;
    use.taken++;
    if (use.firstFree == NONE) {
      return extend(lowestWithRoom);
    }
    int block = use.firstFree;
    use.firstFree = getInt(block, 0);
    putInt(block, 0, 0);
    return block;
  }

  /** All but its first int reads as zero from now on. */
  void free(int block) {
    taken--;
    Arrays.fill(slab(block), offset(block), offset(block) + (1 << blockBits), 0);
    Use use = uses[block >>> indexBits];
    putInt(block, 0, use.firstFree);
    use.firstFree = block;
    use.taken--;
    lowestWithRoom = Math.min(lowestWithRoom, block >>> indexBits);
  }

  /** Gives back the slabs that are empty, as after a flood. */
  void shrink() {
    for (int slab = 0; slab < slabs.length; slab++) {
      if (uses[slab].taken == 0) {
        release(slab);
      }
    }
  }

  /** Whether the block can be read, though it may be free. */
  boolean exists(int block) {
    return (block & indexMask) < uses[block >>> indexBits].limit;
  }

  /** The next block that exists, or NONE. */
  int after(int block) {
    for (int next = block + 1; next >>> indexBits < slabs.length; next = (next | indexMask) + 2) {
      if (exists(next)) {
        return next;
      }
    }
    return NONE;
  }

  int taken() {
    return taken;
  }

  int[] slab(int block) {
    return slabs[block >>> indexBits];
  }

  int offset(int block) {
    return ((block & indexMask) << blockBits) - ARRAY_HEADER_INTS;
  }

  /**
   * Java has no prefetch, so this loads that int of each block that is not NONE. The misses overlap
   * only if their loop does next to nothing else. The caller must keep the result, or it is
   * compiled away.
   *
   * @param places where in each block. It is overwritten
   */
  int touch(int[] blocks, int[] places, int count) {
    touchedSlabs = IntArrays.grow(touchedSlabs, count, 0);
    int[] which = touchedSlabs;
    int size = 0;
    for (int i = 0; i < count; i++) {
      which[size] = blocks[i] >>> indexBits;
      places[size] = offset(blocks[i]) + places[i];
      size += blocks[i] == NONE ? 0 : 1;
    }
    int[][] all = slabs;
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += all[which[i]][places[i]];
    }
    return sum;
  }

  /** The same for the first int of each. */
  int touch(int[] blocks, int count) {
    touchedPlaces = IntArrays.grow(touchedPlaces, count, 0);
    Arrays.fill(touchedPlaces, 0, count, 0);
    return touch(blocks, touchedPlaces, count);
  }

  int getInt(int block, int at) {
    return slab(block)[offset(block) + at];
  }

  void putInt(int block, int at, int value) {
    slab(block)[offset(block) + at] = value;
  }

  long getLong(int block, int at) {
    return getLong(slab(block), offset(block) + at);
  }

  void putLong(int block, int at, long value) {
    putLong(slab(block), offset(block) + at, value);
  }

  // For code that finds a block once, and reads or writes several of its fields.

  static long getLong(int[] slab, int offset) {
    return Run.join(slab[offset], slab[offset + 1]);
  }

  static void putLong(int[] slab, int offset, long value) {
    slab[offset] = (int) (value >>> Integer.SIZE);
    slab[offset + 1] = (int) value;
  }

  private void release(int slab) {
    slabs[slab] = new int[0];
    uses[slab] = new Use();
  }

  private int extend(int slab) {
    int index = uses[slab].limit++;
    if (slabs[slab].length < offset(index + 1)) {
      int wholeInts = offset(indexMask - SPARE_BLOCKS + 1);
      int ints = slab == 0 ? Math.min(wholeInts, 2 * offset(index + 1)) : wholeInts;
      slabs[slab] = Arrays.copyOf(slabs[slab], ints);
    }
    return slab << indexBits | index;
  }
}
