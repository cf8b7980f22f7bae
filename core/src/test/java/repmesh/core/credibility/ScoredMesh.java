package repmesh.core.credibility;

import java.time.Instant;
import java.util.List;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Operators;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Whole nodes that score verdicts by confirmations and by late outcomes. */
final class ScoredMesh {
  final TestMesh mesh;
  private final Operators operators;

  ScoredMesh(int seats) {
    mesh = TestMesh.ready(seats, 1);
    operators = new Operators(mesh);
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
  }

  void say(Kind kind, List<Prefix> prefixes, int... seats) {
    Bursts.post(mesh, kind, Entry.CERTAIN, prefixes, seats);
    mesh.run(1_000);
  }

  void publishBenign(List<Prefix> prefixes, long fromMillis, long toMillis) {
    publish(false, prefixes, fromMillis, toMillis);
  }

  void publish(boolean isAttack, List<Prefix> prefixes, long fromMillis, long toMillis) {
    long now = mesh.nowMillis();
    String detail =
        PolicyChange.detailOf(
            isAttack, Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(toMillis));
    operators.publish(
        prefixes.stream()
            .map(prefix ->
                new PolicyChange(
                    PolicyChange.OUTCOME,
                    prefix.toString(),
                    Operators.ALICE.key(),
                    false,
                    now,
                    now + LateOutcome.LIFE_MILLIS,
                    0,
                    "",
                    detail))
            .map(change -> operators.sign(change, Operators.ALICE, Operators.BOB))
            .toArray(SignedChange[]::new));
  }

  void restartAllAfter(long millis) {
    mesh.nodes().forEach(TestNode::kill);
    mesh.run(millis);
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(60_000, node -> node.core().unreadyReason() == null);
  }

  /** At each node. */
  List<Double> credibilityOf(int seat) {
    return mesh.nodes().stream()
        .map(node -> node.core().credibility().standings().get(seat).credibility())
        .toList();
  }

  void awaitBelow(double credibility, int seat) {
    mesh.await(90_000, () -> credibilityOf(seat).stream().allMatch(it -> it < credibility));
  }
}
