package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Prefix;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.World;

/** Once every node has stopped, news is only in the vaults of a log's witnesses. */
class WholeRestartTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final RunningMesh mesh = RunningMesh.of(50);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVerdictsOfDeadSeatsCountAgainEverywhereThoughWitnessesWithhold(boolean cellsMove) {
    accuse(mesh.machines(0, 7), PREFIX);
    mesh.runFor(20_000);
    mesh.machines(0, 7).forEach(Machine::kill);
    if (cellsMove) {
      mesh.machines(47, 50).forEach(mesh.world()::retire);
      mesh.machine(7).call(node -> node.enrol(mesh.world().roster(), _ -> {}));
      mesh.runFor(1_000);
    }
    mesh.machines(7, 50).forEach(Machine::losePower);
    var pact = new Pact(0, World.EPOCH_MILLIS, 0, 0, mesh.world().rules().memoryMillis());
    mesh.machines(41, 47).forEach(it -> it.corrupt(List.of(Trick.DROP_PAGES), pact));
    mesh.machines(7, 47).forEach(Machine::start);
    mesh.runFor(10_000);
    assertThat(mesh.machines(7, 41)).noneMatch(it -> blocks(it, PREFIX));

    accuse(
        mesh.machines(7, 41).stream().filter(it -> it.node().status().writable()).limit(4).toList(),
        PREFIX);
    mesh.runFor(5_000);

    for (Machine node : mesh.machines(7, 41)) {
      assertThat(blocks(node, PREFIX)).as("%s blocks", node).isTrue();
      assertThat(mesh.machines(0, 7)).allMatch(dead -> node.node().lastSeq(dead.number()) == 1);
    }
  }
}
