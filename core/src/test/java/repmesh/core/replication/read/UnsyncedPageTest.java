package repmesh.core.replication.read;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.AskReceipt;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** A liar has a page marked, and asks nobody to store it. */
class UnsyncedPageTest {
  private final TestMesh mesh = StolenKeyTest.withFinalPast(7);
  private final List<TestNode> honest = mesh.nodes().subList(1, 7);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 12, 16, 20, 100})
  void theMeshIsFreshAgainAfterAPowerCutOfAllThoughTheLiarStaysAway(int millis) {
    haveAPageMarked();
    mesh.run(millis);

    assertFreshAfterAPowerCut();
  }

  @Test
  void noMarkIsSavedWhileTheDataFolderSyncsNothing() {
    honest.forEach(node -> node.data().setSyncsHung(true));
    haveAPageMarked();
    mesh.run(12_000);
    honest.forEach(node -> node.data().setSyncsHung(false));

    assertFreshAfterAPowerCut();
  }

  @Test
  void aPageThatTheSpoolRefusesIsNotMarked() {
    honest.forEach(node -> node.data().setSpoolFull(true));
    haveAPageMarked();
    mesh.run(100);
    honest.forEach(node -> node.data().setSpoolFull(false));

    assertFreshAfterAPowerCut();
  }

  private void haveAPageMarked() {
    var liar = new Thief(mesh, 0, 5);
    liar.gossip(liar.forge(), _ -> true);
    honest.forEach(node -> mesh.inject(0, node.number(), new AskReceipt(liar.head(), false)));
  }

  private void assertFreshAfterAPowerCut() {
    mesh.nodes().forEach(TestNode::cutPower);
    honest.forEach(TestNode::start);

    mesh.awaitAll(20_000, node -> node.core().condition() == Condition.FRESH);
  }
}
