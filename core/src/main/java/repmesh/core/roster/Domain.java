package repmesh.core.roster;

import java.util.function.Consumer;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/** What a signature is for. One made in one domain or mesh means nothing in another. */
public enum Domain {
  ROSTER,
  INVITATION,
  /** Of a page in the format before the present one. */
  SEAL,
  PROOF,
  /** Never sent: the signature is the secret from which a node makes its private draws. */
  SAMPLE,
  HANDOVER,
  RUN_KEY;

  /** The bytes to sign for {@code subject}. */
  public byte[] message(Hash mesh, Consumer<ByteWriter> subject) {
    var out = new ByteWriter();
    out.text("repmesh/1/" + name());
    mesh.write(out);
    subject.accept(out);
    return out.toBytes();
  }
}
