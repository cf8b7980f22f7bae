package repmesh.lab.seals;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import repmesh.core.roster.Key;

/** A message of one seat, and the numbers in its equation: sB = R + kA. */
record Signed(int seat, Key key, byte[] message, byte[] signature) {
  static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  BigInteger s() {
    return littleEndian(signature, 32, 64);
  }

  BigInteger k() {
    try {
      var digest = MessageDigest.getInstance("SHA-512");
      digest.update(signature, 0, 32);
      digest.update(key.toBytes());
      return littleEndian(digest.digest(message), 0, 64).mod(ORDER);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-512", e);
    }
  }

  private static BigInteger littleEndian(byte[] bytes, int from, int to) {
    var reversed = new byte[to - from];
    for (int i = 0; i < reversed.length; i++) {
      reversed[i] = bytes[to - 1 - i];
    }
    return new BigInteger(1, reversed);
  }
}
