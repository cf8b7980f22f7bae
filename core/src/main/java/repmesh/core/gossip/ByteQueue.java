package repmesh.core.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import repmesh.core.bytes.ByteWriter;

/**
 * Bytes that leave in the order in which they came. Its segments are used again, so what lives for
 * some seconds is neither copied by the collector nor left as old garbage.
 */
final class ByteQueue {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int MOST_SPARES = 64;

  private final List<byte[]> segments = new ArrayList<>();
  private final Deque<byte[]> spares = new ArrayDeque<>();
  private long firstSegment;
  private long end;

  /** Returns their position. */
  long add(ByteWriter bytes) {
    for (int done = 0; done < bytes.size(); ) {
      int at = (int) (end % SEGMENT_BYTES);
      if (at == 0) {
        segments.add(spares.isEmpty() ? new byte[SEGMENT_BYTES] : spares.pop());
      }
      int length = Math.min(bytes.size() - done, SEGMENT_BYTES - at);
      bytes.copyTo(done, segments.getLast(), at, length);
      done += length;
      end += length;
    }
    return end - bytes.size();
  }

  long end() {
    return end;
  }

  byte[] copy(long position, int count) {
    byte[] bytes = new byte[count];
    for (int done = 0; done < count; ) {
      byte[] segment = segments.get((int) ((position + done) / SEGMENT_BYTES - firstSegment));
      int at = (int) ((position + done) % SEGMENT_BYTES);
      int length = Math.min(count - done, SEGMENT_BYTES - at);
      System.arraycopy(segment, at, bytes, done, length);
      done += length;
    }
    return bytes;
  }

  void dropBefore(long position) {
    for (; firstSegment < position / SEGMENT_BYTES; firstSegment++) {
      byte[] segment = segments.removeFirst();
      if (spares.size() < MOST_SPARES) {
        spares.push(segment);
      }
    }
  }
}
