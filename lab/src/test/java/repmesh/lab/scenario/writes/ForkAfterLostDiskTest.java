package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.lab.reference.Promises;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Entry 1 is acknowledged on an island. Its honest author loses its data folder and starts on the
 * other side. It may wait, but must not acknowledge another entry 1. A liar that denies the page is
 * played by a node that has thrown its disk away.
 */
class ForkAfterLostDiskTest {
  @ParameterizedTest
  @CsvSource({"34, 2, false", "64, 3, true", "100, 3, true"})
  void severalLiarsAmongTheWitnesses(int seats, int liars, boolean isWiped) {
    var mesh = ScriptedMesh.started(seats);
    List<SimulatedMachine> island = smallestIsland(mesh);

    Runnable heal = acknowledgeOn(mesh, island, island.subList(1, 1 + liars), isWiped);

    takesNoOtherEntryOne(mesh, heal);
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 140})
  void liarsOnAnIslandOfStandIns(int seats) {
    var mesh = ScriptedMesh.started(seats);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(mesh.seat(0));
    Cells cells = mesh.world().cells();
    List<SimulatedMachine> island =
        Stream.concat(
                Stream.of(mesh.seat(0)),
                mesh.members().stream()
                    .filter(it -> it.number() != 0 && !witnesses.contains(it))
                    .sorted(Comparator.comparingInt(it -> placeInCell(mesh, cells, it)))
                    .limit(Promises.wideMajority(seats) - 1))
            .toList();

    Runnable heal =
        acknowledgeOn(mesh, island, island.subList(1, 1 + Roster.liarsAmong(seats)), true);

    takesNoOtherEntryOne(mesh, heal);
  }

  /** No liar. Seats that hold nothing of the page are retired, and that moves the cells. */
  @Test
  void aRetirementThatGivesTheLogOtherWitnesses() {
    var mesh = ScriptedMesh.started(64);
    List<SimulatedMachine> island = smallestIsland(mesh);
    Runnable heal = acknowledgeOn(mesh, island, List.of(), false);

    for (int count = 0; count < 5; count++) {
      SimulatedMachine retired =
          mesh.members().stream()
              .filter(it -> !island.contains(it))
              .min(Comparator.comparingLong(it -> witnessesLeft(mesh, island, it)))
              .orElseThrow();
      retired.kill();
      mesh.world().retire(retired);
    }
    mesh.publishRosterAt(mesh.members().getLast());
    mesh.pass(3_000);

    takesNoOtherEntryOne(mesh, heal);
  }

  /** No liar. The entry is lost with the retired seats, but its number must not be given again. */
  @Test
  void theHoldersAreRetired() {
    var mesh = ScriptedMesh.started(8);
    List<SimulatedMachine> island = mesh.seats(0, 5);
    acknowledgeOn(mesh, island, List.of(), true);
    island.subList(1, 5).forEach(mesh.world()::retire);
    mesh.publishRosterAt(mesh.seat(5));
    mesh.seat(0).start();
    mesh.pass(15_000);

    assertThat(mesh.post(mesh.seat(0), NEVER_SAID, null))
        .isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** No liar. Two of the three copies are lost, and the third is out of reach for a while. */
  @Test
  void twoDisksOfFiveAreLostTogether() {
    var mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> island = mesh.seats(0, 3);

    Runnable heal = acknowledgeOn(mesh, island, island.subList(1, 2), true);

    takesNoOtherEntryOne(mesh, heal);
  }

  /** Leaves the author dead, and the island's honest seats cut off until the result is run. */
  private static Runnable acknowledgeOn(
      ScriptedMesh mesh,
      List<SimulatedMachine> island,
      List<SimulatedMachine> liars,
      boolean isWiped) {
    SimulatedMachine author = island.getFirst();
    Runnable restore = author.disk().backUp();
    Runnable healIsland = mesh.cut(island);
    Outcome first = mesh.post(author, SAID, "first");
    for (int retry = 0; retry < 3 && !(first instanceof Outcome.Acknowledged); retry++) {
      first = mesh.post(author, SAID, "first");
    }
    assertThat(first).as("set-up").isEqualTo(new Outcome.Acknowledged(1, 1));
    author.losePower();
    liars.forEach(SimulatedMachine::losePower);
    liars.forEach(it -> it.disk().damage(1));
    mesh.pass(5_000);
    Runnable heal = mesh.cut(island.stream().skip(1).filter(it -> !liars.contains(it)).toList());
    healIsland.run();
    liars.forEach(SimulatedMachine::start);
    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    return heal;
  }

  private static void takesNoOtherEntryOne(ScriptedMesh mesh, Runnable heal) {
    SimulatedMachine author = mesh.seat(0);
    author.start();
    mesh.pass(12_000);
    assertThat(mesh.post(author, NEVER_SAID, "second"))
        .isNotEqualTo(new Outcome.Acknowledged(1, 1));

    heal.run();
    mesh.pass(12_000);
    assertThat(mesh.post(author, NEVER_SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(author.core().status().forked()).doesNotContain(author.number());
  }

  /**
   * Machine 0, the witnesses of the largest cells until those are most of the seats, and as many
   * other seats as an acknowledgement needs.
   */
  private static List<SimulatedMachine> smallestIsland(ScriptedMesh mesh) {
    Cells cells = mesh.world().cells();
    int own = cells.cellOf(mesh.world().roster().roster().rows().getFirst());
    var island = new ArrayList<>(List.of(mesh.seat(0)));
    int seats = cells.members(own).size();
    for (int cell :
        IntStream.range(0, cells.count())
            .filter(it -> it != own)
            .boxed()
            .sorted(Comparator.comparingInt(it -> -cells.members(it).size()))
            .toList()) {
      if (2 * seats <= mesh.world().seats().size()) {
        island.add(mesh.seat(cells.witness(cell, 0)));
        seats += cells.members(cell).size();
      }
    }
    List<SimulatedMachine> witnesses = mesh.witnessesOf(mesh.seat(0));
    mesh.members().stream()
        .filter(it -> !island.contains(it))
        .sorted(Comparator.comparing(witnesses::contains))
        .limit(Math.max(0, Promises.wideMajority(mesh.world().seats().size()) - island.size()))
        .toList()
        .forEach(island::add);
    return island;
  }

  /** How many of the island would still be witnesses, were that seat retired. */
  private static long witnessesLeft(
      ScriptedMesh mesh, List<SimulatedMachine> island, SimulatedMachine retired) {
    Roster next = mesh.world().roster().roster().retire("sensor-" + retired.number());
    var cells = new Cells(next);
    return IntStream.range(0, cells.count())
        .filter(cell -> island.contains(mesh.seat(cells.witness(cell, 0))))
        .count();
  }

  private static int placeInCell(ScriptedMesh mesh, Cells cells, SimulatedMachine seat) {
    int cell = cells.cellOf(mesh.world().roster().roster().rows().get(seat.number()));
    return cells.members(cell).indexOf(seat.number());
  }
}
