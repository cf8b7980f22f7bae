package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.explain.Exhibit;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.Question;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Accusers are lost before their quorum is complete. Of 34 seats, a block takes eight. */
class LostReportersTest {
  private static final int SEATS = 34;
  private static final int LOST = 13;
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  enum Loss {
    KILLED,
    PAUSED,
    CUT_OFF,
    UNABLE_TO_WRITE
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgedVerdictsCountWhenTheirReportersAreLost(Loss loss) {
    ScriptedMesh mesh = start(Rules.DEFAULT);
    List<SimulatedMachine> lost = mesh.seats(0, LOST);
    List<SimulatedMachine> rest = mesh.seats(LOST, SEATS);
    for (SimulatedMachine sensor : lost.subList(0, 4)) {
      accuse(mesh, sensor);
      mesh.pass(8_000);
    }

    switch (loss) {
      case KILLED -> lost.forEach(SimulatedMachine::kill);
      case PAUSED -> lost.forEach(SimulatedMachine::pause);
      case CUT_OFF -> mesh.cut(lost);
      case UNABLE_TO_WRITE -> lost.forEach(it -> it.disk().setFull(true));
    }
    mesh.pass(20_000);
    rest.subList(0, 4).forEach(sensor -> accuse(mesh, sensor));
    mesh.pass(10_000);

    assertThat(rest).allMatch(it -> ScriptedMesh.blocks(it, ATTACKER));
    var answers = new ArrayList<Explanation>();
    rest.getLast().ask(node -> node.explain(new Question(ATTACKER, true, true), answers::add));
    mesh.await(() -> !answers.isEmpty(), 20_000);
    assertThat(answers.getFirst().exhibits()).hasSize(8).allMatch(Exhibit::signed);
  }

  @Test
  void aQuorumThatIsPartlyOfTheDeadBlocksThoughNobodyCanWrite() {
    ScriptedMesh mesh = start(Rules.DEFAULT);
    List<SimulatedMachine> rest = mesh.seats(LOST, SEATS);
    for (SimulatedMachine sensor : mesh.seats(0, 4)) {
      accuse(mesh, sensor);
      mesh.pass(8_000);
    }

    rest.subList(0, 4).forEach(sensor -> accuse(mesh, sensor));
    mesh.seats(0, LOST).forEach(SimulatedMachine::kill);
    assertThat(rest).noneMatch(it -> ScriptedMesh.blocks(it, ATTACKER));
    rest.forEach(SimulatedMachine::losePower);
    rest.forEach(SimulatedMachine::start);
    mesh.pass(15_000);

    assertThat(rest).noneMatch(it -> it.core().status().writable());
    assertThat(rest).allMatch(it -> ScriptedMesh.blocks(it, ATTACKER));
  }

  @Test
  void verdictsRenewAHoldThoughNobodyCanWrite() {
    ScriptedMesh mesh = start(new Rules(0.21, 60_000, 20_000));
    List<SimulatedMachine> rest = mesh.seats(LOST, SEATS);
    mesh.seats(0, 12).forEach(sensor -> accuse(mesh, sensor));
    mesh.pass(20_000);
    mesh.seats(12, 24).forEach(sensor -> accuse(mesh, sensor));
    mesh.seats(0, LOST).forEach(SimulatedMachine::kill);
    rest.forEach(SimulatedMachine::losePower);
    rest.forEach(SimulatedMachine::start);

    mesh.pass(70_000);

    assertThat(rest).noneMatch(it -> it.core().status().writable());
    assertThat(rest).allMatch(it -> ScriptedMesh.blocks(it, ATTACKER));
  }

  /** The first node to tally has every recent page, and the others then get no CPU for a while. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_000})
  void afterARestartOfAllNoNodeIsFreshWithoutTheBlockOfAbsentAccusers(int starvedMillis) {
    ScriptedMesh mesh = start(Rules.DEFAULT);
    for (SimulatedMachine sensor : mesh.seats(0, 4)) {
      accuse(mesh, sensor);
      mesh.pass(8_000);
    }
    mesh.seats(0, 4).forEach(SimulatedMachine::kill);
    mesh.seats(4, 8).forEach(sensor -> accuse(mesh, sensor));
    mesh.seats(4, SEATS).forEach(SimulatedMachine::kill);
    mesh.pass(12_000);

    List<SimulatedMachine> back = mesh.seats(8, SEATS);
    back.forEach(SimulatedMachine::start);
    starveAllButTheFirstToTally(mesh, back, starvedMillis);

    assertEachTurnsFreshWithTheBlock(mesh, back);
  }

  @Test
  void aHoldThatNobodyCouldRenewIsBackBeforeAnyNodeIsFresh() {
    ScriptedMesh mesh = start(new Rules(0.21, 90_000, 20_000));
    mesh.seats(12, 24).forEach(sensor -> accuse(mesh, sensor));
    mesh.pass(40_000);
    mesh.seats(0, 8).forEach(sensor -> accuse(mesh, sensor));
    mesh.seats(0, SEATS).forEach(SimulatedMachine::kill);
    mesh.pass(85_000);

    List<SimulatedMachine> back = mesh.seats(10, SEATS);
    back.forEach(SimulatedMachine::start);
    starveAllButTheFirstToTally(mesh, back, 4_000);

    assertEachTurnsFreshWithTheBlock(mesh, back);
  }

  private static void starveAllButTheFirstToTally(
      ScriptedMesh mesh, List<SimulatedMachine> nodes, int millis) {
    Predicate<SimulatedMachine> tallies = it -> it.core().hasWholeEvidence();
    mesh.await(() -> nodes.stream().anyMatch(tallies), 20_000);
    List<SimulatedMachine> starved = nodes.stream().filter(tallies.negate()).toList();
    starved.forEach(SimulatedMachine::pause);
    mesh.after(millis, () -> starved.forEach(SimulatedMachine::resume));
  }

  private static void assertEachTurnsFreshWithTheBlock(
      ScriptedMesh mesh, List<SimulatedMachine> nodes) {
    for (int left = 800;
        left > 0 && !nodes.stream().allMatch(SimulatedMachine::saysFresh);
        left--) {
      mesh.pass(50);
      assertThat(nodes).allMatch(it -> !it.saysFresh() || ScriptedMesh.blocks(it, ATTACKER));
    }
    assertThat(nodes).allMatch(ScriptedMesh::isFresh);
  }

  private static ScriptedMesh start(Rules rules) {
    var mesh = ScriptedMesh.of(SEATS, rules);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(12_000);
    return mesh;
  }

  private static void accuse(ScriptedMesh mesh, SimulatedMachine sensor) {
    var verdict = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, Entry.CERTAIN);
    assertThat(mesh.post(sensor, verdict, null)).isInstanceOf(Outcome.Acknowledged.class);
  }
}
