package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Of 46 seats, nine accuse a prefix, which is under 20%. An island of an author and its witnesses
 * stores the tenth verdict, and the author dies there.
 */
class IslandVerdictTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(46);
  private final SimulatedMachine author = mesh.seat(0);
  private final List<SimulatedMachine> island =
      Stream.concat(Stream.of(author), mesh.witnessesOf(author).stream()).distinct().toList();
  private final List<SimulatedMachine> rest =
      mesh.members().stream().filter(it -> !island.contains(it)).toList();

  @Test
  void itIsNotAcknowledgedAndTheRestAreFreshWithoutTheBlock() {
    completeAQuorumOnTheIsland();

    mesh.pass(10_000);

    assertThat(rest).allMatch(it -> isFresh(it) && !blocks(it, PREFIX));
  }

  @Test
  void allBlockOnceItsHoldersAreBack() {
    Runnable heal = completeAQuorumOnTheIsland();
    mesh.pass(10_000);

    heal.run();
    mesh.pass(10_000);

    assertThat(rest).allMatch(it -> blocks(it, PREFIX));
  }

  /** Returns what brings the rest of the island back. */
  private Runnable completeAQuorumOnTheIsland() {
    Runnable healIsland = mesh.cut(island);
    accuse(rest.subList(0, 9), PREFIX);
    assertThat(mesh.post(author, new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100), null))
        .isInstanceOf(Outcome.NotDurable.class);
    author.kill();
    mesh.pass(5_000);
    Runnable heal = mesh.cut(island.subList(1, island.size()));
    healIsland.run();
    return heal;
  }
}
