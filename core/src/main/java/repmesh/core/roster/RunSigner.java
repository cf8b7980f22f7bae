package repmesh.core.roster;

/**
 * The private half of a {@link RunKey}. Its signatures are slow to make and quick to check. They
 * are long, but carry bytes which then need not be sent.
 */
public interface RunSigner {
  /** Of a modulus, and of a signature. */
  int BYTES = 256;

  int CARRIED_BYTES = 222;

  byte[] modulus();

  /** {@code carried} has just {@link #CARRIED_BYTES}, and {@code message} is not empty. */
  byte[] sign(byte[] carried, byte[] message);
}
