package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;
import static repmesh.lab.sim.RunningMesh.isFresh;
import static repmesh.lab.sim.RunningMesh.keepsUpButSaysStale;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.sync.Condition;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.World;

/** Being unable to write is not being absent. */
class SeatsThatCannotWriteTest {
  private static final Prefix OLD = Prefix.parse("198.51.100.0/24");
  private static final Prefix NEW = Prefix.parse("203.0.113.0/24");

  /** Above 129 seats a node probes only a sample. */
  @ParameterizedTest
  @CsvSource({
    "7, 2, 2, FRESH",
    "20, 9, 1, STALE",
    "20, 6, 8, FRESH",
    "140, 66, 8, STALE",
    "140, 56, 8, FRESH"
  })
  void restartsDuringAnOutageStopNoBlock(int seats, int down, int restarted, Condition said) {
    var mesh = RunningMesh.of(seats);
    List<Machine> up = mesh.machines(down, seats);
    accuse(up, OLD);
    mesh.runFor(2_000);
    mesh.machines(0, down).forEach(Machine::kill);
    mesh.runFor(5_000);

    up.subList(0, restarted).forEach(RunningMesh::restart);
    mesh.runFor(40_000);
    accuse(up, NEW);
    mesh.runFor(10_000);

    assertThat(up)
        .allMatch(it ->
            it.node().condition() == said && it.keepsUp() && blocks(it, OLD) && blocks(it, NEW));
  }

  @Test
  void theSurvivorsOfACrashShowTheirBlocksWhetherOrNotTheyMayWrite() {
    var mesh = RunningMesh.of(7);
    accuse(mesh.machines(0, 7), OLD);
    mesh.runFor(6_000);
    mesh.machines(0, 7).forEach(Machine::losePower);
    mesh.runFor(120_000);

    mesh.machines(0, 4).forEach(Machine::start);
    mesh.runFor(10_000);

    assertThat(mesh.machines(0, 4)).allMatch(it -> keepsUpButSaysStale(it) && blocks(it, OLD));
  }

  @Test
  void seatsWithFullDisksKeepEachOtherFresh() {
    var mesh = RunningMesh.of(7);
    mesh.machines(0, 2).forEach(Machine::kill);
    mesh.machines(2, 4).forEach(it -> it.disk().setFull(true));

    mesh.runFor(45_000);

    assertThat(mesh.machines(2, 7))
        .allMatch(it -> isFresh(it) && it.node().silenceMillis(it.number()) > 30_000);
    assertThat(mesh.machines(0, 7))
        .filteredOn(it -> mesh.machine(6).node().isPresent(it.number()))
        .isEqualTo(mesh.machines(2, 7));
  }

  /** An agreement takes 7 of these 20 seats, and 6 write. */
  @Test
  void seatsThatCannotWriteHelpToSpreadABlockThatAForkerShowedToAFew() {
    var mesh = RunningMesh.of(20);
    Machine forker = mesh.machine(19);
    long strikeMillis = World.EPOCH_MILLIS + mesh.world().nowMillis() + 20_000;
    forker.kill();
    forker.corrupt(
        List.of(Trick.FORK), new Pact(0, strikeMillis, 0, 0, Rules.DEFAULT.memoryMillis()));
    forker.start();
    mesh.runFor(3_000);
    accuse(mesh.machines(0, 4), NEW);
    mesh.runFor(2_000);
    mesh.machines(6, 13).forEach(Machine::kill);
    mesh.machines(13, 19).forEach(RunningMesh::restart);
    mesh.runFor(14_800);
    // Or its relay of the vote would race the forker's other branch.
    Runnable heal = mesh.world().network().cut(mesh.machines(0, 1), Way.OUT);
    mesh.runFor(800);
    heal.run();
    mesh.runFor(400);
    List<Machine> honest =
        Stream.concat(mesh.machines(0, 6).stream(), mesh.machines(13, 19).stream()).toList();
    assertThat(honest).filteredOn(it -> it.node().status().writable()).hasSize(6);
    assertThat(honest).filteredOn(it -> blocks(it, NEW)).hasSize(1);

    mesh.runFor(9_000);

    assertThat(honest).allMatch(it -> blocks(it, NEW));
  }

  @Test
  void halfTheSeatsAreCutOffHoweverWellTheyAnswerEachOther() {
    var mesh = RunningMesh.of(20);
    List<Machine> island = mesh.machines(0, 10);
    mesh.world().network().cut(island, Way.BOTH);
    island.subList(0, 5).forEach(RunningMesh::restart);

    mesh.runFor(30_500);

    assertThat(island).allMatch(it -> it.node().condition() == Condition.STALE);
  }
}
