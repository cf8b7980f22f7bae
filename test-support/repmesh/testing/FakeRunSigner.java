package repmesh.testing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** A run key for fake owners, whose signatures end in zeros: the owner signs in its place. */
public final class FakeRunSigner implements RunSigner {
  private final Signer owner;
  private final byte[] modulus;

  public FakeRunSigner(Signer owner, RandomGenerator random) {
    this.owner = owner;
    modulus = ByteBuffer.allocate(BYTES).putLong(random.nextLong()).array();
  }

  /** Gives a fake owner's check the other half of a verifier. */
  public interface Checking extends Verifier {
    @Override
    default @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
      byte[] carried = Arrays.copyOf(signature, CARRIED_BYTES);
      byte[] owners =
          Arrays.copyOfRange(signature, CARRIED_BYTES, CARRIED_BYTES + Signer.SIGNATURE_BYTES);
      if (!key.isSignedBy(owner, mesh, this)) {
        return null;
      }
      return new Opened() {
        @Override
        public byte[] carried() {
          return carried;
        }

        @Override
        public boolean signs(byte[] message) {
          return verify(owner, all(message, carried, key.modulus()), owners);
        }
      };
    }
  }

  @Override
  public byte[] modulus() {
    return modulus.clone();
  }

  @Override
  public byte[] sign(byte[] carried, byte[] message) {
    byte[] owners = owner.sign(all(message, carried, modulus));
    return ByteBuffer.allocate(BYTES).put(carried).put(owners, 0, BYTES - CARRIED_BYTES).array();
  }

  private static byte[] all(byte[] message, byte[] carried, byte[] modulus) {
    return ByteBuffer.allocate(message.length + CARRIED_BYTES + Long.BYTES)
        .put(message)
        .put(carried)
        .put(modulus, 0, Long.BYTES)
        .array();
  }
}
