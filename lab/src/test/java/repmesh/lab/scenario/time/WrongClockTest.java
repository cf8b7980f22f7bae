package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

class WrongClockTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatRestartsInAnOutageLearnsTheTimeThoughTheTwoClocksLeftDiffer(int wrong) {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine restarted = mesh.seat(0);
    mesh.seat(wrong).setClockError(-600_000);
    mesh.pass(5_000);
    mesh.seat(2).kill();
    ScriptedMesh.restart(restarted);
    mesh.pass(15_000);

    assertThat(isFresh(restarted)).isTrue();
    assertThat(restarted.core().status().clockErrorMillis() < -500_000).isEqualTo(wrong == 0);
  }

  @Test
  void aMeshTakesVerdictsAgainOnceClocksThatWereBrieflyFastAreRight() {
    var mesh = ScriptedMesh.started(5);
    mesh.seats(0, 3).forEach(machine -> machine.setClockError(7_200_000));
    mesh.pass(10_000);
    mesh.seats(0, 3).forEach(machine -> machine.setClockError(0));
    mesh.pass(600_000);

    var verdict = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 100);
    assertThat(isFresh(mesh.seat(4))).isTrue();
    assertThat(mesh.post(mesh.seat(4), verdict, null)).isInstanceOf(Outcome.Acknowledged.class);
  }
}
