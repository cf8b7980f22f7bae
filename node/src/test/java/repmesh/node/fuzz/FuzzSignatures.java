package repmesh.node.fuzz;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.testing.FakeRunSigner;

/**
 * Signatures that a fuzzer can neither forge nor trip over. All that the liar or its guest says
 * counts as signed. For any other key, only what it really signed in this run does.
 */
final class FuzzSignatures implements FakeRunSigner.Checking {
  /** What was signed before any run. */
  static final FuzzSignatures OFFLINE = new FuzzSignatures();

  private record Signed(Key key, Hash message) {}

  private final Set<Signed> signed = new HashSet<>();
  private final Set<RunKey> runKeys = new HashSet<>();

  long checks;

  Signer signer(Key key) {
    return new Signer() {
      @Override
      public Key key() {
        return key;
      }

      @Override
      public RunSigner newRunSigner(RandomGenerator random) {
        return new FakeRunSigner(this, random);
      }

      @Override
      public byte[] sign(byte[] message) {
        signed.add(new Signed(key, Hash.of(message)));
        return new byte[SIGNATURE_BYTES];
      }
    };
  }

  /** A real verifier checks a run key once, and not with each signature. */
  @Override
  public @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
    Opened opened = FakeRunSigner.Checking.super.open(owner, mesh, key, signature);
    checks -= opened == null || runKeys.add(key) ? 0 : 1;
    return opened;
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
