package repmesh.core.evidence;

import static repmesh.core.evidence.PagePool.PAGE_BITS;
import static repmesh.core.evidence.PagePool.PAGE_WORDS;

import java.util.Arrays;

/** Fields of 1 to 64 bits with nothing between them, in pooled pages. Low bits come first. */
final class BitVector {
  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_BITS);

  private final PagePool pool;
  private long[][] pages = new long[4][];

  /** It always has the word of the next bit to be appended, and the rest of that word is zero. */
  private long[] lastPage;

  private int size;

  BitVector(PagePool pool) {
    this.pool = pool;
    lastPage = pool.take();
    lastPage[0] = 0;
    pages[0] = lastPage;
  }

  /** In bits. */
  int size() {
    return size;
  }

  /** The 64 bits from there on. Those beyond the end may be anything. */
  long peek(int at) {
    long[] page = pages[at >>> PAGE_SHIFT];
    int word = wordOf(at);
    long next = word + 1 < PAGE_WORDS ? page[word + 1] : firstWordAfter(at);
    return (page[word] >>> at) | (next << 1 << ~at);
  }

  long get(int at, int width) {
    return peek(at) & mask(width);
  }

  /** Overwrites a field. The value must fit its width. */
  void set(int at, int width, long value) {
    long[] page = pages[at >>> PAGE_SHIFT];
    page[wordOf(at)] = (page[wordOf(at)] & ~(mask(width) << at)) | (value << at);
    int written = Long.SIZE - at % Long.SIZE;
    if (written < width) {
      set(at + written, width - written, value >>> written);
    }
  }

  /** The value must fit its width. */
  void append(long value, int width) {
    int at = size;
    size = Math.addExact(size, width);
    lastPage[wordOf(at)] |= value << at;
    if (wordOf(size) != wordOf(at)) {
      if (wordOf(size) == 0) {
        addPage();
      }
      lastPage[wordOf(size)] = value >>> 1 >>> ~at;
    }
  }

  /** Gives the pages back. Nothing may be called after this. */
  void release() {
    for (int page = 0; page <= size >>> PAGE_SHIFT; page++) {
      pool.give(pages[page]);
    }
  }

  static long mask(int width) {
    return -1L >>> -width;
  }

  private long firstWordAfter(int at) {
    int page = (at >>> PAGE_SHIFT) + 1;
    return page <= size >>> PAGE_SHIFT ? pages[page][0] : 0;
  }

  private void addPage() {
    int page = size >>> PAGE_SHIFT;
    pages = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
    lastPage = pool.take();
    pages[page] = lastPage;
  }

  private static int wordOf(int at) {
    return (at >>> 6) & (PAGE_WORDS - 1);
  }
}
