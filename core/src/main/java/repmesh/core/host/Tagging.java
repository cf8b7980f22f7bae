package repmesh.core.host;

import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;

/** Agrees on a secret with another node, and authenticates messages under it. */
public interface Tagging {
  /** Any so many random bytes are a private key. */
  int PRIVATE_KEY_BYTES = 32;

  /** Only two nodes can make these tags, so each knows that the other has. */
  interface Tagger {
    long tag(byte[] message);

    /** Reads what it will need, to have that in the cache. The result means nothing. */
    default long loadAhead() {
      return 0;
    }
  }

  Key publicKey(byte[] privateKey);

  /** Null if anyone could work out the secret that {@code theirs} gives. */
  @Nullable Tagger agree(byte[] privateKey, Key theirs);
}
