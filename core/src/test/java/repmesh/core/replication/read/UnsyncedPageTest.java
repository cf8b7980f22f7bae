package repmesh.core.replication.read;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.AskReceipt;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** A liar has a page marked, and asks nobody to store it. */
class UnsyncedPageTest {
  @Test
  @KnownBug("marked-page-lost")
  void theMeshIsFreshAgainAfterAPowerCutOfAllThoughTheLiarStaysAway() {
    TestMesh mesh = StolenKeyTest.withFinalPast(7);
    var liar = new Thief(mesh, 0, 5);
    liar.gossip(liar.forge(), _ -> true);
    List<TestNode> honest = mesh.nodes().subList(1, 7);
    honest.forEach(node -> mesh.inject(0, node.number(), new AskReceipt(liar.head(), false)));
    mesh.run(100);

    mesh.nodes().forEach(TestNode::cutPower);
    // A real spool is never synced.
    honest.forEach(node -> node.data().editSpool(List::clear));
    honest.forEach(TestNode::start);

    mesh.awaitAll(20_000, node -> node.core().condition() == Condition.FRESH);
  }
}
