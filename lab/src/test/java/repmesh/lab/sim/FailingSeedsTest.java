package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.lab.sim.world.Trace;
import repmesh.testing.KnownBug;

/**
 * Seeds that have yet to be traced to directed tests. One that passes after a change of the core
 * may only have taken another course.
 */
class FailingSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {74, 79, 100})
  @KnownBug("X4")
  void aScaledSeedBreaksNoInvariant(long seed) {
    var simulation =
        new Simulation(
            Scenario.RANDOM, OptionalInt.empty(), ProfileChoice.SCALED, Trace.NONE, Watchdog.USUAL);

    assertThat(simulation.run(seed).failure()).isNull();
  }
}
