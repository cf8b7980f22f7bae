package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** A node that has to ask where its log ends, while some seats are down. */
class WaitingForSeatsTest {
  @Test
  void aSecondWordLetsANodeWithoutItsTailWriteOnceAMajorityBearsItOut() {
    TestMesh mesh = TestMesh.ready(7, 1);
    Writes.write(mesh, 0, 1);
    mesh.nodes().subList(3, 7).forEach(TestNode::kill);
    TestNode node = mesh.node(0);
    node.cutPower();
    node.besideKey().wipe();
    node.start();
    assertThat(node.core().attestDisk()).isTrue();
    mesh.run(5_000);
    assertThat(node.core().lacksMostAnswers()).isTrue();
    assertThatThrownBy(node.core()::attestDisk).hasMessageContaining("no majority");

    mesh.nodes().subList(3, 5).forEach(TestNode::start);
    mesh.run(5_000);
    assertThat(node.core().lacksMostAnswers()).isFalse();
    assertThat(node.core().attestDisk()).isTrue();

    Writes.awaitWritable(mesh, 0);
    Writes.write(mesh, 0, 2);
  }

  @Test
  void keysThatWereRetiredBeforeASeatExistedDoNotKeepItFromWriting() {
    TestMesh mesh = TestMesh.ready(10, 2);
    Roster smaller = mesh.founders().roster().retire("sensor-8").retire("sensor-9");
    mesh.nodes().subList(8, 10).forEach(TestNode::kill);
    mesh.node(0).core().enrol(TestMesh.sign(smaller), _ -> {});
    mesh.run(20_000);
    SignedRoster next = TestMesh.sign(smaller.add(TestMesh.applicant(10), mesh.nowMillis()));
    mesh.node(0).core().enrol(next, _ -> {});
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().seatCount() == 9);
    mesh.nodes().subList(6, 8).forEach(TestNode::kill);

    mesh.add(10, next, null).start();
    mesh.run(30_000);

    assertThat(mesh.node(10).core().writeObstacle()).isNull();
  }
}
