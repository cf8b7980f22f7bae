package repmesh.node.store;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps a flood from pushing other logs' pages out of the spool. Once a segment has its part of the
 * room, it takes only records of logs that have little in it.
 */
final class SpoolShares {
  /** With a quarter more for the modest logs, the 12 minutes of evidence then fit. */
  private static final int SEGMENTS = 16;

  /** Pages go to the segment of their arrival, or the next. */
  private static final int OPEN_SEGMENTS = 2;

  private static final class Use {
    final Int2LongOpenHashMap bytesByLog = new Int2LongOpenHashMap();
    long bytes;
  }

  private final NavigableMap<Long, Use> uses = new TreeMap<>();

  boolean admits(long segment, int log, int bytes, long roomBytes) {
    Use use = uses.get(segment);
    if (use == null) {
      uses.headMap(segment - OPEN_SEGMENTS).clear();
      use = new Use();
      uses.put(segment, use);
    }
    long partBytes = roomBytes / SEGMENTS;
    long ofLog = use.bytesByLog.addTo(log, 0);
    boolean fits = use.bytes <= partBytes || ofLog <= partBytes / 4 / use.bytesByLog.size();
    if (fits) {
      use.bytes += bytes;
      use.bytesByLog.put(log, ofLog + bytes);
    }
    return fits;
  }
}
