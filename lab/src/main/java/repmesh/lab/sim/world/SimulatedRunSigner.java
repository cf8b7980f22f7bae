package repmesh.lab.sim.world;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** A run key's signature is the bytes that it carries, and then the owner's checksum over all. */
final class SimulatedRunSigner implements RunSigner {
  /** Of a signature that has yet to be checked. */
  record Opened(Verifier verifier, Key owner, RunKey key, byte[] signature)
      implements Verifier.Opened {
    @Override
    public byte[] carried() {
      return Arrays.copyOf(signature, CARRIED_BYTES);
    }

    @Override
    public boolean signs(byte[] message) {
      return verifier.verify(
          owner,
          all(message, signature, key.modulus()),
          Arrays.copyOfRange(signature, CARRIED_BYTES, CARRIED_BYTES + Signer.SIGNATURE_BYTES));
    }
  }

  private final Signer owner;
  private final byte[] modulus;

  SimulatedRunSigner(Signer owner, RandomGenerator random) {
    this.owner = owner;
    modulus = ByteBuffer.allocate(BYTES).putLong(random.nextLong()).array();
  }

  @Override
  public byte[] modulus() {
    return modulus.clone();
  }

  @Override
  public byte[] sign(byte[] carried, byte[] message) {
    byte[] checksum = owner.sign(all(message, carried, modulus));
    return ByteBuffer.allocate(BYTES).put(carried).put(checksum, 0, BYTES - CARRIED_BYTES).array();
  }

  /** The message comes first, where {@link SignedPages} looks for it. */
  private static byte[] all(byte[] message, byte[] carried, byte[] modulus) {
    return ByteBuffer.allocate(message.length + CARRIED_BYTES + Long.BYTES)
        .put(message)
        .put(carried, 0, CARRIED_BYTES)
        .put(modulus, 0, Long.BYTES)
        .array();
  }
}
