package repmesh.lab.seals;

import static org.bouncycastle.math.ec.rfc7748.X25519Field.add;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.apm;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.carry;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.mul;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.normalize;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.sqr;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.sub;

import java.math.BigInteger;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc7748.X25519Field;

/** A point of Ed25519 that is changed in place, on BouncyCastle's field arithmetic. */
final class Point {
  static final byte[] BASE = HexFormat.of().parseHex("58" + "66".repeat(31));

  /** The ints that {@link #store} writes. */
  static final int STORED = 3 * X25519Field.SIZE;

  private static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final int[] D = ratio(-121_665, 121_666);
  private static final int[] TWICE_D = ratio(-2 * 121_665, 121_666);
  private static final int[] HALF = ratio(1, 2);

  private final int[] x = X25519Field.create();
  private final int[] y = X25519Field.create();
  private final int[] z = X25519Field.create();
  private final int[] t = X25519Field.create();
  private final int[] a = X25519Field.create();
  private final int[] b = X25519Field.create();
  private final int[] c = X25519Field.create();
  private final int[] e = X25519Field.create();
  private final int[] f = X25519Field.create();
  private final int[] g = X25519Field.create();
  private final int[] h = X25519Field.create();

  Point() {
    clear();
  }

  /** The negative of an encoded point, which must be on the curve. */
  static Point negativeOf(byte[] encoded) {
    var point = new Point();
    X25519Field.decode255(encoded, point.y);
    sqr(point.y, point.a);
    mul(D, point.a, point.b);
    X25519Field.subOne(point.a);
    X25519Field.addOne(point.b);
    if (!X25519Field.sqrtRatioVar(point.a, point.b, point.x)) {
      throw new IllegalArgumentException("not on the curve");
    }
    normalize(point.x);
    if ((point.x[0] & 1) == (encoded[31] & 0xff) >> 7) {
      X25519Field.negate(point.x, point.x);
      normalize(point.x);
    }
    mul(point.x, point.y, point.t);
    return point;
  }

  void clear() {
    X25519Field.zero(x);
    X25519Field.one(y);
    X25519Field.one(z);
    X25519Field.zero(t);
  }

  void twice() {
    add(x, y, e);
    sqr(x, a);
    sqr(y, b);
    sqr(z, c);
    add(c, c, c);
    apm(a, b, h, g);
    sqr(e, e);
    sub(h, e, e);
    add(c, g, f);
    carry(f);
    finish();
  }

  void plus(Point other) {
    apm(y, x, b, a);
    apm(other.y, other.x, f, e);
    mul(a, e, a);
    mul(b, f, b);
    mul(t, other.t, c);
    mul(c, TWICE_D, c);
    add(z, z, z);
    mul(z, other.z, z);
    combine();
  }

  void plusStored(int[] table, int index) {
    X25519Field.copy(table, index * STORED, e, 0);
    X25519Field.copy(table, index * STORED + X25519Field.SIZE, f, 0);
    X25519Field.copy(table, index * STORED + 2 * X25519Field.SIZE, g, 0);
    apm(y, x, b, a);
    mul(a, e, a);
    mul(b, f, b);
    mul(t, g, c);
    combine();
  }

  /** In the form that is cheapest to add: (y - x) / 2, (y + x) / 2 and dxy. */
  void store(int[] table, int index) {
    toAffine();
    apm(b, a, f, e);
    mul(e, HALF, e);
    mul(f, HALF, f);
    mul(a, b, g);
    mul(g, D, g);
    X25519Field.copy(e, 0, table, index * STORED);
    X25519Field.copy(f, 0, table, index * STORED + X25519Field.SIZE);
    X25519Field.copy(g, 0, table, index * STORED + 2 * X25519Field.SIZE);
  }

  byte[] encodeNegative() {
    toAffine();
    X25519Field.negate(a, a);
    normalize(a);
    normalize(b);
    var encoded = new byte[32];
    X25519Field.encode(b, encoded, 0);
    encoded[31] |= (byte) ((a[0] & 1) << 7);
    return encoded;
  }

  private void toAffine() {
    X25519Field.invVar(z, c);
    mul(x, c, a);
    mul(y, c, b);
  }

  private void combine() {
    apm(b, a, h, e);
    apm(z, c, g, f);
    finish();
  }

  private void finish() {
    mul(e, h, t);
    mul(f, g, z);
    mul(e, f, x);
    mul(g, h, y);
  }

  private static int[] ratio(int numerator, int denominator) {
    BigInteger value =
        BigInteger.valueOf(denominator)
            .modInverse(P)
            .multiply(BigInteger.valueOf(numerator))
            .mod(P);
    var bytes = new byte[32];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = value.shiftRight(8 * i).byteValue();
    }
    int[] element = X25519Field.create();
    X25519Field.decode255(bytes, element);
    return element;
  }
}
