package repmesh.core.roster;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;

/** Checks signatures. Every node must accept exactly the same ones, or the mesh splits. */
public interface Verifier {
  /** A run key's signature, half checked: its message may depend on what it carries. */
  interface Opened {
    /** Not to be trusted unless the signature {@link #signs} the message. */
    byte[] carried();

    /** May be asked once. */
    boolean signs(byte[] message);
  }

  /** Opens the signatures of one run key. */
  interface Opener {
    @Nullable Opened open(byte[] signature);

    /** Reads what it will need, to have that in the cache. The result means nothing. */
    default long loadAhead() {
      return 0;
    }
  }

  /** Never throws, whatever the key and the signature hold. */
  boolean verify(Key key, byte[] message, byte[] signature);

  /**
   * Null if the run key is not {@linkplain RunKey#isSignedBy the owner's}, or if the signature is
   * plainly none of that key. Never throws either.
   */
  @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature);

  /** The same for a key that signs much, which then need not be looked up each time. */
  default Opener openerOf(Key owner, Hash mesh, RunKey key) {
    return signature -> open(owner, mesh, key, signature);
  }
}
