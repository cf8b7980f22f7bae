package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Cells;
import repmesh.core.time.Echo;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** The liars are most of one log's witnesses. */
class CapturedWitnessesTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void anAuthorThatHearsOnlyLiarsAcknowledgesNothing(int seats) {
    ScriptedMesh mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = heaviestWitnesses(mesh, author, (seats - 1) / 5);
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));

    Runnable heal = mesh.cut(Stream.concat(Stream.of(author), liars.stream()).toList());
    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);

    heal.run();
    mesh.pass(3_000);
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(3, 3));
  }

  @Test
  void aWipedAuthorKnowsARetryThoughItsWitnessesKeepItsHeartbeatsFromIt() {
    ScriptedMesh mesh = ScriptedMesh.started(100);
    SimulatedMachine author = mesh.seat(0);
    for (SimulatedMachine liar : mesh.witnessesOf(author)) {
      tamper(liar, (to, message) -> !to.equals(author) || message instanceof Echo ? message : null);
    }
    assertThat(mesh.post(author, SAID, "first")).isEqualTo(new Outcome.Acknowledged(1, 1));
    mesh.pass(3_000);

    author.kill();
    author.disk().damage(1);
    author.start();
    mesh.pass(10_000);

    assertThat(mesh.post(author, SAID, "first")).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(mesh.post(author, SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  private static List<SimulatedMachine> heaviestWitnesses(
      ScriptedMesh mesh, SimulatedMachine author, int count) {
    Cells cells = mesh.world().cells();
    return IntStream.range(0, cells.count())
        .boxed()
        .filter(cell -> !cells.members(cell).contains(author.number()))
        .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
        .limit(count)
        .map(cell -> mesh.seat(cells.witness(cell, author.number())))
        .toList();
  }
}
