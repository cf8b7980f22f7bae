package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Seats that have never caught up are a wide majority, and agree that there is nothing to know. */
class UninformedSeatsTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  /** Of 7 founders, 3 hold the block, 3 hide it and one has lost its disk. 9 seats join. */
  @Test
  void newSeatsAreNotFreshOnEachOthersWord() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    SimulatedMachine wiped = mesh.seat(0);
    wiped.kill();
    wiped.disk().damage(1);
    Colluders.of(mesh, mesh.seats(1, 4));

    List<SimulatedMachine> added = grow(mesh, 9);
    wiped.start();

    for (int second = 0; second < 90; second++) {
      mesh.pass(1_000);
      assertThat(freshWithout(added, PREFIX)).as("after %d s", second).isEmpty();
      assertThat(freshWithout(List.of(wiped), PREFIX)).as("after %d s", second).isEmpty();
    }
  }

  @Test
  void norIsAWipedFounderThatWasCutOffWithTheLiars() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    SimulatedMachine wiped = mesh.seat(0);
    wiped.kill();
    wiped.disk().damage(1);
    Runnable heal = mesh.cut(mesh.seats(0, 4));
    grow(mesh, 9);
    mesh.pass(PROMISED_MILLIS);
    wiped.start();
    mesh.pass(3 * PROMISED_MILLIS);
    assertThat(ScriptedMesh.blocks(wiped, PREFIX)).isTrue();

    Colluders.of(mesh, mesh.seats(1, 4));
    heal.run();

    for (int step = 0; step < 200; step++) {
      mesh.pass(200);
      assertThat(freshWithout(List.of(wiped), PREFIX)).as("at step %d", step).isEmpty();
    }
  }

  /** Its three holders could be liars, and its verdicts have expired. */
  @Test
  void norAreSeatsThatHaveAllLostTheirDisks() {
    ScriptedMesh mesh = ScriptedMesh.started(16);
    post(mesh.seats(0, 16), Kind.ATTACK, PREFIX, 90);
    mesh.pass(720_000);
    List<SimulatedMachine> wiped = mesh.seats(3, 16);
    wiped.forEach(SimulatedMachine::kill);
    wiped.forEach(it -> it.disk().damage(1));
    wiped.forEach(SimulatedMachine::start);

    for (int second = 0; second < 60; second++) {
      mesh.pass(1_000);
      assertThat(freshWithout(wiped, PREFIX)).as("after %d s", second).isEmpty();
    }
    assertThat(blocking(wiped, PREFIX)).isEqualTo(wiped).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void withAFourthHolderTheyAreFreshAndHaveTheBlock() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    post(mesh.seats(4, 7), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    Colluders.of(mesh, mesh.seats(1, 4));

    List<SimulatedMachine> added = grow(mesh, 9);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(added, PREFIX)).isEqualTo(added).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void afterAFivefoldGrowthTheyHaveOldBlocksAndReadALogToItsEnd() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    SimulatedMachine reader = grow(mesh, 21).getFirst();
    mesh.pass(2 * PROMISED_MILLIS);

    var readings = new ArrayList<Reading>();
    reader.ask(node -> node.read(0, 1, 10, false, readings::add));
    mesh.pass(PROMISED_MILLIS);

    assertThat(isFresh(reader) && blocks(reader, PREFIX)).isTrue();
    assertThat(readings)
        .singleElement()
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(1));
  }

  @Test
  void andTheyMakeNewBlocksBeforeTheOldOnesEnd() {
    var mesh = ScriptedMesh.of(5, new Rules(0.21, 60_000, 30_000));
    mesh.start(mesh.seats(0, 5));
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);
    List<SimulatedMachine> added = grow(mesh, 21);
    mesh.pass(PROMISED_MILLIS);

    Prefix next = Prefix.parse("203.0.113.0/24");
    post(added, Kind.ATTACK, next, 90);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(added, next)).isEqualTo(added).allMatch(ScriptedMesh::isFresh);
    assertThat(blocking(added, PREFIX)).isEqualTo(added);

    mesh.pass(40_000);
    assertThat(added).allMatch(ScriptedMesh::isFresh);
  }

  private static List<SimulatedMachine> grow(ScriptedMesh mesh, int seats) {
    List<SimulatedMachine> added =
        IntStream.range(0, seats).mapToObj(i -> mesh.world().addSeat(i % 4, 0)).toList();
    mesh.publishRosterAt(mesh.seat(4));
    added.forEach(SimulatedMachine::start);
    return added;
  }
}
