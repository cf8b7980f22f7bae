package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * What an earlier version kept beside the key. It stands in the tail's place until a tail is saved.
 *
 * @param lastSeal null if that version had erased it as an old copy
 * @param kept the pages that this node held as a keeper or a stand-in
 */
public record LegacyKeyFiles(@Nullable LegacySeal lastSeal, List<KeptRange> kept) {
  /** A padded number, with which no tail begins. */
  private static final byte[] TAG = {(byte) 0x80, 0};

  /** In place of a log's number, before a keeper of the node's own log. */
  private static final int GIVEN = Integer.MAX_VALUE;

  /** A range was listed with room for so many pages that had yet to come. */
  private static final int PAGES_AHEAD = 256;

  /** Pages of a log from {@code first} to {@code last}. */
  public record KeptRange(int log, long first, long last) {}

  /** A list of kept pages at which those versions stop. They run on without a last seal. */
  public static byte[] closedList() {
    return new byte[] {(byte) 0x80};
  }

  /** Makes one value of those of the two files. */
  public static byte[] encode(byte[] lastSeal, byte @Nullable [] kept) {
    var out = new ByteWriter();
    out.raw(TAG);
    out.bytes(lastSeal);
    out.raw(kept == null || Arrays.equals(kept, closedList()) ? new byte[0] : kept);
    return out.toBytes();
  }

  /** Null unless {@link #encode} made the value. */
  public static @Nullable LegacyKeyFiles decode(byte @Nullable [] value) {
    if (value == null || !Arrays.equals(Arrays.copyOf(value, TAG.length), TAG)) {
      return null;
    }
    var in = new ByteReader(value);
    in.skip(TAG.length);
    ByteReader seal = in.section();
    var kept = new ArrayList<KeptRange>();
    while (in.remaining() > 0) {
      int log = in.integer();
      var _ = log == GIVEN ? in.integer() : log;
      long first = in.number();
      long last = Math.max(first, in.number() - PAGES_AHEAD);
      if (log != GIVEN) {
        kept.add(new KeptRange(log, first, last));
      }
    }
    return new LegacyKeyFiles(seal.remaining() > 1 ? LegacySeal.readSingle(seal) : null, kept);
  }
}
