package repmesh.core.evidence;

import static repmesh.core.evidence.PagePool.PAGE_BITS;
import static repmesh.core.evidence.PagePool.PAGE_WORDS;

import java.util.Arrays;

/** Fields of 1 to 64 bits with nothing between them, in pooled pages. Low bits come first. */
final class BitVector {
  static final int CACHE_LINE_BITS = 512;

  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_BITS);

  private final PagePool pool;
  private int[] pages = new int[4];
  private int size;

  /** The word of the next bit to be appended. It always exists, and the rest of it is zero. */
  private long[] lastSlab;

  private int lastWord;

  BitVector(PagePool pool) {
    this.pool = pool;
    lastSlab = addPage();
    lastSlab[lastWord] = 0;
  }

  /** In bits. */
  int size() {
    return size;
  }

  /** The 64 bits from there on. Those beyond the end may be anything. */
  long peek(int at) {
    int page = pages[at >>> PAGE_SHIFT];
    long[] slab = pool.slabOf(page);
    int word = PagePool.startOf(page) + wordOf(at);
    long next = wordOf(at) + 1 < PAGE_WORDS ? slab[word + 1] : firstWordAfter(at);
    return (slab[word] >>> at) | (next << 1 << ~at);
  }

  /** The whole word in which that bit lies. It is so little code that many loads overlap. */
  long word(int at) {
    int page = pages[at >>> PAGE_SHIFT];
    return pool.slabOf(page)[PagePool.startOf(page) + wordOf(at)];
  }

  long get(int at, int width) {
    return peek(at) & mask(width);
  }

  /** Overwrites a field. The value must fit its width. */
  void set(int at, int width, long value) {
    int page = pages[at >>> PAGE_SHIFT];
    long[] slab = pool.slabOf(page);
    int word = PagePool.startOf(page) + wordOf(at);
    slab[word] = (slab[word] & ~(mask(width) << at)) | (value << at);
    int written = Long.SIZE - at % Long.SIZE;
    if (written < width) {
      set(at + written, width - written, value >>> written);
    }
  }

  /** The value must fit its width. */
  void append(long value, int width) {
    int at = size;
    size = Math.addExact(size, width);
    lastSlab[lastWord] |= value << at;
    long overflow = value >>> 1 >>> ~at;
    if (wordOf(at) + 1 < PAGE_WORDS) {
      // Whether a field ends in the next word is as good as random, so there is no branch on that.
      lastSlab[lastWord + 1] = overflow;
      lastWord += wordOf(size) - wordOf(at);
    } else if (wordOf(size) == 0) {
      lastSlab = addPage();
      lastSlab[lastWord] = overflow;
    }
  }

  /** Loads the place where the next field will go. */
  long touchEnd() {
    return lastSlab[lastWord];
  }

  /** Loads a word of each cache line between the two. */
  long touch(int from, int to) {
    long sum = 0;
    for (int at = from; at < to; at += CACHE_LINE_BITS) {
      sum += word(at);
    }
    return sum;
  }

  /** Gives the pages back. Nothing may be called after this. */
  void release() {
    for (int index = 0; index <= size >>> PAGE_SHIFT; index++) {
      pool.give(pages[index]);
    }
  }

  static long mask(int width) {
    return -1L >>> -width;
  }

  private long firstWordAfter(int at) {
    int index = (at >>> PAGE_SHIFT) + 1;
    return index <= size >>> PAGE_SHIFT
        ? pool.slabOf(pages[index])[PagePool.startOf(pages[index])]
        : 0;
  }

  /** Returns its slab. */
  private long[] addPage() {
    int index = size >>> PAGE_SHIFT;
    pages = index < pages.length ? pages : Arrays.copyOf(pages, 2 * index);
    pages[index] = pool.take();
    lastWord = PagePool.startOf(pages[index]);
    return pool.slabOf(pages[index]);
  }

  private static int wordOf(int at) {
    return (at >>> 6) & (PAGE_WORDS - 1);
  }
}
