package repmesh.node.crypto;

import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import repmesh.core.roster.Key;

/** A library's Ed25519 and RSA. What it returns may be used by any thread. */
interface Engine {
  /** Turns messages into signatures. */
  UnaryOperator<byte[]> signing(byte[] seed);

  /**
   * Tests a message and a signature of 64 bytes. The key has prime order, and the test must pass
   * only if the signature's point R has too.
   */
  BiPredicate<byte[], byte[]> verifying(Key key);

  Rsa rsa();
}
