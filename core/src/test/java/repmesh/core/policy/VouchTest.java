package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Five of seven seats come back from a power failure, which is too few for any to write. */
class VouchTest {
  private final TestMesh mesh = TestMesh.ready(7, 2);
  private final Operators operators = new Operators(mesh);
  private final List<TestNode> back = mesh.nodes().subList(0, 5);

  @BeforeEach
  void losePower() {
    mesh.running().forEach(TestNode::cutPower);
    back.forEach(TestNode::start);
    mesh.run(20_000);
    assertThat(writers()).isEmpty();
  }

  @Test
  void oneChangeFreesAllButNotAfterTheNextReboot() {
    vouch(PolicyChange.ALL_SITES);
    assertThat(writers()).isEqualTo(back);

    losePower();
  }

  @Test
  void aSitesWordFreesNoOtherSite() {
    vouch(siteOf(mesh.node(0)));

    assertThat(writers())
        .isNotEqualTo(back)
        .isEqualTo(back.stream().filter(it -> siteOf(it).equals(siteOf(mesh.node(0)))).toList());
  }

  @Test
  void itDoesNotStandInForALostTail() {
    mesh.node(4).cutPower();
    mesh.node(4).besideKey().wipe();
    mesh.nodes().subList(4, 7).forEach(TestNode::start);
    mesh.run(20_000);

    vouch(PolicyChange.ALL_SITES);

    assertThat(mesh.node(4).core().writeObstacle()).contains("last-seal");
  }

  private void vouch(String site) {
    long now = mesh.nowMillis();
    var change =
        new PolicyChange(
            PolicyChange.VOUCH, site, ALICE.key(), false, now, now + 3_600_000, 0, "", "");
    operators.publish(operators.sign(change, ALICE, BOB));
    mesh.run(5_000);
  }

  private List<TestNode> writers() {
    return back.stream().filter(node -> node.core().writeObstacle() == null).toList();
  }

  private static String siteOf(TestNode node) {
    return node.core().directory().get(node.number()).site();
  }
}
