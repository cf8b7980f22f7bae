package repmesh.core.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** A header with its author's seal: this, and nothing else, is that page of that log. */
public record SealedHeader(Header header, byte[] seal) {
  public static SealedHeader sign(Header header, Hash mesh, Signer author) {
    return new SealedHeader(header, author.sign(Domain.SEAL.message(mesh, header::write)));
  }

  public boolean isGenuine(Directory directory, Verifier verifier) {
    Reporter author = directory.find(header.reporter());
    return author != null && isSignedBy(author.key(), directory.roster().meshId(), verifier);
  }

  boolean isSignedBy(Key author, Hash mesh, Verifier verifier) {
    return verifier.verify(author, Domain.SEAL.message(mesh, header::write), seal);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SealedHeader that
        && header.equals(that.header)
        && Arrays.equals(seal, that.seal);
  }

  @Override
  public int hashCode() {
    return header.hashCode();
  }

  public static SealedHeader read(ByteReader in) {
    return new SealedHeader(Header.read(in), in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    header.write(out);
    out.raw(seal);
  }
}
