package repmesh.node.crypto;

import java.security.Provider;
import java.security.SecureRandom;
import java.security.Security;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteReader;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * A private key, and the source of verifiers. Both may be used by any thread.
 *
 * <p>Libraries disagree on crafted signatures, so the rule is fixed here: the key and the
 * signature's R are canonical encodings of points of prime order, S is below that order, and the
 * equation of RFC 8032 holds.
 */
public final class Ed25519 implements Signer {
  public static final int SEED_BYTES = 32;

  private static final Engine ENGINE =
      Objects.requireNonNullElseGet(NativeEngine.load(), PortableEngine::new);

  private final byte[] seed;
  private final Key key;
  private final UnaryOperator<byte[]> signing;

  private Ed25519(byte[] seed) {
    this.seed = seed;
    this.key = PortableEngine.publicKey(seed);
    this.signing = ENGINE.signing(seed);
  }

  public static Ed25519 generate() {
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return new Ed25519(seed);
  }

  public static Ed25519 fromSeed(byte[] seed) {
    ByteReader.require(seed.length == SEED_BYTES, "a private key has 32 bytes");
    return new Ed25519(seed.clone());
  }

  /** A new verifier, with its own cache of parsed keys. */
  public static Verifier verifier() {
    return new CachingVerifier(ENGINE);
  }

  /** Whether any signature at all can be valid under {@code key}. */
  public static boolean isKey(Key key) {
    return PortableEngine.startsWithPointOfPrimeOrder(key.toBytes());
  }

  /**
   * Has the JDK's TLS use the native library too, where there is one. Affects the whole process.
   */
  public static void speedUpTls() {
    if (ENGINE instanceof NativeEngine(Provider provider, _)) {
      Security.insertProviderAt(new SignatureProvider(provider), 1);
    }
  }

  @Override
  public Key key() {
    return key;
  }

  @Override
  public byte[] sign(byte[] message) {
    return signing.apply(message);
  }

  @Override
  public RunSigner newRunSigner(RandomGenerator random) {
    return ENGINE.rsa().generate();
  }

  /** The secret. */
  public byte[] seed() {
    return seed.clone();
  }
}
