package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import repmesh.lab.sim.world.Trace;
import repmesh.testing.KnownBug;

/** Any change of the core reshuffles a seed, so one that passes here has not shown a fix. */
class FailingSeedsTest {
  @Test
  @KnownBug("V2-old-clear")
  void aClearThatIsOlderThanALifeMakesNobodyStale() {
    Result result = new Simulation(Scenario.RANDOM, OptionalInt.of(6), Trace.NONE).run(84);

    assertThat(Summary.of(List.of(result)).failures()).isEmpty();
  }
}
