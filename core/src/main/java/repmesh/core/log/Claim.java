package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** A starting reporter's signed word that drafts of earlier incarnations are over. */
public record Claim(long incarnation, byte[] signature) {
  public static Claim sign(long incarnation, Hash mesh, Signer author) {
    return new Claim(incarnation, author.sign(message(mesh, incarnation)));
  }

  public boolean isSignedBy(Key author, Hash mesh, Verifier verifier) {
    return verifier.verify(author, message(mesh, incarnation), signature);
  }

  public static Claim read(ByteReader in) {
    return new Claim(in.number(), in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    out.number(incarnation);
    out.raw(signature);
  }

  private static byte[] message(Hash mesh, long incarnation) {
    return Domain.CLAIM.message(mesh, out -> out.number(incarnation));
  }
}
