package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isStale;
import static repmesh.lab.scenario.ScriptedMesh.lists;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Being unable to write is not being absent. */
class SeatsThatCannotWriteTest {
  private static final Prefix OLD = Prefix.parse("198.51.100.0/24");
  private static final Prefix NEW = Prefix.parse("203.0.113.0/24");

  @ParameterizedTest
  @CsvSource({
    "7, 2, 2, FRESH",
    "20, 9, 1, STALE",
    "20, 6, 8, FRESH",
    "50, 23, 8, STALE",
    "50, 20, 8, FRESH",
    "140, 66, 8, STALE",
    "140, 56, 8, FRESH"
  })
  void restartsDuringAnOutageStopNoBlock(int seats, int down, int restarted, Condition said) {
    var mesh = ScriptedMesh.started(seats);
    List<SimulatedMachine> up = mesh.seats(down, seats);
    accuse(up, OLD);
    mesh.pass(2_000);
    mesh.seats(0, down).forEach(SimulatedMachine::kill);
    mesh.pass(5_000);

    up.subList(0, restarted).forEach(SimulatedMachine::losePower);
    up.subList(0, restarted).forEach(SimulatedMachine::start);
    mesh.pass(40_000);
    accuse(up, NEW);
    mesh.pass(10_000);

    assertThat(up)
        .allMatch(it -> it.core().condition() == said && blocks(it, OLD) && lists(it, NEW));
  }

  @Test
  void theSurvivorsOfACrashShowTheirBlocksWhetherOrNotTheyMayWrite() {
    var mesh = ScriptedMesh.started(7);
    accuse(mesh.seats(0, 7), OLD);
    mesh.pass(6_000);
    mesh.seats(0, 7).forEach(SimulatedMachine::losePower);
    mesh.pass(120_000);

    mesh.seats(0, 4).forEach(SimulatedMachine::start);
    mesh.pass(10_125);

    assertThat(mesh.seats(0, 4)).allMatch(it -> isStale(it) && blocks(it, OLD));
  }

  @Test
  void seatsWithFullDisksKeepEachOtherFresh() {
    var mesh = ScriptedMesh.started(7);
    mesh.seats(0, 2).forEach(SimulatedMachine::kill);
    mesh.seats(2, 4).forEach(it -> it.disk().setFull(true));
    accuse(mesh.seats(2, 7), OLD);

    mesh.pass(45_000);

    assertThat(mesh.seats(2, 4))
        .as("set-up")
        .allMatch(it -> it.core().status().diskFailure() != null);
    assertThat(mesh.seats(2, 7)).allMatch(ScriptedMesh::isFresh);
    assertThat(mesh.seats(0, 7))
        .filteredOn(it -> mesh.seat(6).core().isPresent(it.number()))
        .isEqualTo(mesh.seats(2, 7));
  }

  /** Twelve of these 20 seats are a wide majority, and six of those may write. */
  @Test
  void seatsThatCannotWriteHelpToCertifyAVoteThatALiarShowedToOne() {
    var mesh = ScriptedMesh.started(20);
    SimulatedMachine liar = mesh.seat(19);
    liar.kill();
    accuse(mesh.seats(0, 4), NEW);
    mesh.pass(2_000);
    mesh.seats(6, 19).forEach(SimulatedMachine::losePower);
    mesh.start(mesh.seats(13, 19));
    mesh.pass(9_000);
    List<SimulatedMachine> honest = mesh.members().stream().filter(SimulatedMachine::isUp).toList();
    assertThat(honest).filteredOn(it -> it.core().status().writable()).hasSize(6);

    show(
        liar,
        mesh.seats(0, 1),
        StolenLog.atItsEnd(mesh, liar).sign(new Entry(Kind.ATTACK, NEW, Category.SCAN, 100)));
    mesh.pass(9_000);

    assertThat(honest).allMatch(it -> blocks(it, NEW));
  }

  @Test
  void halfTheSeatsAreCutOffHoweverWellTheyAnswerEachOther() {
    var mesh = ScriptedMesh.started(20);
    List<SimulatedMachine> island = mesh.seats(0, 10);
    mesh.cut(island);
    island.subList(0, 5).forEach(ScriptedMesh::restart);

    mesh.pass(30_500);

    assertThat(island).allMatch(it -> it.core().condition() == Condition.STALE);
  }
}
