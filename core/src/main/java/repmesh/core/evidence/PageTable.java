package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

/**
 * The reporter and stamp of each page that has verdicts here, numbered in the order of arrival. A
 * packed verdict is the low bits of that number, and a confidence.
 */
final class PageTable {
  private static final int ID_BITS = Integer.SIZE - VerdictBuffer.CONFIDENCE_BITS;
  private static final int ID_MASK = (1 << ID_BITS) - 1;
  private static final int CHUNK_BITS = 12;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;
  private static final int SOURCE_BITS = 21;
  private static final int LEAST_ROWS = 1 << 10;

  /** A page's source is its reporter, with this bit if the page is only a restored verdict. */
  static final int RESTORED = 1 << (SOURCE_BITS - 1);

  /** So that every node, and every test, soon sees the numbers wrap. */
  private static final long FIRST_PAGE = ID_MASK - 100;

  /** The pages that no longer count, as of some moment. None is {@code limit} after the first. */
  record Dead(long first, long[] bits, int limit) {
    static final Dead NONE = new Dead(0, new long[0], 0);

    /** The place of the verdict's page after the first. */
    int placeOf(int verdict) {
      return ((verdict >>> VerdictBuffer.CONFIDENCE_BITS) - (int) first) & ID_MASK;
    }

    boolean has(int place) {
      return place < limit && (bits[place >>> 6] >>> place & 1) != 0;
    }
  }

  private static final class Chunk {
    long oldestMillis = Long.MAX_VALUE;

    /** No page of this chunk or an earlier one is newer. */
    long ceilingMillis;
  }

  /** One ring, so that a tally's misses overlap. Its length is a power of two. */
  private long[] rows = new long[LEAST_ROWS];

  private final Chunk[] chunks = new Chunk[1 << (ID_BITS - CHUNK_BITS)];
  private long first = FIRST_PAGE;
  private long next = FIRST_PAGE;
  private long newestMillis = NEVER;

  static int pack(long page, int confidence) {
    return (int) page << VerdictBuffer.CONFIDENCE_BITS | confidence;
  }

  static long row(int source, long stampMillis) {
    return stampMillis << SOURCE_BITS | source;
  }

  static int sourceIn(long row) {
    return (int) row & ((1 << SOURCE_BITS) - 1);
  }

  static int reporterIn(long row) {
    return (int) row & (RESTORED - 1);
  }

  static long stampMillisIn(long row) {
    return row >>> SOURCE_BITS;
  }

  long add(int source, long stampMillis) {
    int index = chunkOf(next);
    if (chunks[index] == null) {
      chunks[index] = new Chunk();
    }
    if (size() == rows.length) {
      resize(2 * rows.length);
    }
    rows[(int) next & (rows.length - 1)] = row(source, stampMillis);
    newestMillis = Math.max(newestMillis, stampMillis);
    chunks[index].oldestMillis = Math.min(chunks[index].oldestMillis, stampMillis);
    chunks[index].ceilingMillis = newestMillis;
    return next++;
  }

  /** The number that the next page will get. */
  long next() {
    return next;
  }

  long newestMillis() {
    return newestMillis;
  }

  /** The verdicts of those pages never count. */
  void strike(long from, long until) {
    for (long page = from; page < until; page++) {
      rows[(int) page & (rows.length - 1)] = 0;
      chunks[chunkOf(page)].oldestMillis = NEVER;
    }
  }

  long size() {
    return next - first;
  }

  long rowOf(int verdict) {
    return rows[verdict >>> VerdictBuffer.CONFIDENCE_BITS & (rows.length - 1)];
  }

  /** This loop does nothing else than load, so that its misses overlap. */
  void rowsOf(int[] verdicts, int first, int count, long[] into, int at) {
    long[] ring = rows;
    for (int i = 0; i < count; i++) {
      into[at + i] =
          ring[verdicts[first + i] >>> VerdictBuffer.CONFIDENCE_BITS & (ring.length - 1)];
    }
  }

  /** No verdict that came with this one or before it is newer. */
  long ceilingMillisOf(int verdict) {
    return chunks[verdict >>> (VerdictBuffer.CONFIDENCE_BITS + CHUNK_BITS)].ceilingMillis;
  }

  /** No verdict that came with this one or after it is older. */
  long floorMillisOf(int verdict) {
    long oldestMillis = Long.MAX_VALUE;
    long page = first + (((verdict >>> VerdictBuffer.CONFIDENCE_BITS) - (int) first) & ID_MASK);
    for (; page < next; page = (page | CHUNK_MASK) + 1) {
      oldestMillis = Math.min(oldestMillis, chunks[chunkOf(page)].oldestMillis);
    }
    return oldestMillis;
  }

  /** No page of the older half is newer. */
  long middleMillis() {
    return chunks[chunkOf(first + size() / 2)].ceilingMillis;
  }

  boolean cameBefore(int verdict, long page) {
    return (((verdict >>> VerdictBuffer.CONFIDENCE_BITS) - (int) first) & ID_MASK) < page - first;
  }

  Dead findDead(Retention retention) {
    long sureMillis = Math.max(retention.horizonMillis(), retention.highestFloorMillis());
    long[] bits = new long[(int) Math.ceilDiv(size(), Long.SIZE)];
    int limit = 0;
    for (long page = first; page < next; page++) {
      if (chunks[chunkOf(page)].oldestMillis >= sureMillis) {
        page |= CHUNK_MASK;
      } else if (!retention.counts(rowOf(pack(page, 0)))) {
        int place = (int) (page - first);
        bits[place >>> 6] |= 1L << place;
        limit = place + 1;
      }
    }
    return new Dead(first, bits, limit);
  }

  /** No verdict names any of those now. */
  void forget(Dead dead) {
    for (int place = 0; dead.has(place); place++) {
      if ((++first & CHUNK_MASK) == 0) {
        chunks[chunkOf(first - 1)] = null;
      }
    }
    if (size() < rows.length / 4 && rows.length > LEAST_ROWS) {
      resize(rows.length / 2);
    }
  }

  private void resize(int length) {
    long[] before = rows;
    rows = new long[length];
    for (long page = first; page < next; page++) {
      rows[(int) page & (length - 1)] = before[(int) page & (before.length - 1)];
    }
  }

  private static int chunkOf(long page) {
    return ((int) page & ID_MASK) >>> CHUNK_BITS;
  }
}
