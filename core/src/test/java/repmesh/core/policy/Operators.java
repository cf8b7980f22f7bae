package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.MeshCore;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Signer;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

/** The holders of a mesh's policy keys: any two of three, and one who is on call. */
public final class Operators {
  public static final Signer ALICE = FakeSigner.numbered(-11);
  public static final Signer BOB = FakeSigner.numbered(-12);
  static final Signer CAROL = FakeSigner.numbered(-13);
  static final Signer ON_CALL = FakeSigner.numbered(-14);
  public static final List<PolicyKeys.Named> KEYS =
      List.of(
          new PolicyKeys.Named("alice", ALICE.key(), false),
          new PolicyKeys.Named("bob", BOB.key(), false),
          new PolicyKeys.Named("carol", CAROL.key(), false),
          new PolicyKeys.Named("on-call", ON_CALL.key(), true));

  private final TestMesh mesh;

  public Operators(TestMesh mesh) {
    this.mesh = mesh;
    enrol(new PolicyKeys(KEYS, 2, 0));
  }

  public void enrol(PolicyKeys keys) {
    long version = publishRoster(keys);
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().version() == version);
  }

  /** Gives its version, and does not wait for it to spread. */
  long publishRoster(PolicyKeys keys) {
    MeshCore core = mesh.running().getFirst().core();
    Roster next = keys.applyTo(core.roster().roster());
    core.enrol(TestMesh.sign(next), _ -> {});
    return next.version();
  }

  /** It replaces all that the node holds of the prefix. */
  PolicyChange draft(int at, String kind, Prefix prefix, Signer author) {
    long seenMillis =
        mesh.node(at).core().policy().changes().stream()
            .map(SignedChange::change)
            .filter(change -> prefix.equals(change.prefix()))
            .mapToLong(PolicyChange::timeMillis)
            .max()
            .orElse(0);
    return new PolicyChange(
        kind,
        prefix.toString(),
        author.key(),
        false,
        mesh.nowMillis(),
        PolicyChange.FOR_GOOD,
        seenMillis,
        "",
        "");
  }

  SignedChange joint(String kind, Prefix prefix) {
    return sign(draft(0, kind, prefix, ALICE), ALICE, BOB);
  }

  SignedChange alone(Signer key, String kind, Prefix prefix, long forMillis) {
    long now = mesh.nowMillis();
    long upTo = kind.equals(PolicyChange.REMOVE) ? now - 1 : 0;
    return sign(
        new PolicyChange(
            kind, prefix.toString(), key.key(), true, now, now + forMillis, upTo, "", ""),
        key);
  }

  public SignedChange sign(PolicyChange change, Signer... signers) {
    SignedChange signed = SignedChange.unsigned(change);
    for (Signer signer : signers) {
      signed = signed.signedBy(signer, mesh.founders().roster().meshId());
    }
    return signed;
  }

  HeldPolicy held() {
    MeshCore core = mesh.running().getFirst().core();
    return new HeldPolicy(
        core.policy().changes(), PolicyKeys.of(core.roster().roster()), mesh.nowMillis());
  }

  long rosterVersion() {
    return mesh.running().getFirst().core().roster().roster().version();
  }

  List<SignedChange> renewals(Signer... signers) {
    return held().renewals(_ -> true, signers[0].key(), rosterVersion()).stream()
        .map(change -> sign(change, signers))
        .toList();
  }

  /** The list gets the answer once there is one. */
  List<Policy.Copies> submit(int at, SignedChange... changes) {
    var answer = new ArrayList<Policy.Copies>();
    mesh.node(at).core().policy().submit(List.of(changes), answer::add);
    return answer;
  }

  public void publish(SignedChange... changes) {
    List<Policy.Copies> answer = submit(mesh.running().getFirst().number(), changes);
    mesh.await(2_000, () -> !answer.isEmpty());
    assertThat(answer.getFirst().isDurable()).isTrue();
  }
}
