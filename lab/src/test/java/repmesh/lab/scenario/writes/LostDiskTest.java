package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.lab.reference.Promises;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * An author has entry 1 stored by a few seats, loses its disk, and starts where those cannot be
 * heard. Its next entry must be entry 2.
 */
class LostDiskTest {
  @Test
  void aWipedAuthorKeepsThePageOfItsIslandAfterAnyNumberOfRestarts() {
    ScriptedMesh mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    Runnable heal = storeOnAnIsland(mesh, author, witnessIsland(mesh, author));

    author.disk().damage(1);
    for (int life = 0; life < 3; life++) {
      startsAndRepeatsNoNumber(mesh, author);
      author.losePower();
    }

    author.start();
    goesOnAfter(heal, mesh, author);
  }

  @Test
  void soDoesAnAuthorWhoseDiskIsACopyFromTheMomentOfTheCut() {
    ScriptedMesh mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    Runnable restore = author.disk().backUp();
    Runnable heal = storeOnAnIsland(mesh, author, witnessIsland(mesh, author));

    restore.run();
    startsAndRepeatsNoNumber(mesh, author);

    goesOnAfter(heal, mesh, author);
  }

  @Test
  void soDoesAWipedAuthorOfWhoseLogNobodyInReachHasHeard() {
    ScriptedMesh mesh = ScriptedMesh.of(40);
    SimulatedMachine author = mesh.seat(0);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.await(() -> author.core().status().writable(), 4_000);
    Runnable heal = storeOnAnIsland(mesh, author, witnessIsland(mesh, author));

    author.disk().damage(1);
    startsAndRepeatsNoNumber(mesh, author);

    goesOnAfter(heal, mesh, author);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andOneWhoseIslandWasAMajorityBeforeTheMeshGrew(boolean isWiped) {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    Runnable restore = author.disk().backUp();
    List<SimulatedMachine> island = mesh.seats(0, 3);
    Runnable healFounders = storeOnAnIsland(mesh, author, island);
    List<SimulatedMachine> added =
        IntStream.range(0, 25).mapToObj(n -> mesh.world().addSeat(n % 4)).toList();
    Runnable healAll = mesh.cut(island.subList(1, 3));
    healFounders.run();
    added.forEach(SimulatedMachine::start);
    mesh.publishRosterAt(mesh.seat(4));
    mesh.pass(10_000);

    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    startsAndRepeatsNoNumber(mesh, author);

    goesOnAfter(healAll, mesh, author);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andOneWhoseWitnessesHaveChangedSince(boolean isWiped) {
    ScriptedMesh mesh = ScriptedMesh.started(64);
    SimulatedMachine author = mesh.seat(0);
    Runnable restore = author.disk().backUp();
    List<SimulatedMachine> island = witnessIsland(mesh, author);
    Runnable heal = storeOnAnIsland(mesh, author, island);
    SimulatedMachine outside =
        mesh.members().stream().filter(it -> !island.contains(it)).toList().getFirst();
    List<SimulatedMachine> added =
        mesh.world().addSeats(Collections.nCopies(24, 0), mesh.world().nowMillis());
    added.forEach(SimulatedMachine::start);
    mesh.publishRosterAt(outside);
    mesh.pass(6_000);

    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    startsAndRepeatsNoNumber(mesh, author);

    goesOnAfter(heal, mesh, author);
  }

  @Test
  void aNodeThatHasWrittenSinceTheMeshGrewNoLongerDependsOnTheFounders() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    IntStream.range(0, 11)
        .mapToObj(n -> mesh.world().addSeat(n % 4))
        .toList()
        .forEach(SimulatedMachine::start);
    mesh.publishRosterAt(author);
    mesh.pass(10_000);

    mesh.seats(0, 5).forEach(SimulatedMachine::kill);
    author.start();
    mesh.pass(5_000);

    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void andOneWithOneHolderLeftAfterTheMeshShrank() {
    ScriptedMesh mesh = ScriptedMesh.started(9);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> island = mesh.seats(0, 5);
    Runnable heal = storeOnAnIsland(mesh, author, island);
    for (SimulatedMachine retired :
        List.of(island.get(2), island.get(3), island.get(4), mesh.seat(8))) {
      retired.kill();
      mesh.world().retire(retired);
    }
    mesh.world().force();
    mesh.publishRosterAt(mesh.seat(5));

    author.disk().damage(1);
    startsAndRepeatsNoNumber(mesh, author);

    goesOnAfter(heal, mesh, author);
  }

  @ParameterizedTest
  @CsvSource({"17, 8", "20, 10", "27, 13", "32, 16", "20, 11", "32, 17", "20, 12", "32, 19"})
  void allTheLiarsThatThereCanBeCannotForkALog(int seats, int islandSeats) {
    var mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.seats(1, 1 + Roster.liarsAmong(seats));
    List<Runnable> restores =
        Stream.concat(Stream.of(author.disk().backUp()), liars.stream().map(ScriptedMesh::snapshot))
            .toList();
    Runnable healIsland = mesh.cut(mesh.seats(0, islandSeats));
    Outcome first = mesh.post(author, SAID, null);
    author.losePower();
    restores.forEach(Runnable::run);
    mesh.pass(5_000);
    Runnable heal = mesh.cut(mesh.seats(1 + liars.size(), islandSeats));
    healIsland.run();
    liars.forEach(SimulatedMachine::start);

    startsAndRepeatsNoNumber(mesh, author);

    assertThat(first instanceof Outcome.Acknowledged)
        .isEqualTo(islandSeats >= Promises.wideMajority(seats));
    goesOnAfter(heal, mesh, author);
  }

  private static List<SimulatedMachine> witnessIsland(ScriptedMesh mesh, SimulatedMachine author) {
    return Stream.concat(Stream.of(author), mesh.witnessesOf(author).stream())
        .distinct()
        .limit(9)
        .toList();
  }

  /** Leaves the author dead, and on the far side of a cut from the rest of the island. */
  private static Runnable storeOnAnIsland(
      ScriptedMesh mesh, SimulatedMachine author, List<SimulatedMachine> island) {
    Runnable healIsland = mesh.cut(island);
    mesh.post(author, SAID, null);
    assertThat(island.getLast().disk().keeps(author.number(), 1)).as("set-up").isTrue();
    author.losePower();
    mesh.pass(5_000);
    Runnable heal = mesh.cut(island.subList(1, island.size()));
    healIsland.run();
    return heal;
  }

  private static void startsAndRepeatsNoNumber(ScriptedMesh mesh, SimulatedMachine author) {
    author.start();
    mesh.pass(12_000);
    assertThat(mesh.post(author, NEVER_SAID, "second"))
        .isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  private static void goesOnAfter(Runnable heal, ScriptedMesh mesh, SimulatedMachine author) {
    heal.run();
    mesh.pass(10_000);
    assertThat(mesh.post(author, NEVER_SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(mesh.read(author, author, 1, 1, false)).isEqualTo(TRUTH);
    assertThat(author.core().status().forked()).isEmpty();
  }
}
