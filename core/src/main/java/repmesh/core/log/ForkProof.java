package repmesh.core.log;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Verifier;

/**
 * Two headers of one reporter that cannot both be in one log. The second may lack a seal of its
 * own: then it opens {@code lead}, a chain of headers that ends right before the sealed {@code
 * last}.
 */
public record ForkProof(SealedHeader first, List<Header> lead, SealedHeader last) {
  public ForkProof(SealedHeader first, SealedHeader second) {
    this(first, List.of(), second);
  }

  public int reporter() {
    return first.header().reporter();
  }

  public boolean holds(Directory directory, Verifier verifier) {
    Reporter author = directory.find(reporter());
    return author != null && holds(author.key(), directory.roster().meshId(), verifier);
  }

  public boolean holds(Key author, Hash mesh, Verifier verifier) {
    Header second = last.header();
    for (Header before : lead.reversed()) {
      if (!second.follows(before, before.hash())) {
        return false;
      }
      second = before;
    }
    return conflict(first.header(), second)
        && first.isSignedBy(author, mesh, verifier)
        && last.isSignedBy(author, mesh, verifier);
  }

  /**
   * Two pages at one position, a page that does not follow the one before it, or a later page that
   * says all before it are older than {@code first} is, or hold fewer entries. Or two that differ
   * on whether and where the log was set back.
   */
  public static boolean conflict(Header first, Header second) {
    if (first.reporter() != second.reporter()) {
      return false;
    }
    if (second.number() > first.number() + 1) {
      SetBack setBack = second.setBack();
      return !first.setBack().equals(first.number() >= setBack.first() ? setBack : SetBack.NONE)
          || (second.previousStampMillis() < first.stampMillis()
              && !setBack.passesOver(first.number()))
          || second.firstSeq() < first.nextSeq();
    }
    return first.number() == second.number()
        ? !first.equals(second)
        : second.number() == first.number() + 1 && !second.follows(first, first.hash());
  }

  public static ForkProof read(ByteReader in) {
    SealedHeader first = SealedHeader.read(in);
    int longest = Reporter.isGuest(first.header().reporter()) ? 0 : Bulletin.SEAL_SPACING - 1;
    return new ForkProof(first, in.list(longest, Header::read), SealedHeader.read(in));
  }

  public void write(ByteWriter out) {
    first.write(out);
    out.list(lead, Header::write);
    last.write(out);
  }
}
