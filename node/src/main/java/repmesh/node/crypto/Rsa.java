package repmesh.node.crypto;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.Security;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.RSAKeyGenParameterSpec;
import java.security.spec.RSAPublicKeySpec;
import java.util.Arrays;
import javax.crypto.Cipher;
import org.bouncycastle.util.BigIntegers;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Verifier;

/**
 * A library's bare RSA-2048 with the exponent 3, for {@link Iso9796}. Any thread may use it.
 *
 * <p>Libraries disagree on crafted keys, so the rule is fixed here: a modulus is odd and has 2,048
 * bits, and a signature has 256 bytes and is below it.
 */
final class Rsa {
  private static final String ALGORITHM = "RSA";

  private final Provider keys;
  private final ThreadLocal<Cipher> ciphers;

  Rsa(Provider keys, Provider operations) {
    this.keys = keys;
    ciphers =
        ThreadLocal.withInitial(() -> {
          try {
            return Cipher.getInstance("RSA/ECB/NoPadding", operations);
          } catch (GeneralSecurityException e) {
            throw new IllegalStateException(operations + " has RSA", e);
          }
        });
  }

  static Rsa ofTheJdk() {
    return new Rsa(Security.getProvider("SunRsaSign"), Security.getProvider("SunJCE"));
  }

  /** Takes about a tenth of a second. */
  RunSigner generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(ALGORITHM, keys);
      generator.initialize(new RSAKeyGenParameterSpec(Iso9796.BITS, Iso9796.EXPONENT));
      KeyPair pair = generator.generateKeyPair();
      BigInteger modulus = ((RSAPublicKey) pair.getPublic()).getModulus();
      return Iso9796.signer(
          BigIntegers.asUnsignedByteArray(RunSigner.BYTES, modulus),
          block -> apply(Cipher.DECRYPT_MODE, pair.getPrivate(), block));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(keys + " makes such keys", e);
    }
  }

  /** Opens the signatures of that modulus, whatever it holds. */
  Verifier.Opener opening(byte[] modulus) {
    var number = new BigInteger(1, modulus);
    if (number.bitLength() != Iso9796.BITS || !number.testBit(0)) {
      return _ -> null;
    }
    try {
      Key key =
          KeyFactory.getInstance(ALGORITHM, keys)
              .generatePublic(new RSAPublicKeySpec(number, Iso9796.EXPONENT));
      return signature ->
          signature.length == RunSigner.BYTES && Arrays.compareUnsigned(signature, modulus) < 0
              ? Iso9796.open(signature, block -> apply(Cipher.ENCRYPT_MODE, key, block))
              : null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("any odd number of that length is a modulus", e);
    }
  }

  private byte[] apply(int mode, Key key, byte[] block) {
    try {
      Cipher cipher = ciphers.get();
      cipher.init(mode, key);
      return cipher.doFinal(block);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the block is below the modulus", e);
    }
  }
}
