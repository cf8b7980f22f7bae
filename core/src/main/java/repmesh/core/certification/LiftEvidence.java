package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import java.util.BitSet;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * The confidences for a lift and against it, which outlast the evidence and a restart. Every block
 * may have one at once, so they stay encoded.
 */
final class LiftEvidence {
  private final byte[] confidences;

  /** The logs that have been in reach, so that their accusations are here. */
  private final BitSet inReach;

  private final long madeMillis;

  LiftEvidence(Int2IntMap clearers, Int2IntMap accusers, BitSet inReach, long madeMillis) {
    var out = new ByteWriter();
    write(clearers, out);
    write(accusers, out);
    this.confidences = out.toBytes();
    this.inReach = inReach;
    this.madeMillis = madeMillis;
  }

  static LiftEvidence read(ByteReader in, long madeMillis) {
    return new LiftEvidence(
        readConfidences(in),
        readConfidences(in),
        BitSet.valueOf(in.raw(in.upTo(Reporter.FIRST_GUEST))),
        madeMillis);
  }

  Int2IntMap clearers() {
    return readConfidences(new ByteReader(confidences));
  }

  Int2IntMap accusers() {
    var in = new ByteReader(confidences);
    readConfidences(in);
    return readConfidences(in);
  }

  boolean isInReach(int seat) {
    return inReach.get(seat);
  }

  long madeMillis() {
    return madeMillis;
  }

  void write(ByteWriter out) {
    out.raw(confidences);
    out.bytes(inReach.toByteArray());
  }

  private static Int2IntMap readConfidences(ByteReader in) {
    var confidences = new Int2IntRBTreeMap();
    for (int left = in.upTo(Reporter.LIMIT); left > 0; left--) {
      confidences.put(Reporter.readNumber(in), in.u8());
    }
    return confidences;
  }

  private static void write(Int2IntMap confidences, ByteWriter out) {
    out.number(confidences.size());
    confidences.forEach((int reporter, int confidence) -> {
      out.number(reporter);
      out.u8(confidence);
    });
  }
}
