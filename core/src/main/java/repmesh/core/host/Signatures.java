package repmesh.core.host;

import java.util.function.Consumer;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** Signs and checks for one mesh. A signature means nothing in another mesh or for another use. */
public record Signatures(Hash mesh, Signer signer, Verifier verifier) {
  /** What a signature is for. */
  public enum Use {
    READINESS,
    HEARTBEAT,
    CLAIM,
    CHECKPOINT,

    POLICY,
    TIME,
    CLOSING
  }

  public byte[] sign(Use use, Consumer<ByteWriter> subject) {
    return signer.sign(message(mesh, use, subject));
  }

  public boolean verify(Key key, Use use, Consumer<ByteWriter> subject, byte[] signature) {
    return verifier.verify(key, message(mesh, use, subject), signature);
  }

  /** The bytes that are signed. */
  public static byte[] message(Hash mesh, Use use, Consumer<ByteWriter> subject) {
    var out = new ByteWriter();
    out.text("repmesh/2/" + use.name());
    mesh.write(out);
    subject.accept(out);
    return out.toBytes();
  }
}
