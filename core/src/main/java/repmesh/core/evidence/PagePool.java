package repmesh.core.evidence;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The memory of one store: numbered pages of one size, cut from slabs. The first slabs are small,
 * and the later ones so large that the collector never copies them.
 *
 * <p>The lowest free page is always the next to be taken. Every page is given back within a sweep,
 * so a store that shrinks empties its last slabs, and they are dropped.
 */
final class PagePool {
  static final int PAGE_WORDS = 256;
  static final int PAGE_BITS = PAGE_WORDS * Long.SIZE;

  /** A page's number is its slab's, then so many bits for its place there. */
  private static final int PLACE_BITS = 9;

  /** With the array's header, this many fill one of G1's regions of 1 MiB. */
  private static final int MOST_PAGES_PER_SLAB = (1 << PLACE_BITS) - 1;

  private static final int FIRST_SLAB_PAGES = 4;

  /** Empty slabs that are kept, so that a store of steady size leaves no garbage. */
  private static final int SPARE_SLABS = 2;

  private final BitSet free = new BitSet();
  private final BitSet taken = new BitSet();
  private long[][] slabs = {};

  /** No lower page is free. */
  private int lowestFree;

  private int used;

  /** The page may hold anything. */
  int take() {
    int page = free.nextSetBit(lowestFree);
    if (page < 0) {
      page = addSlab();
    }
    free.clear(page);
    taken.set(page);
    lowestFree = page;
    used++;
    return page;
  }

  void give(int page) {
    free.set(page);
    taken.clear(page);
    lowestFree = Math.min(lowestFree, page);
    used--;
    int wanted = ((taken.length() - 1) >> PLACE_BITS) + 1 + SPARE_SLABS;
    if (wanted < slabs.length) {
      free.clear(wanted << PLACE_BITS, slabs.length << PLACE_BITS);
      slabs = Arrays.copyOf(slabs, wanted);
    }
  }

  long[] slabOf(int page) {
    return slabs[page >>> PLACE_BITS];
  }

  /** Where the page's words begin in its slab. */
  static int startOf(int page) {
    return (page & MOST_PAGES_PER_SLAB) * PAGE_WORDS;
  }

  long usedBytes() {
    return (long) used * PAGE_WORDS * Long.BYTES;
  }

  /** With the pages that are free. */
  long slabBytes() {
    return Arrays.stream(slabs).mapToLong(slab -> (long) slab.length * Long.BYTES).sum();
  }

  /** Returns its first page. */
  private int addSlab() {
    int slab = slabs.length;
    int pages = Math.min(MOST_PAGES_PER_SLAB, FIRST_SLAB_PAGES << Math.min(slab, PLACE_BITS));
    slabs = Arrays.copyOf(slabs, slab + 1);
    slabs[slab] = new long[pages * PAGE_WORDS];
    free.set(slab << PLACE_BITS, (slab << PLACE_BITS) + pages);
    return slab << PLACE_BITS;
  }
}
