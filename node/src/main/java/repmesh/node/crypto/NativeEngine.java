package repmesh.node.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;

/** The Amazon Corretto Crypto Provider, which is fast where its native library loads. */
record NativeEngine(Provider provider, Rsa rsa) implements Engine {
  private static final byte[] NEUTRAL_POINT = Arrays.copyOf(new byte[] {1}, Key.BYTES);

  /** Null if this machine cannot run it. */
  static @Nullable NativeEngine load() {
    var provider = AmazonCorrettoCryptoProvider.INSTANCE;
    return provider.getLoadingError() == null
        ? new NativeEngine(provider, new Rsa(provider, provider))
        : null;
  }

  @Override
  public UnaryOperator<byte[]> signing(byte[] seed) {
    try {
      Signature signer = Signature.getInstance(Der.ALGORITHM, provider);
      signer.initSign(Der.privateKey(seed));
      return message -> sign(signer, message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("any 32 bytes are a private key", e);
    }
  }

  /**
   * The library compares R with a sum of points of prime order, so the only other R that it lets
   * pass is the neutral point.
   */
  @Override
  public BiPredicate<byte[], byte[]> verifying(Key key) {
    try {
      Signature verifier = Signature.getInstance(Der.ALGORITHM, provider);
      verifier.initVerify(Der.publicKey(key));
      return (message, signature) ->
          !Arrays.equals(signature, 0, Key.BYTES, NEUTRAL_POINT, 0, Key.BYTES)
              && verify(verifier, message, signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("any point of prime order is a public key", e);
    }
  }

  private static byte[] sign(Signature signer, byte[] message) {
    synchronized (signer) {
      try {
        signer.update(message);
        return signer.sign();
      } catch (SignatureException e) {
        throw new IllegalStateException("the signer has its key", e);
      }
    }
  }

  private static boolean verify(Signature verifier, byte[] message, byte[] signature) {
    synchronized (verifier) {
      try {
        verifier.update(message);
        return verifier.verify(signature);
      } catch (SignatureException _) {
        return false;
      }
    }
  }
}
