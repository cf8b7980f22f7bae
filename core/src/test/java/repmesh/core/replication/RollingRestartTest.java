package repmesh.core.replication;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class RollingRestartTest {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 6_000, 9_000, 14_000})
  void fiveOfSevenAreReadyAgainOnceEachHasRestarted(int downMillis) {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.nodes().forEach(node -> Writes.write(mesh, node.number(), 1));
    mesh.run(6_000);
    mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    mesh.run(12_000);

    for (TestNode node : mesh.running()) {
      node.kill();
      mesh.run(downMillis);
      node.start();
      mesh.await(10_000, () -> node.core().condition() == Condition.FRESH);
    }

    mesh.awaitAll(5_000, node -> node.core().unreadyReason() == null);
    mesh.running().forEach(node -> Writes.write(mesh, node.number(), 2));
  }
}
