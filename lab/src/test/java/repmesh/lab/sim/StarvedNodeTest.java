package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;
import static repmesh.lab.sim.RunningMesh.isFresh;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Prefix;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;

class StarvedNodeTest {
  private final RunningMesh mesh = RunningMesh.of(6);
  private final Machine starved = mesh.machine(0);
  private final Map<Prefix, Long> crossedMillis = new LinkedHashMap<>();

  @ParameterizedTest
  @CsvSource({
    "500, 3",
    "2000, 10",
    "3500, 50",
    "6000, 50",
    "6000, 1000",
    "12000, 5",
    "25000, 3000"
  })
  void itNeverSaysFreshWithoutABlockThatIsTenSecondsOld(int pausedMillis, int runningMillis) {
    for (long end = mesh.world().nowMillis() + 60_000; mesh.world().nowMillis() < end; ) {
      starved.pause();
      var prefix = Prefix.v4((50 << 24) + (crossedMillis.size() << 8), 24);
      accuse(mesh.machines(1, 6), prefix);
      crossedMillis.put(prefix, mesh.world().nowMillis() + 500);
      mesh.runFor(pausedMillis);
      checkItsAnswer();
      starved.resume();
      mesh.runFor(runningMillis);
      checkItsAnswer();
    }

    mesh.runFor(10_000);
    assertThat(isFresh(starved)).isTrue();
    checkItsAnswer();
  }

  @Test
  void aShortPauseOrCutLeavesItFreshAndOneOfTenSecondsDoesNot() {
    starved.pause();
    mesh.runFor(4_000);
    starved.resume();
    assertThat(mesh.world().timeline().runUntil(() -> !isFresh(starved), 10_000)).isFalse();

    mesh.world().network().cut(List.of(starved), Way.BOTH);
    assertThat(mesh.world().timeline().runUntil(() -> !isFresh(starved), 6_000)).isFalse();
    assertThat(mesh.world().timeline().runUntil(() -> !isFresh(starved), 4_000)).isTrue();
  }

  @Test
  void itKnowsThatItsTicksAreLate() {
    starved.pause();
    mesh.runFor(1_000);
    starved.resume();

    assertThat(mesh.world().timeline().runUntil(starved.node()::isStarved, 100)).isTrue();
    mesh.runFor(1_000);
    assertThat(starved.node().isStarved()).isFalse();
  }

  private void checkItsAnswer() {
    long now = mesh.world().nowMillis();
    if (isFresh(starved)) {
      assertThat(crossedMillis.entrySet())
          .filteredOn(crossing -> now - crossing.getValue() >= 10_000)
          .allMatch(crossing -> blocks(starved, crossing.getKey()));
    }
  }
}
