package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.lab.sim.world.EventLog;

/** The everyday slice. docs/testing.md has the command for the whole. */
class SimulationTest {
  @ParameterizedTest
  @CsvSource({"3, 1..15", "5, 16..25", "6, 26..50", "11, 51..58", "24, 59..60"})
  void noSeedBreaksAnInvariant(int nodes, String seeds) {
    List<SeedResult> results = run(Scenario.RANDOM, nodes, seeds);

    assertThat(failures(results)).isEmpty();
    assertThat(results).allMatch(result -> result.faults() >= 10 && result.acknowledged() > 0);
  }

  @ParameterizedTest
  @EnumSource(from = "FIFTH_DEAD", to = "LIARS_RETIRED")
  void theMeshRecoversInTime(Scenario scenario) {
    int nodes = scenario == Scenario.LATE_WIPE ? 6 : 20;
    assertThat(failures(run(scenario, nodes, "1"))).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    var first = new ArrayList<Integer>();
    var second = new ArrayList<Integer>();
    var untraced = new Simulation(Scenario.RANDOM, OptionalInt.of(6), EventLog.NONE);

    var runs = List.of(start(traced(first), 7), start(traced(second), 7), start(untraced, 7));
    var other = start(untraced, 8);
    SeedResult result = runs.getFirst().join();

    assertThat(runs).map(CompletableFuture::join).containsOnly(result);
    assertThat(first).isNotEmpty();
    assertThat(second.equals(first)).as("the two traces are the same").isTrue();
    assertThat(other.join().digest()).isNotEqualTo(result.digest());
  }

  private static CompletableFuture<SeedResult> start(Simulation simulation, long seed) {
    return CompletableFuture.supplyAsync(() -> simulation.run(seed));
  }

  /** Keeps a hash of each line, since the lines of a long seed take gigabytes. */
  private static Simulation traced(List<Integer> lines) {
    var trace = new EventLog(line -> lines.add(line.hashCode()), true);
    return new Simulation(Scenario.RANDOM, OptionalInt.of(6), trace);
  }

  private static List<SeedResult> run(Scenario scenario, int nodes, String seeds) {
    return new Simulation(scenario, OptionalInt.of(nodes), EventLog.NONE)
        .runAll(Seeds.parse(seeds), _ -> {});
  }

  private static List<String> failures(List<SeedResult> results) {
    return Summary.of(results).failures().stream().map(SeedResult::describe).toList();
  }
}
