package repmesh.core.membership;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;

/**
 * What a heartbeat says of rosters.
 *
 * @param due the term that its signer would have in force now. Its version is the newest it holds
 * @param readiness for that term, while it has not begun
 * @param forkers how many seats of its newest roster it knows to have forked
 */
record MembershipSection(Term inForce, Term due, @Nullable Readiness readiness, int forkers) {
  private static final MembershipSection SILENT =
      new MembershipSection(Term.NONE, Term.NONE, null, 0);

  static MembershipSection of(Heartbeat heartbeat) {
    return Objects.requireNonNullElse(
        heartbeat.sections().get(Sections.Tag.MEMBERSHIP, MembershipSection::read), SILENT);
  }

  private static MembershipSection read(ByteReader in) {
    return new MembershipSection(
        Term.read(in),
        Term.read(in),
        in.optional(Readiness::read),
        in.remaining() > 0 ? in.integer() : 0);
  }

  void write(ByteWriter out) {
    inForce.write(out);
    due.write(out);
    out.optional(readiness, Readiness::write);
    if (forkers > 0) {
      out.number(forkers);
    }
  }
}
