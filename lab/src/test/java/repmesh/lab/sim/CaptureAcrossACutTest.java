package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import repmesh.lab.sim.world.EventLog;

/** The scenarios in which a captured seat is on more than one side of a cut. */
class CaptureAcrossACutTest {
  @Test
  void nobodyIsFreshWithoutAQuorumThatLiarsSpreadOverThreeSides() {
    assertThat(failures(Scenario.THREE_SIDES, 11, "1..12")).isEmpty();
  }

  @Test
  void aChangeOfRosterLetsNoThiefReplaceAPageOrHideABlock() {
    assertThat(failures(Scenario.THIEF_IN_A_CHANGE, 10, "1..6")).isEmpty();
  }

  private static List<String> failures(Scenario scenario, int seats, String seeds) {
    var simulation = new Simulation(scenario, OptionalInt.of(seats), EventLog.NONE);
    return Summary.of(simulation.runAll(Seeds.parse(seeds), _ -> {})).failures().stream()
        .map(SeedResult::describe)
        .toList();
  }
}
