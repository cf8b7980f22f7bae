package repmesh.core.roster;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * The public keys that a node makes at each start, with its own key's signature on them. One signs
 * its heartbeats and pages, and the other agrees on the secrets of its tags. Every genuine run key
 * is valid for ever, and to have many is no offence.
 */
public final class RunKey {
  public static final int BYTES = Signer.SIGNATURE_BYTES + RunSigner.BYTES + Key.BYTES;

  private static final int MODULUS_AT = Signer.SIGNATURE_BYTES;
  private static final int AGREEMENT_AT = MODULUS_AT + RunSigner.BYTES;

  /**
   * No Ed25519 signature has this bit of its last byte. It is set in a run key, which can therefore
   * stand where earlier versions have a signature.
   */
  private static final int MARK = 0x80;

  private final byte[] bytes;

  private RunKey(byte[] bytes) {
    this.bytes = bytes;
  }

  public static RunKey sign(Signer owner, Hash mesh, byte[] modulus, Key agreement) {
    var out = new ByteWriter(BYTES);
    out.raw(owner.sign(message(mesh, modulus, agreement)));
    out.raw(modulus);
    agreement.write(out);
    byte[] bytes = out.toBytes();
    bytes[MODULUS_AT - 1] |= (byte) MARK;
    return new RunKey(bytes);
  }

  public boolean isSignedBy(Key owner, Hash mesh, Verifier verifier) {
    byte[] signature = Arrays.copyOf(bytes, Signer.SIGNATURE_BYTES);
    signature[MODULUS_AT - 1] &= ~MARK;
    return verifier.verify(owner, message(mesh, modulus(), agreement()), signature);
  }

  public byte[] modulus() {
    return Arrays.copyOfRange(bytes, MODULUS_AT, AGREEMENT_AT);
  }

  public Key agreement() {
    return new Key(Arrays.copyOfRange(bytes, AGREEMENT_AT, BYTES));
  }

  /** Reads nothing, and gives null, if an Ed25519 signature comes next. */
  public static @Nullable RunKey readIfNext(ByteReader in) {
    return (in.peek(MODULUS_AT - 1) & MARK) == 0 ? null : new RunKey(in.raw(BYTES));
  }

  /** Reads a byte of each of its lines of the cache. */
  public long loadAhead() {
    long sum = bytes[BYTES - 1];
    for (int at = 0; at < BYTES; at += 64) {
      sum += bytes[at];
    }
    return sum;
  }

  public void write(ByteWriter out) {
    out.raw(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof RunKey key && Arrays.equals(bytes, key.bytes));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return Hash.of(bytes).toString();
  }

  private static byte[] message(Hash mesh, byte[] modulus, Key agreement) {
    return Domain.RUN_KEY.message(
        mesh,
        out -> {
          out.raw(modulus);
          agreement.write(out);
        });
  }
}
