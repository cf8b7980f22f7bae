package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

/** Two sealed headers of one reporter that cannot both be in one log. */
public record ForkProof(SealedHeader first, SealedHeader second) {
  public int reporter() {
    return first.header().reporter();
  }

  public boolean holds(Directory directory, Verifier verifier) {
    return conflict(first.header(), second.header())
        && first.isGenuine(directory, verifier)
        && second.isGenuine(directory, verifier);
  }

  /**
   * Two pages at one position, a page that does not follow the one before it, or a later page that
   * says all before it are older than {@code first} is.
   */
  public static boolean conflict(Header first, Header second) {
    if (first.reporter() != second.reporter()) {
      return false;
    }
    if (second.number() > first.number() + 1) {
      return second.previousStampMillis() < first.stampMillis();
    }
    return first.number() == second.number()
        ? !first.equals(second)
        : second.number() == first.number() + 1 && !second.follows(first, first.hash());
  }

  public static ForkProof read(ByteReader in) {
    return new ForkProof(SealedHeader.read(in), SealedHeader.read(in));
  }

  public void write(ByteWriter out) {
    first.write(out);
    second.write(out);
  }
}
