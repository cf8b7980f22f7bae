package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import repmesh.core.host.Scratch;

/**
 * One prefix's own place on the disk. A bucket of a {@link Spill} is mostly other prefixes' marks,
 * which is too dear for a dossier that is read again and again.
 *
 * <p>It is a chain of chunks, the newest still in memory. Each begins with the position of the one
 * before, and then the time and length of that one.
 */
final class Folder {
  static final int LINK_WORDS = 2;
  private static final int LENGTH_BITS = 11;

  /** With more short chunks than this, writing the dossier afresh pays for itself. */
  private static final int MOST_SHORT_CHUNKS = 4;

  /** When the dossier is next to be read, to see whether it is still worth a folder. */
  long checkAtMillis;

  private final long[] loose;
  private int filled = LINK_WORDS;
  private int shortChunks;

  Folder(int looseWords) {
    loose = new long[looseWords];
  }

  void append(long mark, Spool spool, long nowMillis) {
    loose[filled++] = mark;
    if (filled == loose.length) {
      link(loose, filled, spool, nowMillis);
      filled = LINK_WORDS;
      shortChunks++;
    }
  }

  /** Loads the place where the next mark will go. */
  long touch() {
    return loose[filled];
  }

  /** Adds all its marks to the list, the last to arrive first. */
  void collect(LongArrayList marks, Spool spool, long nowMillis) {
    long[] chunk = loose;
    for (int length = filled; length > 0; chunk = spool.chunk()) {
      for (int i = length - 1; i >= LINK_WORDS; i--) {
        marks.add(chunk[i]);
      }
      long writtenMillis = chunk[1] >>> LENGTH_BITS;
      length = (int) chunk[1] & ((1 << LENGTH_BITS) - 1);
      length = length > 0 && spool.read(chunk[0], length, writtenMillis, nowMillis) ? length : 0;
    }
  }

  boolean isScattered() {
    return shortChunks > MOST_SHORT_CHUNKS;
  }

  /** From now on it holds just what the dossier does, which must not be shelved. */
  void rewrite(Dossier dossier, Spool spool, long nowMillis) {
    loose[1] = 0;
    filled = LINK_WORDS;
    shortChunks = 0;
    long[] chunk = spool.chunk();
    for (int from = 0, count; from < dossier.size(); from += count) {
      count = Math.min(dossier.size() - from, Scratch.MAX_WORDS - LINK_WORDS);
      System.arraycopy(loose, 0, chunk, 0, LINK_WORDS);
      dossier.copy(from, chunk, LINK_WORDS, count);
      link(chunk, LINK_WORDS + count, spool, nowMillis);
    }
  }

  private void link(long[] chunk, int length, Spool spool, long nowMillis) {
    loose[0] = spool.write(chunk, length);
    loose[1] = nowMillis << LENGTH_BITS | length;
  }
}
