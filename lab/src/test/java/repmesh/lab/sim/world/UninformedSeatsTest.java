package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.freshWithout;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Reading;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message.Changes;

/** Seats that have never caught up are a wide majority, and agree that there is nothing to know. */
class UninformedSeatsTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  /** Of 7 founders, 3 hold the block, 3 hide it and one has lost its disk. 9 seats join. */
  @Test
  void newSeatsAreNotFreshOnEachOthersWord() {
    DirectedMesh mesh = DirectedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    Machine wiped = mesh.world().machine(0);
    wiped.kill();
    wiped.disk().damage(1);
    mesh.seats(1, 4).forEach(UninformedSeatsTest::hideAllBlocks);

    List<Machine> added = grow(mesh, 9);
    wiped.start();

    for (int second = 0; second < 90; second++) {
      mesh.pass(1_000);
      assertThat(freshWithout(added, PREFIX)).as("after %d s", second).isEmpty();
      assertThat(freshWithout(List.of(wiped), PREFIX)).as("after %d s", second).isEmpty();
    }
  }

  /** It took the block from the liars by its old roster, so it cannot keep it on three words. */
  @Test
  void norIsAFounderThatHasHadToWithdrawTheBlock() {
    DirectedMesh mesh = DirectedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    Machine wiped = mesh.world().machine(0);
    wiped.kill();
    wiped.disk().damage(1);
    Runnable heal = mesh.world().network().cut(mesh.seats(0, 4), Network.Way.BOTH);
    grow(mesh, 9);
    mesh.pass(PROMISED_MILLIS);
    wiped.start();
    mesh.pass(3 * PROMISED_MILLIS);
    assertThat(DirectedMesh.blocks(wiped, PREFIX)).isTrue();

    mesh.seats(1, 4).forEach(UninformedSeatsTest::hideAllBlocks);
    heal.run();

    for (int step = 0; step < 200; step++) {
      mesh.pass(200);
      assertThat(freshWithout(List.of(wiped), PREFIX)).as("at step %d", step).isEmpty();
    }
  }

  /** Three holders are too few to attest the block, and its verdicts have expired. */
  @Test
  void norAreSeatsThatHaveAllLostTheirDisks() {
    DirectedMesh mesh = DirectedMesh.started(16);
    post(mesh.seats(0, 16), Kind.ATTACK, PREFIX, 90);
    mesh.pass(720_000);
    List<Machine> wiped = mesh.seats(3, 16);
    wiped.forEach(Machine::kill);
    wiped.forEach(it -> it.disk().damage(1));
    wiped.forEach(Machine::start);

    for (int second = 0; second < 60; second++) {
      mesh.pass(1_000);
      assertThat(freshWithout(wiped, PREFIX)).as("after %d s", second).isEmpty();
    }
    assertThat(blocking(wiped, PREFIX)).isEqualTo(wiped).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void withAFourthHolderTheyAreFreshAndHaveTheBlock() {
    DirectedMesh mesh = DirectedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    mesh.seats(1, 4).forEach(UninformedSeatsTest::hideAllBlocks);

    List<Machine> added = grow(mesh, 9);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(added, PREFIX)).isEqualTo(added).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void whileTheyLackOldBlocksTheyStillReadALogToItsEnd() {
    DirectedMesh mesh = DirectedMesh.started(5);
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    Machine reader = grow(mesh, 21).getFirst();
    mesh.pass(2 * PROMISED_MILLIS);

    var readings = new ArrayList<Reading>();
    reader.call(node -> node.read(0, 1, 10, false, readings::add));
    mesh.pass(PROMISED_MILLIS);

    assertThat(DirectedMesh.isFresh(reader)).isFalse();
    assertThat(readings)
        .singleElement()
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(1));
  }

  /** Five founders among 26 seats may all be liars. */
  @Test
  void untilTheOldBlockEndsTheyAreStaleAndMakeNewOnes() {
    var mesh =
        new DirectedMesh(
            new World(
                List.of(0, 1, 2, 3, 0),
                new Rules(0.21, 60_000, 30_000),
                Physics.TYPICAL,
                new SplittableRandom(1),
                Trace.NONE));
    mesh.start(mesh.seats(0, 5));
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    List<Machine> added = grow(mesh, 21);
    mesh.pass(PROMISED_MILLIS);

    Prefix next = Prefix.parse("203.0.113.0/24");
    post(added, Kind.ATTACK, next, 90);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(added, next)).isEqualTo(added).noneMatch(DirectedMesh::isFresh);

    mesh.pass(40_000);
    assertThat(added).allMatch(DirectedMesh::isFresh);
  }

  private static List<Machine> grow(DirectedMesh mesh, int seats) {
    World world = mesh.world();
    List<Machine> added = IntStream.range(0, seats).mapToObj(i -> world.addSeat(i % 4, 0)).toList();
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
    return added;
  }

  private static void hideAllBlocks(Machine liar) {
    liar.tamper((_, message) ->
        message instanceof Changes answer
            ? new Changes(answer.request(), answer.next(), Quorums.encode(List.of(), 0), 0, 0)
            : message);
  }
}
