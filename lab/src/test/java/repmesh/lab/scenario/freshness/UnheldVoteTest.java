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
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Five liars of 26 seats are a log's author and its only witnesses on an island. They show the
 * island a vote that completes a quorum, and fall silent as the cut heals. The islanders are too
 * few to certify it, and without their watermarks nobody is fresh.
 */
class UnheldVoteTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  @Test
  void allGetThatVoteAndAreFresh() {
    ScriptedMesh mesh = ScriptedMesh.started(26);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars =
        Stream.concat(Stream.of(author), mesh.witnessesOf(author).stream())
            .distinct()
            .filter(it -> it.equals(author) || mesh.world().cellmatesOf(it).size() > 1)
            .limit(5)
            .toList();
    List<SimulatedMachine> island =
        liars.stream()
            .filter(mesh.witnessesOf(author)::contains)
            .flatMap(it -> mesh.world().cellmatesOf(it).stream())
            .filter(it -> !liars.contains(it))
            .toList();
    List<SimulatedMachine> others =
        mesh.allBut(liars).stream().filter(it -> !island.contains(it)).toList();
    List<SimulatedMachine> rest = others.subList(0, 15);
    others.stream().skip(15).forEach(SimulatedMachine::kill);
    accuse(rest.subList(0, 5), PREFIX);
    mesh.pass(1_000);

    Runnable heal = mesh.separate(island, others);
    author.kill();
    for (SimulatedMachine liar : liars) {
      Tampering.tamper(liar, (_, it) -> Tampering.without((log, _) -> log == author.number(), it));
    }
    Entry vote = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);
    StolenLog.show(author, island, StolenLog.atItsStart(mesh, author).sign(vote));
    mesh.pass(15_000);
    liars.forEach(SimulatedMachine::kill);
    heal.run();
    mesh.pass(20_000);

    assertThat(Stream.concat(island.stream(), rest.stream()))
        .allMatch(it -> isFresh(it) && blocks(it, PREFIX));
  }
}
