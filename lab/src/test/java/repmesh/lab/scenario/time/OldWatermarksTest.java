package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** The only seats that kept the time were suspended unawares, so by their time none has passed. */
class OldWatermarksTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nobodyIsFreshOnWatermarksFromBeforeTheSleep(int returning) {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> keepers = mesh.seats(0, 2);
    List<SimulatedMachine> awake = mesh.seats(0, 2 + returning);
    mesh.seats(2, 5).forEach(SimulatedMachine::losePower);
    accuse(keepers, ATTACKER);
    mesh.pass(1_000);
    keepers.forEach(SimulatedMachine::suspend);
    mesh.pass(120_000);

    keepers.forEach(SimulatedMachine::resume);
    mesh.seats(2, 2 + returning).forEach(SimulatedMachine::start);

    assertThat(
            mesh.await(
                () -> {
                  assertThat(awake).noneMatch(it -> isFresh(it) && !blocks(it, ATTACKER));
                  return awake.stream().allMatch(ScriptedMesh::isFresh);
                },
                20_000))
        .isTrue();
  }
}
