package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * A seat's signed word that at this time its last seal was ahead of the mesh. It cannot {@linkplain
 * SetBack set its log back} while it lacks those pages, and their holders may be down. This counts
 * among the set-backs all the same, once for each key, but passes over no page.
 */
public record WentBack(int reporter, long millis, byte[] signature) {
  public static WentBack sign(int reporter, long millis, Hash mesh, Signer author) {
    return new WentBack(reporter, millis, author.sign(message(mesh, reporter, millis)));
  }

  public boolean isSignedBy(Key author, Hash mesh, Verifier verifier) {
    return verifier.verify(author, message(mesh, reporter, millis), signature);
  }

  public static WentBack read(ByteReader in) {
    return new WentBack(Reporter.readNumber(in), in.number(), in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    out.number(reporter);
    out.number(millis);
    out.raw(signature);
  }

  private static byte[] message(Hash mesh, int reporter, long millis) {
    return Domain.WENT_BACK.message(
        mesh,
        out -> {
          out.number(reporter);
          out.number(millis);
        });
  }
}
