package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.write;

import org.junit.jupiter.api.Test;
import repmesh.core.replication.AskReceipt;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class HalfMarkedPageTest {
  @Test
  void aRetiredKeysPageThatSomeHaveMarkedAndNoDiskHasIsNotWaitedFor() {
    TestMesh mesh = TestMesh.ready(8, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    var thief = new Thief(mesh, 0, 2);
    mesh.filter((_, _, _) -> false);
    thief.gossip(thief.forge(), seat -> seat >= 5);
    for (TestNode node : mesh.nodes().subList(5, 8)) {
      mesh.inject(0, node.number(), new AskReceipt(thief.head(), false));
      mesh.run(100);
      node.cutPower();
      node.data().editSpool(pages -> pages.clear());
      node.start();
    }
    mesh.node(0).kill();
    mesh.filter((_, _, _) -> true);
    mesh.run(FINAL_MILLIS);

    mesh.node(1).core().enrol(TestMesh.sign(mesh.founders().roster().retire("sensor-0")), _ -> {});
    mesh.awaitAll(30_000, node -> node.core().rosterInForce().seatCount() == 7);

    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 0, 2, false)).containsOnly(entries(1, 2));
  }
}
