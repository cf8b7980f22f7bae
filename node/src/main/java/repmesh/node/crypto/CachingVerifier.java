package repmesh.node.crypto;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** Checks and parses each key once, since that costs more than verifying a signature. */
final class CachingVerifier implements Verifier {
  /** More than the seats and guests of a mesh of 3,000. */
  private static final int MAX_KEYS = 32_768;

  private final Engine engine;
  // Ordered, since a sponsor chooses the keys of its guests.
  private final Map<Key, BiPredicate<byte[], byte[]>> parsed = new ConcurrentSkipListMap<>();

  CachingVerifier(Engine engine) {
    this.engine = engine;
  }

  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    if (parsed.size() > MAX_KEYS) {
      parsed.clear();
    }
    return signature.length == Signer.SIGNATURE_BYTES
        && parsed.computeIfAbsent(key, this::parse).test(message, signature);
  }

  private BiPredicate<byte[], byte[]> parse(Key key) {
    return Ed25519.isKey(key) ? engine.verifying(key) : (_, _) -> false;
  }
}
