package repmesh.mesh.evidence;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Blocks of one size, numbered from 1, in slabs that the collector need neither trace nor copy. The
 * first slab starts small. Freed blocks are used again, and slabs are never given back.
 */
final class BlockPool {
  static final int NONE = 0;
  static final long MAX_48 = (1L << 48) - 1;

  /**
   * A slab fills one region of the heap, and its header takes the place of its first block. So
   * blocks begin on cache lines.
   */
  private static final int SLAB_BITS = 20;

  private static final int ARRAY_HEADER_BYTES = 12;

  /** Leaves room for the longer header of a JVM with other flags than a node's. */
  private static final int SPARE_BLOCKS = 1;

  private final int blockBits;
  private final int indexBits;
  private final int indexMask;

  /** An array's length is at the start of its region, where all would compete for one cache set. */
  private MemorySegment[] slabs = {MemorySegment.ofArray(new byte[0])};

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
    slab(block).asSlice(offset(block), 1L << blockBits).fill((byte) 0);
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

  MemorySegment slab(int block) {
    return slabs[block >>> indexBits];
  }

  long offset(int block) {
    return ((long) (block & indexMask) << blockBits) - ARRAY_HEADER_BYTES;
  }

  int getByte(int block, int at) {
    return slab(block).get(JAVA_BYTE, offset(block) + at) & 0xff;
  }

  void putByte(int block, int at, int value) {
    slab(block).set(JAVA_BYTE, offset(block) + at, (byte) value);
  }

  char getChar(int block, int at) {
    return slab(block).get(JAVA_CHAR_UNALIGNED, offset(block) + at);
  }

  void putChar(int block, int at, char value) {
    slab(block).set(JAVA_CHAR_UNALIGNED, offset(block) + at, value);
  }

  int getInt(int block, int at) {
    return slab(block).get(JAVA_INT_UNALIGNED, offset(block) + at);
  }

  void putInt(int block, int at, int value) {
    slab(block).set(JAVA_INT_UNALIGNED, offset(block) + at, value);
  }

  long getLong(int block, int at) {
    return slab(block).get(JAVA_LONG_UNALIGNED, offset(block) + at);
  }

  void putLong(int block, int at, long value) {
    slab(block).set(JAVA_LONG_UNALIGNED, offset(block) + at, value);
  }

  long get48(int block, int at) {
    return get48(slab(block), offset(block) + at);
  }

  /** Not from the first two bytes of a block. */
  static long get48(MemorySegment slab, long offset) {
    return slab.get(JAVA_LONG_UNALIGNED, offset - Character.BYTES) >>> Character.SIZE;
  }

  void put48(int block, int at, long value) {
    MemorySegment slab = slab(block);
    long offset = offset(block) + at;
    slab.set(JAVA_INT_UNALIGNED, offset, (int) value);
    slab.set(JAVA_CHAR_UNALIGNED, offset + Integer.BYTES, (char) (value >>> Integer.SIZE));
  }

  private int usableFrom(int block) {
    return (block & indexMask) > indexMask - SPARE_BLOCKS ? (block | indexMask) + 2 : block;
  }

  private int extend() {
    int block = usableFrom(limit);
    limit = block + 1;
    int slabBytes = (int) offset(indexMask - SPARE_BLOCKS + 1);
    if (block >>> indexBits == slabs.length) {
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      slabs[slabs.length - 1] = MemorySegment.ofArray(new byte[slabBytes]);
    } else if (slab(block).byteSize() < offset(block + 1)) {
      slabs[0] =
          MemorySegment.ofArray(new byte[(int) Math.min(slabBytes, 2 * offset(block + 1))])
              .copyFrom(slabs[0]);
    }
    return block;
  }
}
