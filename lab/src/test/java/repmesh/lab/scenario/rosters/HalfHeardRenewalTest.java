package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Two seats complete a renewal while a lift waits, and are retired before most have heard them. */
class HalfHeardRenewalTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 12})
  void nodesAgreeWithinTenSeconds(int holders) {
    var mesh = ScriptedMesh.of(25, 4, Rules.DEFAULT, ScriptedMesh.physics(100, 5, 5, 20), 1);
    List<SimulatedMachine> staying = mesh.seats(0, 23);
    mesh.start(staying);
    mesh.pass(PROMISED_MILLIS);
    post(mesh.seats(17, 23), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(4, 8), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(19, 23), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(0, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(2_000);

    var accusation = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100);
    for (SimulatedMachine leaving : mesh.seats(23, 25)) {
      show(
          leaving,
          mesh.seats(23 - holders, 23),
          StolenLog.atItsStart(mesh, leaving).sign(accusation));
    }
    mesh.pass(60);
    mesh.seats(23, 25).forEach(mesh.world()::retire);
    staying.forEach(it -> mesh.publishRosterAt(it));

    long splitMillis = 0;
    for (long millis = 0; millis < 4 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      splitMillis += blocking(staying, ATTACKER).size() % staying.size() == 0 ? 0 : 100;
    }
    assertThat(splitMillis).isLessThan(PROMISED_MILLIS);
    assertThat(staying).allMatch(ScriptedMesh::isFresh);
  }
}
