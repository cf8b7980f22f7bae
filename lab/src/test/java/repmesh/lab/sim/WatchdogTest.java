package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import repmesh.lab.sim.check.Invariant;
import repmesh.lab.sim.world.EventLog;

class WatchdogTest {
  @Test
  void aSeedThatDoesNotEndIsNamedAndFailedWithWhereItIs() {
    var stuck =
        new EventLog(
            line -> {
              while (line.contains("starts") && !Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
              }
            },
            false);
    var watchdog = new Watchdog(Duration.ofMillis(500));

    SeedResult result = new Simulation(Scenario.RANDOM, OptionalInt.of(3), stuck, watchdog).run(7);

    assertThat(result.describe())
        .startsWith("seed 7 ")
        .contains(Invariant.EVERY_RUN_ENDS.name(), " it is at [");
  }
}
