package repmesh.core.evidence;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * Blocks of one size, numbered from 1, in slabs that the collector need neither trace nor copy. The
 * first slab starts small. The lowest slabs are used first, so the rest drain after a flood.
 */
final class BlockPool {
  static final int NONE = 0;
  static final long MAX_48 = (1L << 48) - 1;

  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * A slab fills whole regions of the heap, and its header takes the place of its first block, so
   * blocks begin on cache lines. The headers all compete for one cache set, so slabs are few.
   */
  private static final int SLAB_BITS = 24;

  private static final int ARRAY_HEADER_BYTES = 12;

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
  private byte[][] slabs = {new byte[0]};
  private Use[] uses = {new Use()};

  /** The slabs below this one are full. */
  private int lowestWithRoom;

  private int taken;

  BlockPool(int blockBytes) {
    blockBits = Integer.numberOfTrailingZeros(blockBytes);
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

  /** All but its first four bytes read as zeros from now on. */
  void free(int block) {
    taken--;
    Arrays.fill(slab(block), offset(block), offset(block) + (1 << blockBits), (byte) 0);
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

  long takenBytes() {
    return (long) taken << blockBits;
  }

  byte[] slab(int block) {
    return slabs[block >>> indexBits];
  }

  int offset(int block) {
    return ((block & indexMask) << blockBits) - ARRAY_HEADER_BYTES;
  }

  /**
   * Java has no prefetch, so this loads a byte of each block that is not NONE. The misses overlap
   * only if the loop does little else. The caller must keep the result, or it is compiled away.
   */
  int touch(int[] blocks, int count) {
    byte[][] all = slabs;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int block = blocks[i];
      if (block != NONE) {
        sum += all[block >>> indexBits][offset(block)];
      }
    }
    return sum;
  }

  IntBuffer ints(int block) {
    return ByteBuffer.wrap(slab(block), offset(block), 1 << blockBits)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer();
  }

  int getByte(int block, int at) {
    return slab(block)[offset(block) + at] & 0xff;
  }

  void putByte(int block, int at, int value) {
    slab(block)[offset(block) + at] = (byte) value;
  }

  char getChar(int block, int at) {
    return (char) CHAR.get(slab(block), offset(block) + at);
  }

  void putChar(int block, int at, char value) {
    CHAR.set(slab(block), offset(block) + at, value);
  }

  int getInt(int block, int at) {
    return (int) INT.get(slab(block), offset(block) + at);
  }

  void putInt(int block, int at, int value) {
    INT.set(slab(block), offset(block) + at, value);
  }

  long getLong(int block, int at) {
    return (long) LONG.get(slab(block), offset(block) + at);
  }

  void putLong(int block, int at, long value) {
    LONG.set(slab(block), offset(block) + at, value);
  }

  long get48(int block, int at) {
    return get48(slab(block), offset(block) + at);
  }

  // For code that finds a block once, and reads or writes several of its fields.

  static int getInt(byte[] slab, int offset) {
    return (int) INT.get(slab, offset);
  }

  static void putInt(byte[] slab, int offset, int value) {
    INT.set(slab, offset, value);
  }

  static long getLong(byte[] slab, int offset) {
    return (long) LONG.get(slab, offset);
  }

  /** Not from the first two bytes of a block. */
  static long get48(byte[] slab, int offset) {
    return (long) LONG.get(slab, offset - Character.BYTES) >>> Character.SIZE;
  }

  void put48(int block, int at, long value) {
    put48(slab(block), offset(block) + at, value);
  }

  static void put48(byte[] slab, int offset, long value) {
    INT.set(slab, offset, (int) value);
    CHAR.set(slab, offset + Integer.BYTES, (char) (value >>> Integer.SIZE));
  }

  private void release(int slab) {
    slabs[slab] = new byte[0];
    uses[slab] = new Use();
  }

  private int extend(int slab) {
    int index = uses[slab].limit++;
    if (slabs[slab].length < offset(index + 1)) {
      int wholeBytes = offset(indexMask - SPARE_BLOCKS + 1);
      int bytes = slab == 0 ? Math.min(wholeBytes, 2 * offset(index + 1)) : wholeBytes;
      slabs[slab] = Arrays.copyOf(slabs[slab], bytes);
    }
    return slab << indexBits | index;
  }
}
