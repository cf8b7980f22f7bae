package repmesh.node.crypto;

import java.math.BigInteger;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.bouncycastle.crypto.AsymmetricBlockCipher;
import org.bouncycastle.crypto.CipherParameters;
import org.bouncycastle.crypto.CryptoException;
import org.bouncycastle.crypto.Digest;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.params.RSAKeyParameters;
import org.bouncycastle.crypto.signers.ISO9796d2PSSSigner;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Verifier;

/**
 * BouncyCastle's ISO/IEC 9796-2 scheme 3, with SHA-256 and the implicit trailer. That is PSS with
 * no salt, in which the signature carries the front of the message. Its RSA and its hash are handed
 * in, since other libraries have quicker ones.
 */
public final class Iso9796 {
  static final int BITS = Byte.SIZE * RunSigner.BYTES;
  static final BigInteger EXPONENT = BigInteger.valueOf(3);

  /** The scheme reads only the length of its key. */
  private static final RSAKeyParameters LENGTH =
      new RSAKeyParameters(false, BigInteger.ONE.setBit(BITS - 1), EXPONENT, true);

  private Iso9796() {}

  /** {@code cubeRoot} takes and gives numbers of 256 bytes. */
  public static RunSigner signer(byte[] modulus, UnaryOperator<byte[]> cubeRoot) {
    return new RunSigner() {
      @Override
      public byte[] modulus() {
        return modulus.clone();
      }

      @Override
      public byte[] sign(byte[] carried, byte[] message) {
        ISO9796d2PSSSigner scheme = scheme(true, cubeRoot);
        scheme.update(carried, 0, CARRIED_BYTES);
        scheme.update(message, 0, message.length);
        try {
          return scheme.generateSignature();
        } catch (CryptoException e) {
          throw new IllegalStateException("any message can be signed", e);
        }
      }
    };
  }

  static Verifier.@Nullable Opened open(byte[] signature, UnaryOperator<byte[]> cube) {
    ISO9796d2PSSSigner scheme = scheme(false, cube);
    try {
      scheme.updateWithRecoveredMessage(signature);
    } catch (InvalidCipherTextException | RuntimeException _) {
      // The library throws all sorts of exceptions at a block that is not of its form.
      return null;
    }
    byte[] carried = scheme.getRecoveredMessage().clone();
    if (carried.length != RunSigner.CARRIED_BYTES) {
      return null;
    }
    return new Verifier.Opened() {
      @Override
      public byte[] carried() {
        return carried;
      }

      @Override
      public boolean signs(byte[] message) {
        scheme.update(message, 0, message.length);
        return scheme.verifySignature(signature);
      }
    };
  }

  private static ISO9796d2PSSSigner scheme(boolean signs, UnaryOperator<byte[]> operation) {
    var scheme = new ISO9796d2PSSSigner(new Operation(operation), new Sha256(), 0, true);
    scheme.init(signs, LENGTH);
    return scheme;
  }

  private record Operation(UnaryOperator<byte[]> operation) implements AsymmetricBlockCipher {
    @Override
    public void init(boolean signs, CipherParameters key) {}

    @Override
    public int getInputBlockSize() {
      return RunSigner.BYTES;
    }

    @Override
    public int getOutputBlockSize() {
      return RunSigner.BYTES;
    }

    @Override
    public byte[] processBlock(byte[] in, int from, int length) {
      return operation.apply(
          length == in.length ? in : Arrays.copyOfRange(in, from, from + length));
    }
  }

  /** The JDK's, which uses the processor's instructions. */
  private static final class Sha256 implements Digest {
    private static final String NAME = "SHA-256";
    private static final int BYTES = 32;

    private final MessageDigest digest = Hash.digest();

    @Override
    public String getAlgorithmName() {
      return NAME;
    }

    @Override
    public int getDigestSize() {
      return BYTES;
    }

    @Override
    public void update(byte in) {
      digest.update(in);
    }

    @Override
    public void update(byte[] in, int from, int length) {
      digest.update(in, from, length);
    }

    @Override
    public int doFinal(byte[] out, int from) {
      try {
        return digest.digest(out, from, BYTES);
      } catch (DigestException e) {
        throw new IllegalStateException("the scheme leaves room for a hash", e);
      }
    }

    @Override
    public void reset() {
      digest.reset();
    }
  }
}
