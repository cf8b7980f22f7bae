package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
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
  void alsoIfManyJoin() {
    assertThatFoundersStayFresh(12, 4, 65);
  }

  @Test
  void orIfSeatsAreDown() {
    assertThatFoundersStayFresh(14, 2, 2, 4, 75);
  }

  /** The lane is then only a sample. */
  @Test
  void orIfTheMeshIsLarge() {
    assertThatFoundersStayFresh(40, 0, 6, 9, 95);
  }

  /** After scaled seeds 4, 12 and 26. It is a race, so several meshes and moments are tried. */
  @Test
  @KnownBug("N7-undated")
  void aRetirementJustAsABlockIsMadeTurnsNobodyStale() {
    for (int seed = 0; seed < 12; seed++) {
      var world =
          new World(
              IntStream.range(0, 12).map(seat -> seat % 4).boxed().toList(),
              Rules.DEFAULT.with(Profile.scaledDown(10, 1, 1)),
              new Physics(100, 5, 5, 20, false),
              new SplittableRandom(seed),
              Trace.NONE);
      var mesh = new DirectedMesh(world);
      mesh.start(mesh.seats(0, 12));
      mesh.pass(PROMISED_MILLIS);
      mesh.seats(9, 11).forEach(Machine::kill);
      mesh.pass(PROMISED_MILLIS);
      Machine leaving = world.machine(11);
      post(List.of(world.machine(0), world.machine(1), leaving), Kind.ATTACK, ATTACKER, 100);
      mesh.pass(300 + 50 * (seed / 4));

      world.retire(leaving);
      world.machine(1).call(node -> node.enrol(world.roster(), _ -> {}));

      for (int millis = 0; millis < PROMISED_MILLIS; millis += 10) {
        mesh.pass(10);
        assertThat(mesh.seats(0, 9)).as("after %d ms", millis).allMatch(DirectedMesh::isFresh);
      }
    }
  }

  private static void assertThatFoundersStayFresh(int count, int added, int confidence) {
    assertThatFoundersStayFresh(count, 0, added, count == 6 ? 2 : 4, confidence);
  }

  private static void assertThatFoundersStayFresh(
      int count, int down, int added, int accusers, int confidence) {
    DirectedMesh mesh = DirectedMesh.started(count);
    World world = mesh.world();
    List<Machine> founders = mesh.seats(0, count - down);
    mesh.seats(count - down, count).forEach(Machine::kill);
    world.addSeats(Collections.nCopies(added, 0), world.nowMillis() + 1_000);
    mesh.pass(5_000);
    post(mesh.seats(0, accusers), Kind.ATTACK, ATTACKER, confidence);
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
