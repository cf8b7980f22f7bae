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
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  private final DirectedMesh mesh = DirectedMesh.started(7);

  @Test
  @KnownBug("I4")
  void threeFoundersWhoMakeUpABlockKeepNobodyStale() {
    growBesideThreeLiars(() -> {});

    assertThat(mesh.seats(4, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** Three founders are too few to assure anybody else. */
  @Test
  @KnownBug("I4")
  void norTheOtherFoundersIfOneHasRestarted() {
    growBesideThreeLiars(this::restartAFounder);

    assertThat(mesh.seats(4, 7)).allMatch(DirectedMesh::isFresh);
  }

  @Test
  @KnownBug("I4")
  void norTheNewSeatsThen() {
    growBesideThreeLiars(this::restartAFounder);

    assertThat(mesh.seats(7, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** Three honest founders hold the block, and three liars hide it. */
  @Test
  void aFounderThatWasCutOffAsTheyJoinedIsNotFreshWithoutABlockOfThatTime() {
    World world = mesh.world();
    List<Machine> added = announceNineSeats();
    mesh.pass(5_000);
    Runnable heal = world.network().cut(mesh.seats(0, 1), Network.Way.BOTH);
    post(mesh.seats(4, 6), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(37_000);
    byte[] nothing = Quorums.encode(List.of(), 0);
    for (Machine liar : mesh.seats(1, 4)) {
      liar.tamper((_, message) ->
          message instanceof Changes it
              ? new Changes(it.request(), it.next(), nothing, 0, 0)
              : message);
    }
    added.forEach(Machine::start);
    heal.run();

    for (int step = 0; step < 200; step++) {
      mesh.pass(200);
      if (DirectedMesh.blocks(world.machine(4), ATTACKER)) {
        assertThat(DirectedMesh.freshWithout(mesh.seats(0, 1), ATTACKER)).isEmpty();
      }
    }
  }

  private void restartAFounder() {
    mesh.world().machine(0).kill();
    mesh.world().machine(0).start();
  }

  private List<Machine> announceNineSeats() {
    World world = mesh.world();
    List<Machine> added =
        IntStream.range(0, 9).mapToObj(i -> world.addSeat(i % 4, 30_000)).toList();
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    return added;
  }

  private void growBesideThreeLiars(Runnable asTheyStart) {
    post(mesh.seats(4, 6), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(40_000);
    List<Machine> added = announceNineSeats();
    mesh.pass(42_000);
    added.forEach(Machine::start);
    asTheyStart.run();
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
  }
}
