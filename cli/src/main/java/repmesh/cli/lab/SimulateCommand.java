package repmesh.cli.lab;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.lab.sim.Scenario;
import repmesh.lab.sim.SeedResult;
import repmesh.lab.sim.Seeds;
import repmesh.lab.sim.Simulation;
import repmesh.lab.sim.Summary;
import repmesh.lab.sim.Watchdog;
import repmesh.lab.sim.world.EventLog;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "simulate",
    description = "Runs the real core under seeded faults and hostile peers, and checks it.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int MOST_NODES = 500;

  enum Detail {
    EVENTS,
    MESSAGES
  }

  @Spec CommandSpec spec;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Seats in each mesh (default: 3 to 100, drawn from the seed).")
  @Nullable Integer nodes;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      defaultValue = "1..100",
      description = "One seed, or a range with both ends (default: ${DEFAULT-VALUE}).")
  String range;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      defaultValue = "random",
      description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Scenario scenario;

  @Option(
      names = "--trace",
      paramLabel = "events|messages",
      arity = "0..1",
      fallbackValue = "events",
      description = "Tell the story of one seed.")
  @Nullable Detail detail;

  @Option(
      names = "--cpu-seconds",
      paramLabel = "S",
      defaultValue = "" + Watchdog.USUAL_SECONDS,
      description = "Fail a seed that has not ended by then (default: ${DEFAULT-VALUE}).")
  int cpuSeconds;

  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "End with the summary as one JSON object.")
  boolean json;

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    Seeds seeds = seeds();
    var simulation =
        new Simulation(
            scenario,
            nodes == null ? OptionalInt.empty() : OptionalInt.of(nodes),
            detail == null ? EventLog.NONE : new EventLog(out::println, detail == Detail.MESSAGES),
            new Watchdog(Duration.ofSeconds(cpuSeconds)));
    List<SeedResult> results;
    if (seeds.count() == 1) {
      results = List.of(simulation.run(seeds.first()));
      out.println(results.getFirst().describe());
    } else {
      try (var progress = new ProgressBar("seeds", seeds.count())) {
        results =
            simulation.runAll(
                seeds,
                result -> {
                  progress.step();
                  if (result.failure() != null) {
                    out.println(result.describe());
                  }
                });
      }
    }
    Summary summary = Summary.of(results);

    out.println(summary.describe());
    if (!summary.failures().isEmpty() && detail == null) {
      out.printf(
          "To replay one: repmesh simulate --scenario %s%s --seeds %d --trace%n",
          scenario, nodes == null ? "" : " --nodes " + nodes, summary.failures().getFirst().seed());
    }
    if (json) {
      out.println(
          JsonMapper.builder()
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .build()
              .writeValueAsString(summary));
    }
    return summary.failures().isEmpty() ? 0 : 1;
  }

  private Seeds seeds() {
    if (nodes != null && (nodes < 3 || nodes > MOST_NODES)) {
      throw new ParameterException(spec.commandLine(), "--nodes must be from 3 to " + MOST_NODES);
    }
    if (cpuSeconds < 1) {
      throw new ParameterException(spec.commandLine(), "--cpu-seconds must be at least 1");
    }
    Seeds seeds;
    try {
      seeds = Seeds.parse(range);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--seeds: " + e.getMessage(), e);
    }
    if (detail != null && seeds.count() > 1) {
      throw new ParameterException(spec.commandLine(), "--trace needs one seed, as in --seeds 7");
    }
    return seeds;
  }
}
