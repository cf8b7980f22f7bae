package repmesh.lab.seals;

import java.math.BigInteger;
import java.util.Arrays;

/** Precomputed multiples of the negative of one key, which spare a check most of its doublings. */
final class Comb {
  private final int teeth;
  private final int span;
  private final int[] table;

  Comb(byte[] key, int teeth) {
    this.teeth = teeth;
    span = Math.ceilDiv(253, teeth);
    table = new int[Point.STORED << teeth];
    new Point().store(table, 0);
    Point tooth = Point.negativeOf(key);
    var sum = new Point();
    for (int bit = 1; bit < 1 << teeth; bit *= 2) {
      for (int lower = 0; lower < bit; lower++) {
        sum.clear();
        sum.plusStored(table, lower);
        sum.plus(tooth);
        sum.store(table, bit + lower);
      }
      for (int i = 0; i < span; i++) {
        tooth.twice();
      }
    }
  }

  /** {@code base} is the comb of the base point, with as many teeth. */
  boolean verify(Signed signed, Comb base) {
    BigInteger s = signed.s();
    BigInteger minusK = Signed.ORDER.subtract(signed.k());
    var sum = new Point();
    for (int at = span - 1; at >= 0; at--) {
      sum.twice();
      sum.plusStored(base.table, column(s, at));
      sum.plusStored(table, column(minusK, at));
    }
    return s.compareTo(Signed.ORDER) < 0
        && Arrays.equals(sum.encodeNegative(), 0, 32, signed.signature(), 0, 32);
  }

  private int column(BigInteger scalar, int at) {
    int column = 0;
    for (int tooth = 0; tooth < teeth; tooth++) {
      column |= scalar.testBit(at + tooth * span) ? 1 << tooth : 0;
    }
    return column;
  }
}
