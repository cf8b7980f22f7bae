package repmesh.core.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.log.ForkProof;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Verifier;

/**
 * An invitation, or the proof of a fork. A guest's fork has both, since a lying sponsor can give
 * one place to two keys.
 */
record MemberRecord(@Nullable Invitation invitation, @Nullable ForkProof fork) {
  /** One for each id. Of two invitations for a place the first counts, but a fork has its own. */
  static List<MemberRecord> allOf(LegacyMembers legacy, Hash mesh, Verifier verifier) {
    var records = new ArrayList<MemberRecord>();
    legacy.invitations().forEach(it -> records.add(new MemberRecord(it, null)));
    for (LegacyMembers.LegacyFork fork : legacy.forks()) {
      var proof = new ForkProof(SignedHead.of(fork.first()), SignedHead.of(fork.second()), null);
      Invitation invitation =
          legacy.invitations().stream()
              .filter(it ->
                  it.number() == proof.reporter()
                      && fork.first().isSignedBy(it.key(), mesh, verifier))
              .findFirst()
              .orElse(null);
      if (invitation != null || !Reporter.isGuest(proof.reporter())) {
        records.add(new MemberRecord(invitation, proof));
      }
    }
    var ids = new TreeSet<Integer>();
    return records.stream().filter(record -> ids.add(record.id())).toList();
  }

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
