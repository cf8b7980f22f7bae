package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class UnprovedPageTest {
  @Test
  void aHolderThatIsStillRefillingStoresNoOtherPageBelowTheFinalHead() {
    TestMesh mesh = TestMesh.ready(7, 1);
    Reads.write(mesh, 0, 1, 5);
    mesh.awaitAll(Reads.FINAL_MILLIS, node -> node.core().finalHead(0).number() == 5);
    var thief = new Thief(mesh, 0, 1);
    mesh.filter((from, _, frame) ->
        from != 0
            && MessageType.of(frame) != MessageType.PROOF
            && MessageType.of(frame) != MessageType.REFILL);
    Reads.wipe(mesh.node(1));

    thief.send(thief.forge(), node -> node == 1);
    mesh.run(500);

    assertThat(Reads.synced(mesh.node(1), 0)).isSubsetOf(Reads.verdicts(1, 5));
  }
}
