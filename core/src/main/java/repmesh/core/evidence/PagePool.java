package repmesh.core.evidence;

import java.util.ArrayDeque;

/**
 * The memory of one store. Pages are all of one size, so any that is freed can be used again, and
 * the collector meets old garbage only when the store shrinks.
 */
final class PagePool {
  static final int PAGE_WORDS = 256;
  static final int PAGE_BITS = PAGE_WORDS * Long.SIZE;

  private static final int LEAST_SPARE = 64;
  private static final int USED_PER_SPARE = 16;

  private final ArrayDeque<long[]> spare = new ArrayDeque<>();
  private int used;

  /** The page may hold anything. */
  long[] take() {
    used++;
    return spare.isEmpty() ? new long[PAGE_WORDS] : spare.removeLast();
  }

  void give(long[] page) {
    used--;
    spare.addLast(page);
    while (spare.size() > LEAST_SPARE + used / USED_PER_SPARE) {
      spare.removeFirst();
    }
  }

  long usedBytes() {
    return (long) used * PAGE_WORDS * Long.BYTES;
  }
}
