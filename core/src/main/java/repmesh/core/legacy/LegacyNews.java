package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.BitReader;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * A verdict as an old page's news told it, which could be later than it was logged.
 *
 * @param ageMillis how long before the page's stamp
 */
public record LegacyNews(Kind kind, int confidence, long ageMillis) {
  /** How late such news may date a verdict. */
  public static final long ROUNDING_MILLIS = 1_000;

  private static final int FIRST_V6_SHAPE = 33;

  /** Address bits beyond these were sent as they are, and these as Rice-coded gaps. */
  private static final int SORTED_BITS = 56;

  /** What the page tells of the prefix. Nonsense tells nothing. */
  public static List<LegacyNews> in(LegacyPage page, Prefix prefix) {
    try {
      var bytes = new ByteReader(page.news());
      int left = bytes.upTo(LegacyHeader.MAX_ENTRIES);
      var in = new BitReader(bytes);
      var told = new ArrayList<LegacyNews>();
      while (left > 0) {
        int size = (int) in.bits(Integer.SIZE - Integer.numberOfLeadingZeros(left));
        ByteReader.require(size >= 1 && size <= left, "a group's size is out of range");
        readGroup(in, size, prefix, told);
        left -= size;
      }
      return told;
    } catch (MalformedException _) {
      return List.of();
    }
  }

  static int lengthOf(int shape) {
    return shape >= FIRST_V6_SHAPE ? shape - FIRST_V6_SHAPE : shape;
  }

  private static void readGroup(BitReader in, int size, Prefix sought, List<LegacyNews> told) {
    Kind kind = Kind.values()[(int) in.bits(2)];
    int shape = (int) in.bits(8);
    int length = lengthOf(shape);
    int sortedBits = Math.min(length, SORTED_BITS);
    int highBits = Math.min(length, Long.SIZE);
    int shift = (int) in.bits(6);
    int leastConfidence = (int) in.bits(7);
    int confidenceBits = (int) in.bits(3);
    int ageBits = (int) in.bits(5);
    long ageUnitMillis = in.bits(1) == 0 ? 1 : ROUNDING_MILLIS;
    ByteReader.require(length <= 2 * Long.SIZE && shift <= sortedBits, "a group is of no prefixes");
    boolean hasShape = sought.v6() == (shape >= FIRST_V6_SHAPE) && sought.length() == length;
    long address = 0;
    for (int i = 0; i < size; i++) {
      address += in.unary() << shift | in.bits(shift);
      long high =
          address << (Long.SIZE - sortedBits)
              | in.bits(highBits - sortedBits) << (Long.SIZE - highBits);
      long low = in.bits(length - highBits) << (2 * Long.SIZE - length);
      int confidence = leastConfidence + (int) in.bits(confidenceBits);
      long ageMillis = in.bits(ageBits) * ageUnitMillis;
      ByteReader.require(
          confidence <= Entry.CERTAIN && (ageMillis == 0 || kind == Kind.ATTACK),
          "confidence is 0 to 1, and only an accusation is told late");
      if (hasShape && high == sought.high() && low == sought.low()) {
        told.add(new LegacyNews(kind, confidence, ageMillis));
      }
    }
  }
}
