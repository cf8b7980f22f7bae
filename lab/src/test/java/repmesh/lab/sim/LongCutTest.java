package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network;
import repmesh.lab.sim.world.Network.Way;

class LongCutTest {
  private static final Prefix ATTACKER = Prefix.parse("203.0.113.0/24");

  /** Of 34 seats 6 may lie, so the first six that the island reaches cannot attest a block. */
  @Test
  void anIslandGetsTheBlocksWhoseNewsIsGoneThoughItsCutHealsInTwoSteps() {
    var mesh = RunningMesh.of(34);
    Network network = mesh.world().network();
    List<Machine> island = mesh.machines(0, 14);
    List<Machine> far = mesh.machines(20, 34);
    Runnable healIsland = network.cut(island, Way.BOTH);
    mesh.runFor(5_000);
    RunningMesh.accuse(far, ATTACKER);
    mesh.runFor(Rules.DEFAULT.memoryMillis() + 10_000);

    Runnable healFar = network.cut(far, Way.BOTH);
    healIsland.run();
    mesh.runFor(10_000);
    assertThat(island).allMatch(RunningMesh::keepsUpButSaysStale);
    healFar.run();
    mesh.runFor(10_000);

    assertThat(island)
        .allMatch(node -> RunningMesh.isFresh(node) && RunningMesh.blocks(node, ATTACKER));
  }
}
