package repmesh.node.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static org.bouncycastle.util.Arrays.concatenate;
import static org.bouncycastle.util.Arrays.reverse;

import java.math.BigInteger;
import java.util.Arrays;
import org.bouncycastle.crypto.digests.SHA512Digest;

/** Plain, slow arithmetic on the curve, for crafting what no library would sign. */
final class Curve {
  static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final BigInteger ORDER =
      TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      divide(BigInteger.valueOf(-121665), BigInteger.valueOf(121666));

  static final Point NEUTRAL = new Point(ZERO, ONE);
  static final Point BASE = withY(divide(BigInteger.valueOf(4), BigInteger.valueOf(5)));

  /** Its multiples are all eight points of small order. */
  static final Point TORSION =
      withY(new BigInteger("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7", 16));

  record Point(BigInteger x, BigInteger y) {
    Point plus(Point o) {
      BigInteger cross = D.multiply(x).multiply(o.x).multiply(y).multiply(o.y);
      return new Point(
          divide(x.multiply(o.y).add(o.x.multiply(y)), ONE.add(cross)),
          divide(y.multiply(o.y).add(x.multiply(o.x)), ONE.subtract(cross)));
    }

    Point times(long scalar) {
      Point sum = NEUTRAL;
      for (int bit = Long.SIZE - Long.numberOfLeadingZeros(scalar) - 1; bit >= 0; bit--) {
        sum = sum.plus(sum);
        sum = (scalar >> bit & 1) == 1 ? sum.plus(this) : sum;
      }
      return sum;
    }

    byte[] encoded() {
      return encode(x.testBit(0) ? y.setBit(255) : y);
    }
  }

  private Curve() {}

  /** Signs as RFC 8032 does with the scalars given, but with any bytes as R and as the key. */
  static byte[] sign(long secret, byte[] key, long nonce, byte[] r, byte[] message) {
    var sha = new SHA512Digest();
    for (byte[] part : new byte[][] {r, key, message}) {
      sha.update(part, 0, part.length);
    }
    byte[] hash = new byte[64];
    sha.doFinal(hash, 0);
    BigInteger s = decode(hash).multiply(BigInteger.valueOf(secret)).add(BigInteger.valueOf(nonce));
    return concatenate(r, encode(s.mod(ORDER)));
  }

  static byte[] encode(BigInteger number) {
    return Arrays.copyOf(reverse(number.toByteArray()), 32);
  }

  static BigInteger decode(byte[] bytes) {
    return new BigInteger(1, reverse(bytes));
  }

  private static Point withY(BigInteger y) {
    BigInteger xx = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
    BigInteger x = xx.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
    if (!x.modPow(TWO, P).equals(xx)) {
      x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
    }
    return new Point(x.testBit(0) ? P.subtract(x) : x, y);
  }

  private static BigInteger divide(BigInteger a, BigInteger b) {
    return a.multiply(b.modInverse(P)).mod(P);
  }
}
