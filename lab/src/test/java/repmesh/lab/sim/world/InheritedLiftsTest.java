package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message.Changes;

/**
 * Three of seven founders block a prefix, and two lift it. A roster, dated before that, then adds
 * seats and retires one of the two. One founder is down, and a liar shows no row.
 */
class InheritedLiftsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");

  private final DirectedMesh mesh = DirectedMesh.started(7);
  private final World world = mesh.world();
  private final List<Machine> honest = mesh.seats(0, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftThatWasAQuorumOfTheSeatsThatCountedStays(boolean haveTheVerdictsGone) {
    List<Machine> added = world.addSeats(List.of(0, 1), world.nowMillis());
    blockAndLift();
    mesh.pass(haveTheVerdictsGone ? Rules.DEFAULT.memoryMillis() : 0);

    publish(added);
    for (int step = 0; step < 300; step++) {
      mesh.pass(200);
      assertThat(blocking(honest, PREFIX)).isEmpty();
    }

    assertThat(blocking(added, PREFIX)).isEmpty();
    assertThat(honest).allMatch(DirectedMesh::isFresh);
    assertThat(added).allMatch(DirectedMesh::isFresh);
  }

  /** Two of eleven are 18%. */
  @Test
  void oneThatWasNotIsStillWithdrawn() {
    List<Machine> added = world.addSeats(List.of(0, 1, 2, 3), world.nowMillis());
    blockAndLift();

    publish(added);
    mesh.pass(60_000);

    assertThat(blocking(honest, PREFIX)).isEqualTo(honest);
    assertThat(blocking(added, PREFIX)).isEqualTo(added);
  }

  private void blockAndLift() {
    mesh.pass(15_000);
    post(mesh.seats(0, 3), Kind.ATTACK, PREFIX, 100);
    mesh.pass(5_000);
    assertThat(blocking(honest, PREFIX)).as("set-up").isEqualTo(honest);
    post(mesh.seats(5, 7), Kind.CLEAR, PREFIX, 100);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(honest, PREFIX)).as("set-up").isEmpty();
  }

  private void publish(List<Machine> added) {
    world.retire(world.machine(6));
    world.machine(5).kill();
    byte[] nothing = Quorums.encode(List.of(), 0);
    world
        .machine(4)
        .tamper((_, message) ->
            message instanceof Changes answer
                ? new Changes(answer.request(), answer.next(), nothing, 0, 0)
                : message);
    honest.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
  }
}
