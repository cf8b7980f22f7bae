package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Changes;
import repmesh.testing.KnownBug;

/** A mesh of 7 grows to 16, and its new seats start 12 s after they count. */
class LateGrowthTest {
  private final DirectedMesh mesh = DirectedMesh.started(7);

  @Test
  @KnownBug("I4")
  void threeFoundersWhoMakeUpABlockKeepNobodyStale() {
    World world = mesh.world();
    post(mesh.seats(4, 6), Kind.ATTACK, Prefix.parse("198.51.100.0/24"), 90);
    mesh.pass(40_000);
    List<Machine> added =
        IntStream.range(0, 9).mapToObj(i -> world.addSeat(i % 4, 30_000)).toList();
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.pass(42_000);
    added.forEach(Machine::start);
    long now = mesh.meshMillis();
    byte[] madeUp =
        Quorums.encode(List.of(new Quorums(Prefix.parse("203.0.113.0/24"), now, NEVER, now)), now);
    for (Machine liar : mesh.seats(1, 4)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Message.Papers _ -> null;
            case Changes it -> new Changes(it.request(), it.next(), madeUp, 0, 0);
            default -> message;
          });
    }
    mesh.pass(60_000);

    assertThat(mesh.seats(4, 16)).allMatch(DirectedMesh::isFresh);
  }
}
