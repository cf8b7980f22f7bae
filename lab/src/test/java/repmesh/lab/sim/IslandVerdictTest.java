package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;
import static repmesh.lab.sim.RunningMesh.isFresh;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.testing.KnownBug;

/**
 * Of 46 seats, nine accuse a prefix, which is under 20%. An island of an author and its witnesses
 * acknowledges the tenth verdict, and the author dies there.
 */
class IslandVerdictTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final RunningMesh mesh = RunningMesh.of(46);
  private final Machine author = mesh.machine(0);
  private final List<Machine> island =
      Stream.concat(Stream.of(author), mesh.world().witnessesOf(author).stream())
          .distinct()
          .toList();
  private final List<Machine> rest =
      mesh.world().members().stream().filter(it -> !island.contains(it)).toList();

  @Test
  @KnownBug("V16")
  void noNodeIsFreshWithoutTheBlock() {
    completeAQuorumOnTheIsland();

    mesh.runFor(10_000);

    assertThat(rest).noneMatch(it -> isFresh(it) && !blocks(it, PREFIX));
  }

  @Test
  void allBlockOnceItsHoldersAreBack() {
    Runnable heal = completeAQuorumOnTheIsland();
    mesh.runFor(10_000);

    heal.run();
    mesh.runFor(10_000);

    assertThat(rest).allMatch(it -> blocks(it, PREFIX));
  }

  /** Returns what brings the rest of the island back. */
  private Runnable completeAQuorumOnTheIsland() {
    Runnable healIsland = mesh.world().network().cut(island, Way.BOTH);
    accuse(rest.subList(0, 9), PREFIX);
    assertThat(mesh.post(author, new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100), null))
        .isInstanceOf(Outcome.Acknowledged.class);
    author.kill();
    mesh.runFor(5_000);
    Runnable heal = mesh.world().network().cut(island.subList(1, island.size()), Way.BOTH);
    healIsland.run();
    return heal;
  }
}
