package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/**
 * Pages by reporter and page number, with gaps allowed. What is put can be read at once. A damaged
 * page is never returned: it reads as missing, and from then on is missing for every method.
 *
 * <p>Numbers are from 1 and below 2^48. A liar chooses its own, so a jump must cost no space.
 */
public interface Shelf {
  /** A real disk keeps each stretch of so many page numbers in one file. */
  int VOLUME_PAGES = 4_096;

  /** Stores a page, in place of any with that number. */
  void put(int reporter, long number, byte[] page);

  byte @Nullable [] get(int reporter, long number);

  /** The highest number held, or 0. */
  long highest(int reporter);

  /** The lowest number held that is at least {@code from}, or 0. */
  long ceiling(int reporter, long from);

  /** The lowest number, at least {@code from}, that is neither held nor archived. */
  long firstMissing(int reporter, long from);

  /** Whether reads have held up this turn of the core so long that a batch had better end. */
  default boolean isSlow() {
    return false;
  }

  /** The last of the archived pages that begin with this one, or 0. */
  default long archivedThrough(int reporter, long from) {
    long held = ceiling(reporter, from);
    long end = Math.min(firstMissing(reporter, from), held == 0 ? Long.MAX_VALUE : held);
    return end > from ? end - 1 : 0;
  }
}
