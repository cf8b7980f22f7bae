package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.Status;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

class StaleIsPartialTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 700})
  void aNodeThatIsCutOffDoesNotCallItsEvidenceWholeOnceItIsStale(int slowerMillis) {
    var mesh = ScriptedMesh.started(9);
    List<SimulatedMachine> island = mesh.seats(0, 3);
    mesh.world().network().setSlower(slowerMillis);
    mesh.pass(20_000);
    mesh.cut(island);

    for (int step = 0; step < 1_200; step++) {
      mesh.pass(10);
      for (SimulatedMachine machine : island) {
        Status status = machine.core().status();
        assertThat(status.condition() == Condition.FRESH || status.sync().partial()).isTrue();
      }
    }
    assertThat(island).noneMatch(ScriptedMesh::isFresh);
  }
}
