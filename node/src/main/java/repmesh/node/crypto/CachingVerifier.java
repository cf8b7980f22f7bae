package repmesh.node.crypto;

import java.util.Map;
import java.util.function.BiPredicate;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;
import repmesh.core.table.SaltedMap;

/** Checks and parses each key once, since that costs more than verifying a signature. */
final class CachingVerifier implements Verifier {
  /** More than the seats and guests of a mesh of 3,000. */
  private static final int MAX_KEYS = 32_768;

  private final Engine engine;
  private final Map<Key, BiPredicate<byte[], byte[]>> parsed = new SaltedMap<>(NodeSalt.SALT);

  CachingVerifier(Engine engine) {
    this.engine = engine;
  }

  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    return signature.length == Signer.SIGNATURE_BYTES && testOf(key).test(message, signature);
  }

  private synchronized BiPredicate<byte[], byte[]> testOf(Key key) {
    if (parsed.size() > MAX_KEYS) {
      parsed.clear();
    }
    return parsed.computeIfAbsent(key, this::parse);
  }

  private BiPredicate<byte[], byte[]> parse(Key key) {
    return Ed25519.isKey(key) ? engine.verifying(key) : (_, _) -> false;
  }
}
