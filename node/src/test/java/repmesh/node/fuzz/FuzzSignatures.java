package repmesh.node.fuzz;

import java.util.HashSet;
import java.util.Set;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * Signatures that a fuzzer can neither forge nor trip over. All that the liar or its guest says
 * counts as signed. For any other key, only what it really signed in this run does.
 */
final class FuzzSignatures implements Verifier {
  /** What was signed before any run. */
  static final FuzzSignatures OFFLINE = new FuzzSignatures();

  private record Signed(Key key, Hash message) {}

  private final Set<Signed> signed = new HashSet<>();

  long checks;

  Signer signer(Key key) {
    return new Signer() {
      @Override
      public Key key() {
        return key;
      }

      @Override
      public byte[] sign(byte[] message) {
        signed.add(new Signed(key, Hash.of(message)));
        return new byte[SIGNATURE_BYTES];
      }
    };
  }

  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    checks++;
    var claimed = new Signed(key, Hash.of(message));
    return key.equals(FuzzSeats.key(FuzzSeats.LIAR))
        || key.equals(FuzzSeats.INVITATION.key())
        || signed.contains(claimed)
        || OFFLINE.signed.contains(claimed);
  }
}
