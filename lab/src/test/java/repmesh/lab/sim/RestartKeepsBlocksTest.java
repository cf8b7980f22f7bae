package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.lab.sim.world.Machine;

/**
 * Seats 0 to 2 of 12 make a block. Then seat 0 weighs nothing, so the news cannot make it again.
 */
class RestartKeepsBlocksTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final RunningMesh mesh = RunningMesh.of(12);

  enum Fate {
    DISCREDITED,
    RETIRED
  }

  @ParameterizedTest
  @EnumSource
  void throughARollingRestartAndThenAWholeOne(Fate fate) {
    blockAndLoseAnAccuser(fate);

    mesh.machines(1, 12).forEach(it -> restartWithTheBlock(it, RunningMesh::isFresh));
    mesh.machines(1, 12).forEach(RunningMesh::restart);
    mesh.runFor(20_000);

    assertThat(mesh.machines(1, 12)).allMatch(it -> blocks(it, PREFIX));
  }

  @ParameterizedTest
  @EnumSource
  void althoughThePeersThatAnswerHaveLostTheirDisks(Fate fate) {
    blockAndLoseAnAccuser(fate);
    mesh.machines(8, 12).forEach(Machine::kill);
    for (Machine wiped : mesh.machines(3, 8)) {
      wiped.kill();
      wiped.disk().damage(1);
    }
    mesh.machines(3, 8).forEach(Machine::start);
    mesh.machine(0).kill();

    // Seven seats are left, which is a wide majority of 11 and a bare one of 12.
    Predicate<Machine> isBack =
        fate == Fate.RETIRED ? RunningMesh::isFresh : RunningMesh::keepsUpButSaysStale;
    mesh.machines(1, 3).forEach(it -> restartWithTheBlock(it, isBack));
    mesh.machines(8, 12).forEach(Machine::start);
    mesh.runFor(20_000);

    assertThat(mesh.machines(1, 12)).allMatch(it -> blocks(it, PREFIX));
  }

  private void restartWithTheBlock(Machine machine, Predicate<Machine> isBack) {
    RunningMesh.restart(machine);
    assertThat(mesh.world().timeline().runUntil(() -> isBack.test(machine), 20_000)).isTrue();
    assertThat(mesh.world().timeline().runUntil(() -> !blocks(machine, PREFIX), 10_000))
        .as("%s lifts the block", machine)
        .isFalse();
  }

  private void blockAndLoseAnAccuser(Fate fate) {
    accuse(mesh.machines(0, 3), PREFIX);
    mesh.runFor(40_000);
    if (fate == Fate.RETIRED) {
      mesh.world().retire(mesh.machine(0));
      mesh.machine(1).call(node -> node.enrol(mesh.world().roster(), _ -> {}));
    } else {
      List<Prefix> innocent =
          IntStream.range(0, 130).mapToObj(i -> Prefix.v4((50 << 24) + (i << 8), 24)).toList();
      post(
          0,
          1,
          innocent.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
      mesh.runFor(3_000);
      post(3, 12, innocent.stream().map(it -> Entry.confirmation(it, false)).toList());
    }
    mesh.runFor(70_000);
    assertThat(mesh.machine(1).node().decide(PREFIX).support()).isLessThan(0.2);
  }

  private void post(int from, int to, List<Entry> entries) {
    mesh.machines(from, to).forEach(it -> it.call(node -> node.post(entries, null, _ -> {})));
  }
}
