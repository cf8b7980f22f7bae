package repmesh.node.api;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.node.http.Source;
import repmesh.node.proof.ProofFile;

/** A JSON object of any length, with a signature on all its bytes added as the last field. */
final class SignedSource implements Source {
  /** If the node stops before it has signed, the object ends with no signature. */
  private static final byte[] UNSIGNED_END = {'}'};

  private final Source object;
  private final Function<Hash, CompletableFuture<byte[]>> signer;
  private final MessageDigest digest = Hash.digest();
  private Runnable wake = () -> {};
  private byte @Nullable [] end;
  private boolean finished;

  /** {@code object} never makes its reader wait, and its last piece ends in the closing brace. */
  SignedSource(Source object, Function<Hash, CompletableFuture<byte[]>> signer) {
    this.object = object;
    this.signer = signer;
  }

  @Override
  public void open(Runnable wake) {
    this.wake = wake;
  }

  @Override
  public byte @Nullable [] next() {
    if (object.isFinished()) {
      finished = end != null;
      return end;
    }
    byte[] piece = Objects.requireNonNull(object.next());
    if (!object.isFinished()) {
      digest.update(piece);
      return piece;
    }
    byte[] last = Arrays.copyOf(piece, piece.length - 1);
    sign(Hash.read(new ByteReader(digest.digest(last))));
    return last;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    object.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handled.
  private void sign(Hash hash) {
    CompletableFuture.completedFuture(hash)
        .thenCompose(signer)
        .whenComplete((signature, failure) -> {
          end = failure == null ? ProofFile.ending(signature) : UNSIGNED_END;
          wake.run();
        });
  }
}
