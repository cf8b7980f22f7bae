package repmesh.lab.evidence;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;

/**
 * The rival of evidence on the disk: all of it in memory, at three bytes a verdict. It only files
 * and forgets, so a whole pool built on it would cost more than this does.
 *
 * <p>A prefix has one array: the number of its verdicts, the sum of their confidences, and then for
 * each the seat (12 bits), the stance (1), the confidence in sixteenths (4) and the epoch (7).
 */
final class PackedEvidence {
  private static final int DRAWERS = 1024;
  private static final int HEAD_BYTES = 8;
  private static final int VERDICT_BYTES = 3;
  private static final int EPOCH_MILLIS = 8_000;
  private static final int EPOCH_MASK = 127;

  private final List<Long2ObjectOpenHashMap<byte[]>> drawers =
      Stream.generate(Long2ObjectOpenHashMap<byte[]>::new).limit(DRAWERS).toList();
  private final long keptEpochs;
  private int nextToSweep;

  PackedEvidence(long memoryMillis) {
    keptEpochs = memoryMillis / EPOCH_MILLIS + 1;
  }

  void count(int seat, long stampMillis, News news) {
    for (News.Item item : news.items()) {
      if (item.kind() != Kind.CONFIRM_ATTACK) {
        long key = keyOf(item.prefix());
        var drawer = drawerOf(key);
        byte[] held = drawer.get(key);
        int end = HEAD_BYTES + (held == null ? 0 : VERDICT_BYTES * ByteBuffer.wrap(held).getInt(0));
        if (held == null || end + VERDICT_BYTES > held.length) {
          held = Arrays.copyOf(held == null ? new byte[0] : held, end + end / 8 + VERDICT_BYTES);
          drawer.put(key, held);
        }
        var bytes = ByteBuffer.wrap(held);
        bytes.putInt(0, bytes.getInt(0) + 1).putInt(4, bytes.getInt(4) + item.confidence());
        bytes.putShort(end, (short) (seat << 4 | item.confidence() * 15 / 100));
        int stance = item.kind() == Kind.ATTACK ? 0 : EPOCH_MASK + 1;
        bytes.put(end + 2, (byte) (stance | epochOf(stampMillis)));
      }
    }
  }

  /** The sum of the prefix's confidences, with repeats. */
  int bound(Prefix prefix) {
    long key = keyOf(prefix);
    byte[] held = drawerOf(key).get(key);
    return held == null ? 0 : ByteBuffer.wrap(held).getInt(4);
  }

  void tick(long nowMillis) {
    var entries = drawers.get(nextToSweep++ % DRAWERS).long2ObjectEntrySet().fastIterator();
    while (entries.hasNext()) {
      var entry = entries.next();
      byte[] held = entry.getValue();
      var bytes = ByteBuffer.wrap(held);
      int end = HEAD_BYTES + VERDICT_BYTES * bytes.getInt(0);
      int from = HEAD_BYTES;
      int bound = bytes.getInt(4);
      for (;
          from < end && (epochOf(nowMillis) - held[from + 2] & EPOCH_MASK) > keptEpochs;
          from += VERDICT_BYTES) {
        bound -= (held[from + 1] & 15) * 100 / 15;
      }
      if (from == end) {
        entries.remove();
      } else if (from > HEAD_BYTES) {
        System.arraycopy(held, from, held, HEAD_BYTES, end - from);
        bytes.putInt(0, (end - from) / VERDICT_BYTES).putInt(4, bound);
      }
    }
  }

  private Long2ObjectOpenHashMap<byte[]> drawerOf(long key) {
    return drawers.get((int) (key >>> 40) % DRAWERS);
  }

  private static long keyOf(Prefix prefix) {
    return HashCommon.murmurHash3(prefix.high()) ^ prefix.low();
  }

  private static int epochOf(long millis) {
    return (int) (millis / EPOCH_MILLIS) & EPOCH_MASK;
  }
}
