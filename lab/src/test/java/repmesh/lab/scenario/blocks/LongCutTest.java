package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

class LongCutTest {
  private static final Prefix ATTACKER = Prefix.parse("203.0.113.0/24");

  /** Of 34 seats 6 may lie, so the first six that the island reaches cannot attest a block. */
  @Test
  void anIslandGetsTheBlocksWhoseNewsIsGoneThoughItsCutHealsInTwoSteps() {
    var mesh = ScriptedMesh.started(34);
    List<SimulatedMachine> island = mesh.seats(0, 14);
    List<SimulatedMachine> far = mesh.seats(20, 34);
    Runnable healIsland = mesh.cut(island);
    mesh.pass(5_000);
    ScriptedMesh.accuse(far, ATTACKER);
    mesh.pass(Rules.DEFAULT.memoryMillis() + 10_000);

    Runnable healFar = mesh.cut(far);
    healIsland.run();
    mesh.pass(10_000);
    assertThat(island).allMatch(ScriptedMesh::isStale);
    healFar.run();
    mesh.pass(10_000);

    assertThat(island).allMatch(node -> isFresh(node) && ScriptedMesh.blocks(node, ATTACKER));
  }
}
