package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;

/** Faults that are aimed too precisely for a seed to draw them often. */
class CustodyTest {
  @Test
  void aSponsorThatLosesPowerAsItAnswersRemembersItsGuest() {
    ScriptedMesh mesh = ScriptedMesh.started(3);
    SimulatedMachine sponsor = mesh.seat(0);
    for (int guests = 1; guests <= 8; guests++) {
      // So the others have the invitation before its own disk does.
      sponsor.disk().setSlower(guests % 2 * 700);
      mesh.world().addGuest(sponsor);
      Runnable heal = mesh.cut(List.of(sponsor), Way.BOTH);
      sponsor.losePower();
      sponsor.start();

      assertThat(sponsor.core().directory().invitations()).hasSize(guests);
      heal.run();
      mesh.pass(5_000);
    }
  }

  @Test
  void aWipedNodeFindsItsLastPageAtSeatsThatItsRosterFileLacks() {
    ScriptedMesh mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> added =
        IntStream.range(0, 4).mapToObj(_ -> mesh.world().addSeat(0)).toList();
    added.forEach(SimulatedMachine::start);
    mesh.publishRosterAt(author);
    mesh.pass(8_000);
    List<SimulatedMachine> founders = List.of(mesh.seat(1), mesh.seat(2));
    founders.forEach(SimulatedMachine::kill);
    Outcome first = mesh.post(author, SAID, null);

    author.losePower();
    author.disk().damage(1);
    added.forEach(SimulatedMachine::pause);
    founders.forEach(SimulatedMachine::start);
    author.start();
    mesh.pass(10_000);
    assertThat(author.core().status().writable()).isFalse();
    added.forEach(SimulatedMachine::resume);
    mesh.pass(10_000);

    assertThat(List.of(first, mesh.post(author, SAID, null)))
        .containsExactly(new Outcome.Acknowledged(1, 1), new Outcome.Acknowledged(2, 2));
  }

  @Test
  void aWipedNodeWhoseRosterFileNamesNoPeerAnyMoreWritesOn() {
    ScriptedMesh mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    for (SimulatedMachine peer : List.of(mesh.seat(1), mesh.seat(2))) {
      peer.kill();
      mesh.world().rotateKey(peer).start();
      mesh.publishRosterAt(author);
      mesh.pass(10_000);
    }
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));

    author.losePower();
    author.disk().damage(1);
    author.start();
    mesh.pass(10_000);

    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void anIslandWithAMemberInMostCellsSoonStopsAcknowledging() {
    ScriptedMesh mesh = ScriptedMesh.started(32);
    Cells cells = new Directory(mesh.world().roster().roster()).cells();
    List<SimulatedMachine> island =
        IntStream.rangeClosed(0, cells.count() / 2)
            .mapToObj(cell -> mesh.seat(cells.members(cell).getInt(0)))
            .toList();

    Runnable heal = mesh.cut(island);
    mesh.pass(7_000);
    assertThat(mesh.post(island.getFirst(), SAID, null)).isInstanceOf(Outcome.NotDurable.class);

    heal.run();
    assertThat(mesh.post(island.getFirst(), SAID, null)).isInstanceOf(Outcome.Acknowledged.class);
  }

  @Test
  void anIslandOfStandInsAcknowledgesNothing() {
    ScriptedMesh mesh = ScriptedMesh.started(32);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    List<SimulatedMachine> island =
        withAuthor(author, mesh.members().stream().filter(it -> !witnesses.contains(it)));

    mesh.cut(island);

    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void anAuthorWhoseWitnessesAreAllDeadIsAcknowledgedByStandIns() {
    ScriptedMesh mesh = ScriptedMesh.started(100);
    SimulatedMachine author = mesh.seat(0);
    mesh.witnessesOf(author).forEach(SimulatedMachine::pause);
    long start = mesh.world().nowMillis();

    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(mesh.world().nowMillis() - start).isLessThan(3_000);
  }

  /** The author, and one of those machines in each other cell until they have most of the seats. */
  private static List<SimulatedMachine> withAuthor(
      SimulatedMachine author, Stream<SimulatedMachine> machines) {
    Directory directory = author.core().directory();
    Cells cells = directory.cells();
    var byCell = new LinkedHashMap<Integer, SimulatedMachine>();
    Stream.concat(Stream.of(author), machines)
        .takeWhile(_ ->
            2 * byCell.keySet().stream().mapToInt(cell -> cells.members(cell).size()).sum()
                <= directory.roster().seatCount())
        .forEach(it -> byCell.putIfAbsent(cells.cellOf(directory.get(it.number())), it));
    return List.copyOf(byCell.values());
  }
}
