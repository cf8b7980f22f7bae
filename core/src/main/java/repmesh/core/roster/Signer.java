package repmesh.core.roster;

import java.util.random.RandomGenerator;

/** A private key. */
public interface Signer {
  int SIGNATURE_BYTES = 64;

  Key key();

  byte[] sign(byte[] message);

  /**
   * A new key to sign with for this run. A real one draws on its library, not on {@code random}.
   */
  RunSigner newRunSigner(RandomGenerator random);
}
