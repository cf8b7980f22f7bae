package repmesh.core.evidence;

/**
 * Java has no prefetch, so this loads a byte from each of some places. Their misses overlap only if
 * the loop that loads does nothing else.
 */
final class Prefetch {
  private final byte[][] slabs;
  private final int[] offsets;
  private int size;

  Prefetch(int most) {
    slabs = new byte[most][];
    offsets = new int[most];
  }

  void add(BlockPool pool, int block, int at) {
    slabs[size] = pool.slab(block);
    offsets[size++] = pool.offset(block) + at;
  }

  /** The caller must keep the result, or the loads are compiled away. */
  int load() {
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += slabs[i][offsets[i]];
    }
    size = 0;
    return sum;
  }
}
