package repmesh.core.migration;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.log.ForkProof;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;

/** The roster, the invitations and the proofs of forks of disk versions 6 to 8. */
final class OldMembers {
  private static final String ROSTER = "roster";
  private static final int RECORDS_PER_VALUE = 256;

  private record Member(int number, @Nullable Invitation invitation, @Nullable ForkProof fork) {
    void write(ByteWriter out) {
      out.optional(invitation, Invitation::write);
      out.optional(fork, ForkProof::write);
    }
  }

  private OldMembers() {}

  /** The values to save, in order. None if the folder is new, or has the last of them. */
  static Map<String, byte[]> convert(LegacyValues values, Verifier verifier) {
    if (values.load(ROSTER) != null) {
      return Map.of();
    }
    LegacyMembers old = LegacyMembers.in(values);
    SignedRoster roster = old.roster();
    var converted = new LinkedHashMap<String, byte[]>();
    if (roster != null) {
      List<Member> all = members(old, roster.roster().meshId(), verifier);
      for (int first = 0; first < all.size(); first += RECORDS_PER_VALUE) {
        List<Member> part = all.subList(first, Math.min(all.size(), first + RECORDS_PER_VALUE));
        converted.put(
            "members-" + first / RECORDS_PER_VALUE,
            ByteWriter.encode(out -> out.list(part, Member::write)));
      }
      converted.put(ROSTER, ByteWriter.encode(roster::write));
    }
    return converted;
  }

  /** Of two invitations for a place the first counts, but a fork has its own. */
  private static List<Member> members(LegacyMembers old, Hash mesh, Verifier verifier) {
    var members = new ArrayList<Member>();
    old.invitations().forEach(it -> members.add(new Member(it.number(), it, null)));
    for (LegacyMembers.LegacyFork fork : old.forks()) {
      var proof = new ForkProof(SignedHead.of(fork.first()), SignedHead.of(fork.second()), null);
      Invitation invitation =
          old.invitations().stream()
              .filter(it ->
                  it.number() == proof.reporter()
                      && fork.first().isSignedBy(it.key(), mesh, verifier))
              .findFirst()
              .orElse(null);
      if (invitation != null || !Reporter.isGuest(proof.reporter())) {
        members.add(new Member(proof.reporter(), invitation, proof));
      }
    }
    var seen = new TreeSet<Integer>();
    return members.stream()
        .filter(it -> seen.add(2 * it.number + (it.fork == null ? 0 : 1)))
        .toList();
  }
}
