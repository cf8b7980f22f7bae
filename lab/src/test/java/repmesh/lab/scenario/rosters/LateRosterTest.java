package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A roster is published after its date. A block from in between is under the new floor. */
class LateRosterTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  @ParameterizedTest
  @CsvSource({"6, 1, 65", "14, 2, 75"})
  void seatsThatWereAllLateStayFresh(int founders, int added, int confidence) {
    assertThatFoundersStayFresh(founders, added, confidence);
  }

  /** Without its liars, the old roster is no wide majority of the new one. */
  @Test
  void alsoIfManyJoin() {
    assertThatFoundersStayFresh(12, 4, 65);
  }

  @Test
  void orIfSeatsAreDown() {
    assertThatFoundersStayFresh(14, 2, 2, 4, 75);
  }

  @Test
  void orIfTheMeshIsLarge() {
    assertThatFoundersStayFresh(40, 0, 6, 9, 95);
  }

  /** It is a race, so several meshes and moments are tried. */
  @Test
  void aRetirementJustAsABlockIsMadeTurnsNobodyStale() {
    for (int seed = 0; seed < 12; seed++) {
      var mesh = ScriptedMesh.of(12, 4, Rules.DEFAULT, ScriptedMesh.physics(100, 5, 5, 20), seed);
      mesh.start(mesh.seats(0, 12));
      mesh.pass(PROMISED_MILLIS);
      mesh.seats(9, 11).forEach(SimulatedMachine::kill);
      mesh.pass(PROMISED_MILLIS);
      SimulatedMachine leaving = mesh.seat(11);
      post(List.of(mesh.seat(0), mesh.seat(1), leaving), Kind.ATTACK, ATTACKER, 100);
      mesh.pass(300 + 50 * (seed / 4));

      mesh.world().retire(leaving);
      mesh.publishRosterAt(mesh.seat(1));

      for (int millis = 0; millis < PROMISED_MILLIS; millis += 10) {
        mesh.pass(10);
        assertThat(mesh.seats(0, 9)).as("after %d ms", millis).allMatch(ScriptedMesh::isFresh);
      }
    }
  }

  private static void assertThatFoundersStayFresh(int count, int added, int confidence) {
    assertThatFoundersStayFresh(count, 0, added, count == 6 ? 2 : 4, confidence);
  }

  private static void assertThatFoundersStayFresh(
      int count, int down, int added, int accusers, int confidence) {
    ScriptedMesh mesh = ScriptedMesh.started(count);
    List<SimulatedMachine> founders = mesh.seats(0, count - down);
    mesh.seats(count - down, count).forEach(SimulatedMachine::kill);
    mesh.world().addSeats(Collections.nCopies(added, 0), mesh.world().nowMillis() + 1_000);
    mesh.pass(5_000);
    post(mesh.seats(0, accusers), Kind.ATTACK, ATTACKER, confidence);
    mesh.pass(2_000);
    assertThat(blocking(founders, ATTACKER)).isEqualTo(founders);

    mesh.publishRosterAt(mesh.seat(1));

    for (int millis = 0; millis < 2 * PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(founders).as("after %d ms", millis).allMatch(ScriptedMesh::isFresh);
      assertThat(blocking(founders, ATTACKER)).isEqualTo(founders);
    }
    assertThat(mesh.seat(0).core().directory().roster().seatCount()).isEqualTo(count + added);
  }
}
