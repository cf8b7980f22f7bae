package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.testing.KnownBug;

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
  @KnownBug("N7-growth")
  void alsoIfManyJoin() {
    assertThatFoundersStayFresh(12, 4, 65);
  }

  private static void assertThatFoundersStayFresh(int count, int added, int confidence) {
    DirectedMesh mesh = DirectedMesh.started(count);
    World world = mesh.world();
    List<Machine> founders = mesh.seats(0, count);
    world.addSeats(Collections.nCopies(added, 0), world.nowMillis() + 1_000);
    mesh.pass(5_000);
    post(mesh.seats(0, count == 6 ? 2 : 4), Kind.ATTACK, ATTACKER, confidence);
    mesh.pass(2_000);
    assertThat(blocking(founders, ATTACKER)).isEqualTo(founders);

    world.machine(1).call(node -> node.enrol(world.roster(), _ -> {}));

    for (int millis = 0; millis < 2 * PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(founders).as("after %d ms", millis).allMatch(DirectedMesh::isFresh);
      assertThat(blocking(founders, ATTACKER)).isEqualTo(founders);
    }
    assertThat(world.machine(0).node().directory().roster().seatCount()).isEqualTo(count + added);
  }
}
