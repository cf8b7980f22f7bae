package repmesh.mesh.log;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Directory;
import repmesh.mesh.host.Signatures;

/**
 * Shows that a key has signed two lines of one log. Either two heads differ at one number, or the
 * second is that of {@code next}, which comes right after the first and names another parent.
 */
public record ForkProof(SignedHead first, SignedHead second, @Nullable PageHeader next) {
  public int reporter() {
    return first.reporter();
  }

  public boolean holds(Directory directory, Signatures signatures) {
    return first.reporter() == second.reporter()
        && first.head().number() > 0
        && conflicts()
        && first.isGenuine(directory, signatures)
        && second.isGenuine(directory, signatures);
  }

  private boolean conflicts() {
    if (next != null && !next.head().equals(second.head())) {
      return false;
    }
    Head rival = next == null ? second.head() : new Head(next.number() - 1, next.previous());
    return rival.number() == first.head().number() && !rival.equals(first.head());
  }

  public static ForkProof read(ByteReader in) {
    return new ForkProof(SignedHead.read(in), SignedHead.read(in), in.optional(PageHeader::read));
  }

  public void write(ByteWriter out) {
    first.write(out);
    second.write(out);
    out.optional(next, PageHeader::write);
  }
}
