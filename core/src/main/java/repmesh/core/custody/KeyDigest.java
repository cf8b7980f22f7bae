package repmesh.core.custody;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SealedHeader;

/**
 * The request keys of this node's log, kept beside its key. They show that a request is new without
 * the log's pages, which may be out of reach. Most are in a file that is written now and then. The
 * rest go into the {@link LastSeal}, so no page is sealed whose keys are in neither.
 */
final class KeyDigest {
  /** The file is written whole, so a longer one is written more seldom. */
  private static final int BYTES_PER_MILLI = 10;

  private static final long LEAST_REST_MILLIS = 2_000;

  /** Each seal writes these again, so this many cut the rest short. */
  private static final int MANY_RECENT_KEYS = 4_096;

  /** The keys of the entries from, or in the file before, that number. */
  record Keys(long seq, LongList keys) {
    static Keys read(ByteReader in) {
      var read = new Keys(in.number(), new LongArrayList());
      while (in.remaining() > 0) {
        read.keys.add(in.fixed64());
      }
      return read;
    }

    void write(ByteWriter out) {
      out.number(seq);
      keys.forEach(out::fixed64);
    }
  }

  private final Self self;

  /** Sorted. They are all that the node remembered when its next entry was {@link #loadedSeq}. */
  private final long[] loaded;

  private final long loadedSeq;

  /** Those that the file may lack after a power loss. */
  private Keys recent;

  private long savedSeq = 1;
  private long restUntilMillis;
  private boolean isSaving;

  /** {@code last} is the end of the log. */
  KeyDigest(Self self, Header last) {
    this.self = self;
    Keys file = readFile(self.besideKey().requestKeys().load(), last);
    recent = readLastSeal(self, last);
    loadedSeq = recent.seq <= file.seq ? last.nextSeq() : file.seq;
    loaded = LongStream.concat(file.keys.longStream(), recent.keys.longStream()).toArray();
    Arrays.sort(loaded);
  }

  /** Whether it had, at the start, the keys of all the entries before that one. */
  boolean covers(long seq) {
    return seq <= loadedSeq;
  }

  boolean had(RequestKey key) {
    return Arrays.binarySearch(loaded, key.high()) >= 0;
  }

  LongStream loaded() {
    return Arrays.stream(loaded);
  }

  /** What must be saved with the seal of the next page. */
  Keys recentWith(Page next) {
    var keys = new LongArrayList(recent.keys);
    next.openBody().requests().forEach(request -> keys.add(request.key().high()));
    return new Keys(recent.seq, keys);
  }

  void sealed(RequestKey key) {
    recent.keys.add(key.high());
  }

  boolean isDue(Header last) {
    return !isSaving
        && last.nextSeq() > savedSeq
        && (self.uptimeMillis() >= restUntilMillis || recent.keys.size() >= MANY_RECENT_KEYS);
  }

  /** {@code keys} are all that must be remembered of the log up to its last page. */
  void save(Header last, LongStream keys) {
    byte[] bytes = ByteWriter.encode(new Keys(last.nextSeq(), LongArrayList.toList(keys))::write);
    int covered = recent.keys.size();
    isSaving = true;
    savedSeq = last.nextSeq();
    self.besideKey().requestKeys().save(bytes, () -> saved(covered, bytes.length));
  }

  private void saved(int covered, int bytes) {
    isSaving = false;
    restUntilMillis = self.uptimeMillis() + Math.max(LEAST_REST_MILLIS, bytes / BYTES_PER_MILLI);
    recent =
        new Keys(savedSeq, new LongArrayList(recent.keys.subList(covered, recent.keys.size())));
  }

  /** One that reaches past the log's end is not of this log. */
  private static Keys readFile(byte @Nullable [] bytes, Header last) {
    var none = new Keys(1, LongList.of());
    try {
      Keys file = bytes == null ? none : ByteReader.decode(bytes, Keys::read);
      return file.seq <= last.nextSeq() ? file : none;
    } catch (MalformedException _) {
      return none;
    }
  }

  private static Keys readLastSeal(Self self, Header last) {
    LastSeal record = last.number() == 0 ? null : LastSeal.load(self);
    SealedHeader seal = record == null ? null : record.seal();
    Keys keys = record == null ? null : record.recentKeys();
    return seal != null && keys != null && seal.header().equals(last)
        ? keys
        : new Keys(last.nextSeq(), new LongArrayList());
  }
}
