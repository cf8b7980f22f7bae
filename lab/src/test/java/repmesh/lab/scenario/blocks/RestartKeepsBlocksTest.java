package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Seats 0 to 2 of 12 make a block. Then seat 0 weighs nothing, so the news cannot make it again.
 */
class RestartKeepsBlocksTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(12);

  enum Fate {
    DISCREDITED,
    RETIRED
  }

  @ParameterizedTest
  @EnumSource
  void throughARollingRestartAndThenAWholeOne(Fate fate) {
    blockAndLoseAnAccuser(fate);

    mesh.seats(1, 12).forEach(it -> restartWithTheBlock(it, ScriptedMesh::isFresh));
    mesh.seats(1, 12).forEach(ScriptedMesh::restart);
    mesh.pass(20_000);

    assertThat(mesh.seats(1, 12)).allMatch(it -> blocks(it, PREFIX));
  }

  @ParameterizedTest
  @EnumSource
  void althoughThePeersThatAnswerHaveLostTheirDisks(Fate fate) {
    blockAndLoseAnAccuser(fate);
    mesh.seats(8, 12).forEach(SimulatedMachine::kill);
    for (SimulatedMachine wiped : mesh.seats(3, 8)) {
      wiped.kill();
      wiped.disk().damage(1);
    }
    mesh.seats(3, 8).forEach(SimulatedMachine::start);
    mesh.seat(0).kill();

    // Seven seats are left, which is a wide majority of 11 and a bare one of 12.
    Predicate<SimulatedMachine> isBack =
        fate == Fate.RETIRED ? ScriptedMesh::isFresh : ScriptedMesh::isStale;
    mesh.seats(1, 3).forEach(it -> restartWithTheBlock(it, isBack));
    mesh.seats(8, 12).forEach(SimulatedMachine::start);
    mesh.pass(20_000);

    assertThat(mesh.seats(1, 12)).allMatch(it -> blocks(it, PREFIX));
  }

  private void restartWithTheBlock(SimulatedMachine machine, Predicate<SimulatedMachine> isBack) {
    ScriptedMesh.restart(machine);
    assertThat(mesh.await(() -> isBack.test(machine), 20_000)).isTrue();
    assertThat(mesh.await(() -> !blocks(machine, PREFIX), 10_000))
        .as("%s lifts the block", machine)
        .isFalse();
  }

  private void blockAndLoseAnAccuser(Fate fate) {
    accuse(mesh.seats(0, 3), PREFIX);
    mesh.pass(40_000);
    if (fate == Fate.RETIRED) {
      mesh.world().retire(mesh.seat(0));
      mesh.publishRosterAt(mesh.seat(1));
    } else {
      List<Prefix> innocent =
          IntStream.range(0, 130).mapToObj(i -> Prefix.v4((50 << 24) + (i << 8), 24)).toList();
      post(
          0,
          1,
          innocent.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
      mesh.pass(3_000);
      post(3, 12, innocent.stream().map(it -> Entry.confirmation(it, false)).toList());
    }
    mesh.pass(70_000);
    assertThat(mesh.seat(1).core().decide(PREFIX).support()).isLessThan(0.2);
  }

  private void post(int from, int to, List<Entry> entries) {
    mesh.seats(from, to).forEach(it -> it.ask(node -> node.post(entries, null, _ -> {})));
  }
}
