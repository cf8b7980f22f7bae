package repmesh.core.evidence;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Blocks of one size, numbered from 1, in slabs that the collector need neither trace nor copy. The
 * first slab starts small. Freed blocks are used again, and slabs are never given back.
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

  private final int blockBits;
  private final int indexBits;
  private final int indexMask;
  private byte[][] slabs = {new byte[0]};
  private int limit = 1;
  private int firstFree = NONE;
  private int taken;

  BlockPool(int blockBytes) {
    blockBits = Integer.numberOfTrailingZeros(blockBytes);
    indexBits = SLAB_BITS - blockBits;
    indexMask = (1 << indexBits) - 1;
  }

  /** A block of zeros. */
  int take() {
    taken++;
    if (firstFree == NONE) {
      return extend();
    }
    int block = firstFree;
    firstFree = getInt(block, 0);
    putInt(block, 0, 0);
    return block;
  }

  /** All but its first four bytes read as zeros from now on. */
  void free(int block) {
    taken--;
    Arrays.fill(slab(block), offset(block), offset(block) + (1 << blockBits), (byte) 0);
    putInt(block, 0, firstFree);
    firstFree = block;
  }

  /** The next block that has ever been taken, or NONE. */
  int after(int block) {
    int next = usableFrom(block + 1);
    return next < limit ? next : NONE;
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

  private int usableFrom(int block) {
    return (block & indexMask) > indexMask - SPARE_BLOCKS ? (block | indexMask) + 2 : block;
  }

  private int extend() {
    int block = usableFrom(limit);
    limit = block + 1;
    int slabBytes = offset(indexMask - SPARE_BLOCKS + 1);
    if (block >>> indexBits == slabs.length) {
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      slabs[slabs.length - 1] = new byte[slabBytes];
    } else if (slab(block).length < offset(block + 1)) {
      slabs[0] = Arrays.copyOf(slabs[0], Math.min(slabBytes, 2 * offset(block + 1)));
    }
    return block;
  }
}
