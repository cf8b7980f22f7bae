package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.lab.sim.world.EventLog;

/** The everyday slice of the seeds. docs/testing.md has the command for more. */
class SeedSweepTest {
  @ParameterizedTest
  @CsvSource({"3, 1..2", "3, 11..14", "6, 1..2", "6, 5..6"})
  void noSeedBreaksAnInvariant(int nodes, String seeds) {
    List<SeedResult> results =
        simulation(Scenario.RANDOM, nodes, EventLog.NONE).runAll(Seeds.parse(seeds), _ -> {});

    assertThat(Summary.of(results).failures()).map(SeedResult::describe).isEmpty();
    assertThat(results).allMatch(result -> result.faults() >= 10 && result.acknowledged() > 0);
  }

  @ParameterizedTest
  @EnumSource(from = "FIFTH_DEAD")
  void theMeshComesThrough(Scenario scenario) {
    assertThat(simulation(scenario, 6, EventLog.NONE).run(1).failure()).isNull();
  }

  /**
   * A bare majority's late block, an island's block on a liar's vote, and a flash on old weights.
   */
  @ParameterizedTest
  @CsvSource({"235,", "31, 6", "648,"})
  void seedsThatOnceFailedPass(long seed, @Nullable Integer nodes) {
    assertThat(simulation(Scenario.RANDOM, nodes, EventLog.NONE).run(seed).failure()).isNull();
  }

  @Test
  void foundersWhoAreCapturedJustAfterAGrowthCertifyNothing() {
    assertThat(simulation(Scenario.RANDOM, null, EventLog.NONE).run(812).failure()).isNull();
  }

  @Test
  void aRetirementDoesNotWaitForSeatsThatAreAway() {
    assertThat(simulation(Scenario.RANDOM, 6, EventLog.NONE).run(101_528).failure()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"14", "66"})
  void aCertificateThatOneSeatGetsAsTheMeshSealsIsHandedOver(long seed) {
    assertThat(simulation(Scenario.DRIPPED_HANDOVERS, 6, EventLog.NONE).run(seed).failure())
        .isNull();
  }

  @Test
  void oneMisledNodeAndTheLiarsDoNotTakeTheMeshADayAhead() {
    assertThat(simulation(Scenario.RANDOM, null, EventLog.NONE).run(584).failure()).isNull();
  }

  @Test
  void aBlockOutlastsAOneWayCut() {
    assertThat(simulation(Scenario.RANDOM, 7, EventLog.NONE).run(930_725).failure()).isNull();
  }

  /** An unmarked one breaks another invariant first. A marked one is suspension-revives. */
  @Test
  void noEndedBlockReturnsUnmarkedAfterASuspension() {
    SeedResult.Failure failure =
        simulation(Scenario.RANDOM, null, EventLog.NONE).run(960_568).failure();

    assertThat(failure).matches(it -> it == null || it.how().endsWith("again, after its end"));
  }

  @Test
  void aNodeThatWakesInABareMajorityTakesItsLift() {
    assertThat(simulation(Scenario.RANDOM, null, EventLog.NONE).run(960_030).failure()).isNull();
  }

  @Test
  void aNewKeyCountsWhileOneSeatOfThreeIsCutOff() {
    assertThat(simulation(Scenario.RANDOM, null, EventLog.NONE).run(960_066).failure()).isNull();
  }

  @Test
  void nodesThatRestartOnFullLinksEndNoBlockEarly() {
    assertThat(simulation(Scenario.OVERLOAD, null, EventLog.NONE).run(14).failure()).isNull();
  }

  @Test
  void aSeedReplaysExactly() {
    var first = new ArrayList<Integer>();
    var second = new ArrayList<Integer>();

    SeedResult result = traced(first).run(2);

    assertThat(traced(second).run(2)).isEqualTo(result);
    assertThat(first).isNotEmpty();
    assertThat(second.equals(first)).as("the two traces are the same").isTrue();
    assertThat(simulation(Scenario.RANDOM, 6, EventLog.NONE).run(2)).isEqualTo(result);
  }

  private static Simulation traced(List<Integer> lines) {
    return simulation(Scenario.RANDOM, 6, new EventLog(line -> lines.add(line.hashCode()), true));
  }

  private static Simulation simulation(Scenario scenario, @Nullable Integer nodes, EventLog trace) {
    return new Simulation(
        scenario,
        nodes == null ? OptionalInt.empty() : OptionalInt.of(nodes),
        trace,
        Watchdog.USUAL);
  }
}
