package repmesh.core.evidence;

import static repmesh.core.evidence.VerdictBuffer.CONFIDENCE_BITS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the runs in one record of a file, a key at a time. A run has its counts of keys and
 * verdicts, and then each key. That has its order, a byte of flags, what those announce, and its
 * verdicts in fields of one width: how far the page is after the one before, and the confidence.
 */
final class PackedRun {
  private static final int WIDTH_MASK = 0x3f;
  private static final int HAS_LOW = 0x40;

  /** Else the count is a byte. */
  private static final int IS_LONG = 0x80;

  private static final int MOST_KEY_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;

  /** Fields are read eight bytes at a time, which the record's tag leaves room for. */
  private final ByteBuffer bytes;

  private final long firstPage;
  private int keysLeft;
  private long order;
  private long low;
  private int count;
  private int width;

  PackedRun(byte[] record, long firstPage) {
    bytes = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
    this.firstPage = firstPage;
  }

  /** Adds the run's verdicts of those pages. Returns that buffer, or a larger one. */
  static ByteBuffer write(Run run, PageTable pages, long firstPage, long untilPage, ByteBuffer to) {
    int most = 2 * Long.BYTES + run.keyCount() * MOST_KEY_BYTES + run.size() * Integer.BYTES;
    ByteBuffer out =
        to.remaining() >= most ? to : ByteBuffer.allocate(to.position() + 2 * most).put(to.flip());
    int header = out.order(ByteOrder.LITTLE_ENDIAN).position();
    out.position(header + 2 * Integer.BYTES);
    int[] verdicts = run.verdicts();
    int keys = 0;
    int size = 0;
    for (int key = 0; key < run.keyCount(); key++) {
      int first = run.start(key);
      int end = run.end(key);
      while (end > first && !pages.cameBefore(verdicts[end - 1], untilPage)) {
        end--;
      }
      int start = end;
      while (start > first && !pages.cameBefore(verdicts[start - 1], firstPage)) {
        start--;
      }
      if (start < end) {
        writeKey(run, key, start, end, PageTable.pack(firstPage, 0), out);
        keys++;
        size += end - start;
      }
    }
    return out.putInt(header, keys).putInt(header + Integer.BYTES, size);
  }

  /** Makes one run of the next in each record. The records are in the order of their pages. */
  static void mergeNext(List<PackedRun> records, Run into) {
    PackedRun[] parts = records.toArray(PackedRun[]::new);
    int keys = 0;
    int size = 0;
    for (PackedRun part : parts) {
      part.keysLeft = part.bytes.getInt() + 1;
      size += part.bytes.getInt();
      keys += part.keysLeft;
      part.nextKey();
    }
    into.clear(keys, size);
    for (PackedRun least = leastOf(parts); least != null; least = leastOf(parts)) {
      long order = least.order;
      long low = least.low;
      for (PackedRun part : parts) {
        if (part.order == order && part.low == low && part.keysLeft > 0) {
          part.unpack(into.verdicts(), into.size());
          into.resize(into.keyCount(), into.size() + part.count);
          part.nextKey();
        }
      }
      into.endKey(order, low);
    }
  }

  private static @Nullable PackedRun leastOf(PackedRun[] parts) {
    PackedRun least = null;
    for (PackedRun part : parts) {
      if (part.keysLeft > 0
          && (least == null || Run.compare(part.order, part.low, least.order, least.low) < 0)) {
        least = part;
      }
    }
    return least;
  }

  private static void writeKey(Run run, int key, int start, int end, int base, ByteBuffer out) {
    int[] verdicts = run.verdicts();
    int widest = verdicts[start] - base;
    for (int at = start + 1; at < end; at++) {
      widest |= verdicts[at] - pageOf(verdicts[at - 1]);
    }
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(widest);
    boolean isLong = end - start > Byte.MAX_VALUE;
    long low = run.low(key);
    out.putLong(run.order(key));
    out.put((byte) (width | (low != 0 ? HAS_LOW : 0) | (isLong ? IS_LONG : 0)));
    if (low != 0) {
      out.putLong(low);
    }
    var _ = isLong ? out.putInt(end - start) : out.put((byte) (end - start));
    int position = out.position();
    long pending = 0;
    int bits = 0;
    for (int at = start, before = base; at < end; before = pageOf(verdicts[at++])) {
      pending |= Integer.toUnsignedLong(verdicts[at] - before) << bits;
      bits += width;
      out.putLong(position, pending);
      position += bits >>> 3;
      pending >>>= bits & ~7;
      bits &= 7;
    }
    out.position(position + (bits + 7) / Byte.SIZE);
  }

  private static int pageOf(int verdict) {
    return verdict & (-1 << CONFIDENCE_BITS);
  }

  private void nextKey() {
    if (--keysLeft > 0) {
      order = bytes.getLong();
      int flags = bytes.get();
      width = flags & WIDTH_MASK;
      low = (flags & HAS_LOW) != 0 ? bytes.getLong() : 0;
      count = (flags & IS_LONG) != 0 ? bytes.getInt() : bytes.get();
    }
  }

  private void unpack(int[] verdicts, int start) {
    int position = bytes.position();
    long mask = (1L << width) - 1;
    long bit = 0;
    for (int at = start, before = PageTable.pack(firstPage, 0); at < start + count; bit += width) {
      int verdict =
          before + (int) (bytes.getLong(position + (int) (bit >>> 3)) >>> (bit & 7) & mask);
      verdicts[at++] = verdict;
      before = pageOf(verdict);
    }
    bytes.position(position + (int) ((bit + 7) / Byte.SIZE));
  }
}
