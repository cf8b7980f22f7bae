package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import repmesh.core.log.Prefix;

/**
 * The prefixes that lost their tabs, on the disk. Their marks are filed under hashes, so without
 * this nothing could name them when a bar falls.
 */
final class EvictedPrefixes {
  private static final int WORDS_PER_PREFIX = 3;

  private final Spool spool;
  private final Folder words;

  EvictedPrefixes(Spool spool, Layout layout) {
    this.spool = spool;
    // No prefix may lie across two chunks, since chunks expire one by one.
    int spare = (layout.chunkWords() - Folder.LINK_WORDS) % WORDS_PER_PREFIX;
    this.words = new Folder(layout.chunkWords() - spare);
  }

  void add(Prefix prefix, long nowMillis) {
    words.append(prefix.v6() ? ~prefix.length() : prefix.length(), spool, nowMillis);
    words.append(prefix.low(), spool, nowMillis);
    words.append(prefix.high(), spool, nowMillis);
  }

  /** Visits at least those whose marks are still held, some of them more than once. */
  void forEach(Consumer<Prefix> visitor, long nowMillis) {
    var read = new LongArrayList();
    words.collect(read, spool, nowMillis);
    for (int i = 0; i < read.size(); i += WORDS_PER_PREFIX) {
      int length = (int) read.getLong(i + 2);
      visitor.accept(
          new Prefix(
              length < 0, read.getLong(i), read.getLong(i + 1), length < 0 ? ~length : length));
    }
  }
}
