package repmesh.core.membership;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.ForkProof;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;

/**
 * An invitation, or the proof of a fork. A guest's fork has both, since a lying sponsor can give
 * one place to two keys.
 */
record MemberRecord(@Nullable Invitation invitation, @Nullable ForkProof fork) {

  int number() {
    return fork != null ? fork.reporter() : Objects.requireNonNull(invitation).number();
  }

  /** The same for all that say the same of one number, of which liars can sign any amount. */
  int id() {
    return 2 * number() + (fork == null ? 0 : 1);
  }

  static MemberRecord read(ByteReader in) {
    Invitation invitation = in.optional(Invitation::read);
    ForkProof fork = in.optional(ForkProof::read);
    ByteReader.require(
        invitation == null
            ? fork != null && !Reporter.isGuest(fork.reporter())
            : Reporter.isGuest(invitation.number())
                && (fork == null || fork.reporter() == invitation.number()),
        "a record is of one member, and a guest's has its invitation");
    return new MemberRecord(invitation, fork);
  }

  void write(ByteWriter out) {
    out.optional(invitation, Invitation::write);
    out.optional(fork, ForkProof::write);
  }
}
