package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** A page that cannot be read is not absent. */
class UnreadableRepairTest {
  @Test
  void itIsNotReplacedByACopyWithoutItsRequestsKeys() {
    TestMesh mesh = TestMesh.ready(5, 1);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    for (TestNode other : mesh.nodes().subList(0, 4)) {
      var disk = new PageStore(other.data());
      disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, 1)).page(), List.of()));
    }

    mesh.node(4).data().makeUnreadable();
    mesh.run(10_000);
    mesh.node(4).data().makeReadable();

    assertThat(new PageStore(mesh.node(4).data()).getWhole(0, 1)).isNotNull();
    mesh.await(20_000, () -> Reads.isRepaired(mesh.node(4)));
  }
}
