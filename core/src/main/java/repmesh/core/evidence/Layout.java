package repmesh.core.evidence;

import repmesh.core.host.Scratch;

/**
 * How the memory for evidence is shared out. Until it is full, dossiers have all of it.
 *
 * @param tabSets the sets of {@link Tabs} in each cellar
 * @param overflowCells the cells of each cellar's {@link Overflow}
 * @param buckets the buckets of each cellar's {@link Spill}
 * @param chunkWords the length of a bucket's buffer, and of a chunk on the disk
 * @param cacheBytes for the dossiers that have been read back
 */
record Layout(
    long memoryBytes,
    int drawers,
    int tabSets,
    int overflowCells,
    int buckets,
    int chunkWords,
    long cacheBytes) {
  /** Few enough that what leads to their tables stays in the processor's cache. */
  private static final int MAX_DRAWERS = 128;

  private static final int MAX_BUCKETS = 16_384;
  private static final int DRAWER_BYTES = 160 << 10;
  private static final int BYTES_PER_BUCKET = 10 << 10;

  static Layout of(long memoryBytes) {
    int drawers = Math.clamp(memoryBytes / DRAWER_BYTES, 1, MAX_DRAWERS);
    long tenth = memoryBytes / drawers / 10;
    int buckets = Math.clamp(memoryBytes / drawers / BYTES_PER_BUCKET, 16, MAX_BUCKETS / drawers);
    int chunkRecords = Math.clamp(2 * tenth / buckets / 16, 3, Scratch.MAX_WORDS / 2);
    return new Layout(
        memoryBytes,
        drawers,
        Math.clamp(3 * tenth / Tabs.SET_BYTES, 1, 1 << 16),
        Math.clamp(tenth / Overflow.CELL_BYTES, 1, 1 << 16),
        buckets,
        2 * chunkRecords,
        memoryBytes / 8);
  }

  /**
   * What dossiers may take before any go to the disk. Both are in memory while they move, so a mesh
   * that only a flood can fill moves sooner.
   */
  long residentBytes(int seats) {
    return (long) (memoryBytes * Math.clamp(seats / 100.0, 0.6, 1));
  }

  int bucketOf(long key) {
    return place(key, 1, buckets);
  }

  /** The length of the chunk that a {@link Folder} has in memory. */
  int looseWords() {
    return Math.clamp(chunkWords / 4, 4, 32);
  }

  /** One of {@code count} places, by 16 bits of a key. Each use of the key has its own bits. */
  static int place(long key, int quarter, int count) {
    return (int) ((((key >>> (16 * quarter)) & 0xffff) * count) >>> 16);
  }
}
