package repmesh.core.log;

import java.util.Comparator;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * A page that its author may yet seal. It binds nobody: of two drafts for one position, the later
 * incarnation wins, and within one the later attempt.
 */
public record Draft(Page page, long incarnation, int attempt) {
  public static final Comparator<Draft> PRECEDENCE =
      Comparator.comparingLong((Draft draft) -> draft.page.header().number())
          .thenComparingLong(Draft::incarnation)
          .thenComparingInt(Draft::attempt);

  public static Draft sign(Page page, long incarnation, int attempt, Hash mesh, Signer author) {
    byte[] signature = author.sign(new Draft(page, incarnation, attempt).message(mesh));
    return new Draft(page.withSignature(signature), incarnation, attempt);
  }

  public Header header() {
    return page.header();
  }

  public boolean isSignedBy(Key author, Hash mesh, Verifier verifier) {
    return verifier.verify(author, message(mesh), page.signature());
  }

  public static Draft read(ByteReader in) {
    return new Draft(Page.read(in), in.number(), in.integer());
  }

  public void write(ByteWriter out) {
    page.write(out);
    out.number(incarnation);
    out.number(attempt);
  }

  private byte[] message(Hash mesh) {
    return Domain.DRAFT.message(
        mesh,
        out -> {
          page.header().write(out);
          out.number(incarnation);
          out.number(attempt);
        });
  }
}
