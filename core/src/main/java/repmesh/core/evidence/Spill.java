package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Every mark of one cellar, in buckets by key. A bucket is a buffer that is written out whenever it
 * is full. Each chunk begins with the position and time of the one before, so memory needs no
 * index. Pairs of a key and a mark follow.
 */
final class Spill {

  private static final int LINK_WORDS = 2;

  private final Spool spool;
  private final Layout layout;
  private final int chunkWords;
  private final long[] buffers;
  private final int[] filled;
  private long appendedMillis;

  private interface ChunkVisitor {
    void visit(long[] words, int start, int length);
  }

  Spill(Spool spool, Layout layout) {
    this.spool = spool;
    this.layout = layout;
    this.chunkWords = layout.chunkWords();
    this.filled = new int[layout.buckets()];
    this.buffers = new long[filled.length * chunkWords];
    Arrays.fill(filled, LINK_WORDS);
  }

  void append(long key, long mark, long nowMillis) {
    if (spool.isOver(appendedMillis, nowMillis)) {
      // A mark's time cannot be told if it is left here for months.
      Arrays.fill(filled, LINK_WORDS);
    }
    appendedMillis = nowMillis;
    int bucket = bucketOf(key);
    int start = bucket * chunkWords;
    buffers[start + filled[bucket]++] = key;
    buffers[start + filled[bucket]++] = mark;
    if (filled[bucket] == chunkWords) {
      System.arraycopy(buffers, start, spool.chunk(), 0, chunkWords);
      buffers[start] = spool.write(spool.chunk(), chunkWords);
      buffers[start + 1] = nowMillis;
      filled[bucket] = LINK_WORDS;
    }
  }

  /** Loads the place where the key's next mark will go. */
  long touch(long key) {
    int bucket = bucketOf(key);
    return buffers[bucket * chunkWords + filled[bucket] + 1];
  }

  long touchAll() {
    return Prefetch.touchAll(buffers);
  }

  /** Adds the marks of a key to the list, the last to arrive first. */
  void collect(long key, LongArrayList marks, long nowMillis) {
    read(key, (words, start, length) -> collect(key, words, start, length, marks), nowMillis);
  }

  /** The same in one reading for several keys, which share the bucket of {@code key}. */
  void collectAll(long key, Long2ObjectMap<LongArrayList> marksByKey, long nowMillis) {
    read(
        key,
        (words, start, length) -> {
          for (int i = start + length - 2; i >= start + LINK_WORDS; i -= 2) {
            LongArrayList marks = marksByKey.get(words[i]);
            if (marks != null) {
              marks.add(words[i + 1]);
            }
          }
        },
        nowMillis);
  }

  private void read(long key, ChunkVisitor visitor, long nowMillis) {
    if (spool.isOver(appendedMillis, nowMillis)) {
      return;
    }
    int bucket = bucketOf(key);
    int start = bucket * chunkWords;
    visitor.visit(buffers, start, filled[bucket]);
    long[] chunk = spool.chunk();
    boolean more = spool.read(buffers[start], chunkWords, buffers[start + 1], nowMillis);
    for (; more; more = spool.read(chunk[0], chunkWords, chunk[1], nowMillis)) {
      visitor.visit(chunk, 0, chunkWords);
    }
  }

  private static void collect(long key, long[] words, int start, int length, LongArrayList marks) {
    for (int i = start + length - 2; i >= start + LINK_WORDS; i -= 2) {
      if (words[i] == key) {
        marks.add(words[i + 1]);
      }
    }
  }

  private int bucketOf(long key) {
    return layout.bucketOf(key);
  }
}
