package repmesh.core.log;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Directory;

/**
 * Shows that a key has signed two lines of one log. Two heads differ at one number; or the second
 * comes right after the first and names another parent; or it comes anywhere after the first, and
 * spends time or allowance that the first had spent.
 *
 * @param next the header of the second head
 * @param earlier the header of the first head
 */
public record ForkProof(
    SignedHead first, SignedHead second, @Nullable PageHeader next, @Nullable PageHeader earlier) {
  public ForkProof(SignedHead first, SignedHead second, @Nullable PageHeader next) {
    this(first, second, next, null);
  }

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

  /** Whether it would hold, given that both signatures are genuine. */
  public boolean conflicts() {
    if (second.isLegacy() && first.isLegacy()) {
      return first.legacy().header().conflictsWith(second.legacy().header());
    }
    if (!(namesRival() || spendsTwice())) {
      return false;
    }
    return (next == null || next.head().equals(second.head()))
        && (earlier == null || earlier.head().equals(first.head()));
  }

  /** The stamps of old pages could go back. */
  private boolean spendsTwice() {
    return earlier != null
        && !earlier.isLegacy()
        && next != null
        && earlier.number() < next.number()
        && (earlier.stampMillis() > next.previousStampMillis()
            || !earlier.usage().isBefore(next.usage()));
  }

  private boolean namesRival() {
    Head rival = next == null ? second.head() : new Head(next.number() - 1, next.previous());
    return rival.number() == first.head().number() && !rival.equals(first.head());
  }

  public static ForkProof read(ByteReader in) {
    return new ForkProof(
        SignedHead.read(in),
        SignedHead.read(in),
        in.optional(PageHeader::read),
        in.optional(PageHeader::read));
  }

  public void write(ByteWriter out) {
    first.write(out);
    second.write(out);
    out.optional(next, PageHeader::write);
    out.optional(earlier, PageHeader::write);
  }
}
