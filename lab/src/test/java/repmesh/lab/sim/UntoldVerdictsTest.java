package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.inquiry.Exhibit;
import repmesh.core.inquiry.Explanation;
import repmesh.core.inquiry.Inquiries;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/**
 * The 34 seats are one cell, so one of each site may leave a prefix untold. A block takes eight.
 */
class UntoldVerdictsTest {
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
  void verdictsThatWereAcknowledgedAndNeverToldCountWhenTheirReportersAreLost(Loss loss) {
    RunningMesh mesh = start(Rules.DEFAULT);
    World world = mesh.world();
    List<Machine> lost = mesh.machines(0, LOST);
    List<Machine> rest = mesh.machines(LOST, SEATS);
    for (Machine sensor : lost.subList(0, 4)) {
      accuse(mesh, sensor);
      mesh.runFor(8_000);
    }

    switch (loss) {
      case KILLED -> lost.forEach(Machine::kill);
      case PAUSED -> lost.forEach(Machine::pause);
      case CUT_OFF -> world.network().cut(lost, Way.BOTH);
      case UNABLE_TO_WRITE -> lost.forEach(it -> it.disk().setFull(true));
    }
    mesh.runFor(20_000);
    assertThat(rest).as("all is untold").allMatch(it -> it.node().decide(ATTACKER).support() == 0);
    rest.subList(0, 4).forEach(sensor -> accuse(mesh, sensor));
    mesh.runFor(10_000);

    assertThat(rest).allMatch(it -> RunningMesh.blocks(it, ATTACKER));
    var answers = new ArrayList<Explanation>();
    rest.getLast()
        .call(node -> node.explain(new Inquiries.Question(ATTACKER, true, true), answers::add));
    world.timeline().runUntil(() -> !answers.isEmpty(), 20_000);
    assertThat(answers.getFirst().exhibits()).hasSize(8).allMatch(Exhibit::signed);
  }

  @Test
  void aQuorumThatIsPartlyUntoldBlocksThoughNobodyCanWrite() {
    RunningMesh mesh = start(Rules.DEFAULT);
    List<Machine> rest = mesh.machines(LOST, SEATS);
    for (Machine sensor : mesh.machines(0, 4)) {
      accuse(mesh, sensor);
      mesh.runFor(8_000);
    }
    mesh.machines(0, LOST).forEach(Machine::kill);

    rest.subList(0, 4).forEach(sensor -> accuse(mesh, sensor));
    assertThat(rest).noneMatch(it -> RunningMesh.blocks(it, ATTACKER));
    rest.forEach(RunningMesh::restart);
    mesh.runFor(15_000);

    assertThat(rest).noneMatch(it -> it.node().status().writable());
    assertThat(rest).allMatch(it -> RunningMesh.blocks(it, ATTACKER));
  }

  @Test
  void quietVerdictsRenewAHoldThoughNobodyCanWrite() {
    RunningMesh mesh = start(new Rules(0.21, 60_000, 20_000));
    List<Machine> rest = mesh.machines(LOST, SEATS);
    mesh.machines(0, 12).forEach(sensor -> accuse(mesh, sensor));
    mesh.runFor(20_000);
    mesh.machines(12, 24).forEach(sensor -> accuse(mesh, sensor));
    mesh.machines(0, LOST).forEach(Machine::kill);
    rest.forEach(RunningMesh::restart);

    mesh.runFor(70_000);

    assertThat(rest).noneMatch(it -> it.node().status().writable());
    assertThat(rest).allMatch(it -> RunningMesh.blocks(it, ATTACKER));
  }

  /** The first node to tally has every recent page, and the others then get no CPU for a while. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_000})
  void afterARestartOfAllNoNodeIsFreshUntilAbsentAccusersHaveBeenSpokenFor(int starvedMillis) {
    RunningMesh mesh = start(Rules.DEFAULT);
    for (Machine sensor : mesh.machines(0, 4)) {
      accuse(mesh, sensor);
      mesh.runFor(8_000);
    }
    mesh.machines(0, 4).forEach(Machine::kill);
    mesh.machines(4, 8).forEach(sensor -> accuse(mesh, sensor));
    mesh.machines(4, SEATS).forEach(Machine::kill);
    mesh.runFor(12_000);

    List<Machine> back = mesh.machines(8, SEATS);
    back.forEach(Machine::start);
    starveAllButTheFirstToTally(mesh, back, starvedMillis);

    assertEachTurnsFreshWithTheBlock(mesh, back);
  }

  @Test
  void aHoldThatNobodyCouldRenewIsBackBeforeAnyNodeIsFresh() {
    RunningMesh mesh = start(new Rules(0.21, 90_000, 20_000));
    mesh.machines(12, 24).forEach(sensor -> accuse(mesh, sensor));
    mesh.runFor(40_000);
    mesh.machines(0, 8).forEach(sensor -> accuse(mesh, sensor));
    mesh.machines(0, SEATS).forEach(Machine::kill);
    mesh.runFor(85_000);

    List<Machine> back = mesh.machines(10, SEATS);
    back.forEach(Machine::start);
    starveAllButTheFirstToTally(mesh, back, 4_000);

    assertEachTurnsFreshWithTheBlock(mesh, back);
  }

  private static void starveAllButTheFirstToTally(
      RunningMesh mesh, List<Machine> nodes, int millis) {
    Predicate<Machine> tallies = it -> it.node().hasWholeEvidence();
    mesh.world().timeline().runUntil(() -> nodes.stream().anyMatch(tallies), 20_000);
    List<Machine> starved = nodes.stream().filter(tallies.negate()).toList();
    starved.forEach(Machine::pause);
    mesh.world().timeline().after(millis, () -> starved.forEach(Machine::resume));
  }

  private static void assertEachTurnsFreshWithTheBlock(RunningMesh mesh, List<Machine> nodes) {
    for (int left = 800; left > 0 && !nodes.stream().allMatch(Machine::saysFresh); left--) {
      mesh.runFor(50);
      assertThat(nodes).allMatch(it -> !it.saysFresh() || RunningMesh.blocks(it, ATTACKER));
    }
    assertThat(nodes).allMatch(RunningMesh::isFresh);
  }

  private static RunningMesh start(Rules rules) {
    var world =
        new World(
            IntStream.range(0, SEATS).map(seat -> seat % 4).boxed().toList(),
            rules.with(Profile.scaledDown(SEATS, 1, 1).leavingUntold(12)),
            new Physics(60, 5, 5, 50, false),
            new SplittableRandom(1),
            Trace.NONE);
    var mesh = new RunningMesh(world);
    world.members().forEach(Machine::start);
    mesh.runFor(12_000);
    return mesh;
  }

  private static void accuse(RunningMesh mesh, Machine sensor) {
    var verdict = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, Entry.CERTAIN);
    assertThat(mesh.post(sensor, verdict, null)).isInstanceOf(Outcome.Acknowledged.class);
  }
}
