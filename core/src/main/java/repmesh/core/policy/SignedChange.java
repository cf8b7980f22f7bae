package repmesh.core.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Key;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** A change, with the signatures gathered so far. */
public record SignedChange(PolicyChange change, List<SignedRoster.Approval> approvals) {
  public SignedChange {
    approvals = List.copyOf(approvals);
    ByteReader.require(
        approvals.size() <= PolicyKeys.MAX_KEYS
            && new TreeSet<>(approvals.stream().map(SignedRoster.Approval::key).toList()).size()
                == approvals.size(),
        "each policy key signs a change once");
  }

  public static SignedChange unsigned(PolicyChange change) {
    return new SignedChange(change, List.of());
  }

  public SignedChange signedBy(Signer key, Hash mesh) {
    var next = new ArrayList<>(approvals);
    next.removeIf(approval -> approval.key().equals(key.key()));
    next.add(new SignedRoster.Approval(key.key(), key.sign(message(mesh))));
    return new SignedChange(change, next);
  }

  public List<Key> signers() {
    return approvals.stream().map(SignedRoster.Approval::key).toList();
  }

  /** Whether each signature is right, whoever's it is. */
  public boolean isAuthentic(Hash mesh, Verifier verifier) {
    byte[] message = message(mesh);
    return approvals.stream().allMatch(by -> verifier.verify(by.key(), message, by.signature()));
  }

  static SignedChange read(ByteReader in) {
    return new SignedChange(
        PolicyChange.read(in), in.list(PolicyKeys.MAX_KEYS, SignedRoster.Approval::read));
  }

  void write(ByteWriter out) {
    change.write(out);
    out.list(approvals, SignedRoster.Approval::write);
  }

  private byte[] message(Hash mesh) {
    return Signatures.message(mesh, Signatures.Use.POLICY, change::write);
  }
}
