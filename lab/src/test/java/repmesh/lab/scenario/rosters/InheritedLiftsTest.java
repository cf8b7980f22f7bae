package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Three of seven founders block a prefix, and two lift it. A roster, dated before that, then adds
 * seats and retires one of the two. One founder is down, and a liar denies both.
 */
class InheritedLiftsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(7);
  private final List<SimulatedMachine> honest = mesh.seats(0, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftThatWasAQuorumOfTheSeatsThatCountedStays(boolean haveTheVerdictsGone) {
    List<SimulatedMachine> added = mesh.world().addSeats(List.of(0, 1), mesh.world().nowMillis());
    blockAndLift();
    mesh.pass(haveTheVerdictsGone ? Rules.DEFAULT.memoryMillis() : 0);

    publish(added);
    for (int step = 0; step < 300; step++) {
      mesh.pass(200);
      assertThat(listing(honest, PREFIX)).isEmpty();
    }

    assertThat(listing(added, PREFIX)).isEmpty();
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
    assertThat(added).allMatch(ScriptedMesh::isFresh);
  }

  /** Two of eleven are 18%, but that roster was not in force. */
  @Test
  void soDoesOneThatIsNoneOfTheLargerRoster() {
    List<SimulatedMachine> added =
        mesh.world().addSeats(List.of(0, 1, 2, 3), mesh.world().nowMillis());
    blockAndLift();

    publish(added);
    mesh.pass(60_000);

    assertThat(freshWithout(honest, PREFIX)).isEqualTo(honest);
    assertThat(freshWithout(added, PREFIX)).isEqualTo(added);
  }

  private void blockAndLift() {
    mesh.pass(15_000);
    post(mesh.seats(0, 3), Kind.ATTACK, PREFIX, 100);
    mesh.pass(5_000);
    assertThat(blocking(honest, PREFIX)).as("set-up").isEqualTo(honest);
    post(mesh.seats(5, 7), Kind.CLEAR, PREFIX, 100);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(listing(honest, PREFIX)).as("set-up").isEmpty();
  }

  private void publish(List<SimulatedMachine> added) {
    mesh.world().retire(mesh.seat(6));
    mesh.seat(5).kill();
    Colluders.of(mesh, mesh.seats(4, 5));
    mesh.publishRosterAt(honest.getFirst());
    added.forEach(SimulatedMachine::start);
  }
}
