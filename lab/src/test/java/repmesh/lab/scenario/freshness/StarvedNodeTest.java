package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

class StarvedNodeTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(6);
  private final SimulatedMachine starved = mesh.seat(0);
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
      accuse(mesh.seats(1, 6), prefix);
      crossedMillis.put(prefix, mesh.world().nowMillis() + 500);
      mesh.pass(pausedMillis);
      checkItsAnswer();
      starved.resume();
      mesh.pass(runningMillis);
      checkItsAnswer();
    }

    mesh.pass(10_000);
    assertThat(isFresh(starved)).isTrue();
    checkItsAnswer();
  }

  @Test
  void aShortPauseOrCutLeavesItFreshAndOneOfTenSecondsDoesNot() {
    starved.pause();
    mesh.pass(4_000);
    starved.resume();
    assertThat(mesh.await(() -> !isFresh(starved), 10_000)).isFalse();

    mesh.cut(List.of(starved));
    assertThat(mesh.await(() -> !isFresh(starved), 6_000)).isFalse();
    assertThat(mesh.await(() -> !isFresh(starved), 4_000)).isTrue();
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
