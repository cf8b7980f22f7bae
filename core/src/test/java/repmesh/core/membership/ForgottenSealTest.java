package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Three of five seats hand a roster over behind a cut, and one of them then changes sides. */
class ForgottenSealTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClosedTermAcknowledgesNothingMore(boolean losesBothFolders) {
    TestMesh mesh = TestMesh.ready(5, 1);
    mesh.cut(seat -> seat < 3);
    Roster next = mesh.founders().roster().retire("sensor-3").retire("sensor-4");
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.run(20_000);
    TestNode moved = mesh.node(2);
    if (moved.core().rosterInForce().seatCount() != 3) {
      throw new IllegalStateException("the roster was not handed over");
    }

    moved.kill();
    moved.data().wipe();
    if (losesBothFolders) {
      moved.besideKey().wipe();
      moved.enrolled(mesh.founders());
    }
    mesh.cut(seat -> seat < 2);
    moved.start();
    mesh.run(60_000);
    var verdict = new Entry(Kind.ATTACK, Prefix.parse("192.0.2.0/24"), Category.SCAN, 90);
    List<Outcome> outcome = mesh.node(3).post(null, verdict);
    mesh.run(6_000);

    assertThat(outcome).singleElement().isNotInstanceOf(Outcome.Acknowledged.class);
  }

  @Test
  void seatsThatHaveLostTheirSealsDoNotVouchForEachOtherAcrossRestarts() {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.cut(seat -> seat < 5);
    Roster next = mesh.founders().roster().retire("sensor-5").retire("sensor-6");
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.await(20_000, () -> mesh.node(4).core().rosterInForce().seatCount() == 5);
    List<TestNode> moved = mesh.nodes().subList(2, 5);
    moved.forEach(node -> loseBothFolders(mesh, node));
    mesh.cut(seat -> seat < 2);

    for (int start = 0; start < 2; start++) {
      moved.forEach(TestNode::kill);
      moved.forEach(TestNode::start);
      mesh.run(60_000);
      assertThat(isAcknowledgedAt(mesh, 5)).isFalse();
    }
    assertThat(mesh.node(2).core().unreadyReason()).contains("4 other seats", "and 2 do");
  }

  @Test
  void itGivesReceiptsAgainOnceEnoughOthersHaveNoSeal() {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    loseBothFolders(mesh, mesh.node(4));
    mesh.node(4).start();
    mesh.run(20_000);

    assertThat(isAcknowledgedAt(mesh, 0)).isTrue();
  }

  /** To the three that run, this is the first story. */
  @Test
  void withFewerItTakesAnOperatorsWord() {
    TestMesh mesh = TestMesh.ready(5, 1);
    mesh.nodes().subList(0, 2).forEach(TestNode::kill);
    loseBothFolders(mesh, mesh.node(2));
    mesh.node(2).start();
    mesh.run(20_000);
    assertThat(isAcknowledgedAt(mesh, 3)).isFalse();

    assertThat(mesh.node(2).core().attestDisk()).isTrue();
    mesh.run(20_000);

    assertThat(isAcknowledgedAt(mesh, 3)).isTrue();
  }

  private static void loseBothFolders(TestMesh mesh, TestNode node) {
    node.kill();
    node.data().wipe();
    node.besideKey().wipe();
    node.enrolled(mesh.founders());
  }

  private static boolean isAcknowledgedAt(TestMesh mesh, int seat) {
    var verdict = new Entry(Kind.ATTACK, Prefix.parse("192.0.2.0/24"), Category.SCAN, 90);
    List<Outcome> outcome = mesh.node(seat).post(null, verdict);
    mesh.run(6_000);
    return outcome.getFirst() instanceof Outcome.Acknowledged;
  }
}
