package repmesh.node.crypto;

import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import repmesh.core.roster.Key;

/** BouncyCastle and the JDK, which are pure Java. */
final class PortableEngine implements Engine {
  private final Rsa rsa = Rsa.ofTheJdk();

  @Override
  public Rsa rsa() {
    return rsa;
  }

  @Override
  public UnaryOperator<byte[]> signing(byte[] seed) {
    byte[] key = publicKey(seed).toBytes();
    return message -> {
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(seed, 0, key, 0, message, 0, message.length, signature, 0);
      return signature;
    };
  }

  /** The library multiplies by the cofactor, so by itself it lets a small-order part in R pass. */
  @Override
  public BiPredicate<byte[], byte[]> verifying(Key key) {
    Ed25519.PublicPoint point = Ed25519.validatePublicKeyPartialExport(key.toBytes(), 0);
    return (message, signature) ->
        Ed25519.verify(signature, 0, point, message, 0, message.length)
            && startsWithPointOfPrimeOrder(signature);
  }

  static Key publicKey(byte[] seed) {
    byte[] key = new byte[Key.BYTES];
    Ed25519.generatePublicKey(seed, 0, key, 0);
    return new Key(key);
  }

  /** Also demands the canonical encoding. */
  static boolean startsWithPointOfPrimeOrder(byte[] bytes) {
    return Ed25519.validatePublicKeyFull(bytes, 0);
  }
}
