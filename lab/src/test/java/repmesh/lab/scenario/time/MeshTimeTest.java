package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** The fleet's time service is wrong for some seconds. No seat lies. */
class MeshTimeTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");
  private static final long DAY_MILLIS = 86_400_000;

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> all = mesh.seats(0, 16);

  @Test
  void aBlockOutlastsFiveSecondsInWhichMostClocksAreADayAhead() {
    post(all, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    setMostClocksAheadFor(5_000);
    mesh.pass(120_000);

    assertThat(blocking(all, ATTACKER)).isEqualTo(all);
  }

  @Test
  void theMeshBlocksAgainOnceTheClocksAreRightAndAllHaveRestarted() {
    setMostClocksAheadFor(5_000);
    mesh.pass(60_000);
    all.forEach(SimulatedMachine::kill);
    mesh.start(all);
    mesh.pass(900_000);

    List<Outcome> outcomes = post(all, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(all, ATTACKER))
        .as("%s, %s", all.stream().map(it -> it.core().condition()).toList(), outcomes)
        .isEqualTo(all);
  }

  private void setMostClocksAheadFor(long millis) {
    mesh.seats(0, 9).forEach(it -> it.setClockError(DAY_MILLIS));
    mesh.pass(millis);
    all.forEach(it -> it.setClockError(0));
  }
}
