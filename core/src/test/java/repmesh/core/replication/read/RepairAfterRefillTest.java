package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A holder has missed pages in a cut, and after the heal its refill gets no answers. */
class RepairAfterRefillTest {
  private static final int PAGES = 50;

  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final TestNode holder = mesh.node(6);

  @BeforeEach
  void missPages() {
    mesh.cut(node -> node == 6);
    mesh.run(15_000);
    IntStream.range(0, 4).forEach(author -> write(mesh, author, 1, PAGES));
    mesh.run(15_000);
    mesh.heal();
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.REFILL);
  }

  @Test
  void repairLeavesTheLinkToTheRefillWhichMakesTheNodeWhole() {
    mesh.run(4_000);
    assertThat(holder.core().status().counts()).doesNotContainKey("pages_repaired");
    mesh.filter((_, _, _) -> true);

    mesh.await(20_000, () -> isRepaired(holder));

    assertThat(synced(holder, 0)).isEqualTo(verdicts(1, PAGES));
  }

  @Test
  void aRefillThatNeverEndsHoldsUpNoRepair() {
    mesh.run(35_000);

    assertThat(synced(holder, 0)).isEqualTo(verdicts(1, PAGES));
  }
}
