package repmesh.core.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message.Accused;
import repmesh.core.wire.Message.AllAccused;

/** The bytes of what cellmates say to each other. */
final class AccusedCode {
  private AccusedCode() {}

  static Accused read(ByteReader in) {
    return new Accused(in.number(), in.number(), readFingerprints(in));
  }

  static void write(Accused message, ByteWriter out) {
    out.number(message.sentMillis());
    out.number(message.gapMillis());
    writeFingerprints(message.fingerprints(), out);
  }

  static AllAccused readAll(ByteReader in) {
    var all = new AllAccused(in.number(), readFingerprints(in), new IntArrayList());
    while (all.ageSeconds().size() < all.fingerprints().size()) {
      all.ageSeconds().add(in.integer());
    }
    return all;
  }

  static void writeAll(AllAccused message, ByteWriter out) {
    out.number(message.sentMillis());
    writeFingerprints(message.fingerprints(), out);
    message.ageSeconds().forEach((int age) -> out.number(age));
  }

  private static IntList readFingerprints(ByteReader in) {
    int[] all = new int[in.upTo(Math.min(AllAccused.MOST, in.remaining() / Integer.BYTES))];
    for (int i = 0; i < all.length; i++) {
      all[i] = in.u8() << 24 | in.u8() << 16 | in.u8() << 8 | in.u8();
    }
    return IntArrayList.wrap(all);
  }

  private static void writeFingerprints(IntList all, ByteWriter out) {
    out.number(all.size());
    for (int i = 0; i < all.size(); i++) {
      for (int shift = 24; shift >= 0; shift -= Byte.SIZE) {
        out.u8(all.getInt(i) >>> shift);
      }
    }
  }
}
