package repmesh.cli.lab;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Workload;

/** The options that choose generated traffic. */
@Command(showDefaultValues = true)
final class WorkloadOptions {
  /** Reads a scenario as the command line spells it. */
  static final class ScenarioConverter implements ITypeConverter<BenchScenario> {
    @Override
    public BenchScenario convert(String word) {
      for (BenchScenario scenario : BenchScenario.values()) {
        if (scenario.word().equals(word)) {
          return scenario;
        }
      }
      throw new TypeConversionException(
          "expected steady, burst, all-cross, crash-at-peak, hot-prefix, outages or outages-and-restart");
    }
  }

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "Seats in the mesh.")
  private int nodes = 16;

  @Option(names = "--seconds", paramLabel = "S", description = "How long is timed.")
  private int seconds = 60;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "Seconds of load before that. Default: N, from 20 to 100.")
  private @Nullable Integer warmupSeconds;

  @Option(names = "--seed", paramLabel = "X", description = "The same seed, the same traffic.")
  private long seed = 1;

  @Option(names = "--rate", paramLabel = "R", description = "Verdicts a second per node.")
  private double rate = Workload.DEFAULT_RATE;

  @Option(names = "--zipf", paramLabel = "E", description = "The skew of everyday prefixes.")
  private double zipf = Workload.DEFAULT_ZIPF;

  @Option(names = "--liars", paramLabel = "SHARE", description = "The share of seats that collude.")
  private double liarShare = Workload.DEFAULT_LIAR_SHARE;

  @Option(
      names = "--sybils",
      paramLabel = "K",
      description = "Fresh identities. Default: one for five liars.")
  private @Nullable Integer sybils;

  @Option(
      names = "--prefixes",
      paramLabel = "P",
      description = "New prefixes in the burst. Default: to suit the mesh.")
  private @Nullable Integer burstPrefixes;

  Workload workload(BenchScenario scenario) {
    return workload(scenario, Workload.defaultSybils(nodes, liarShare));
  }

  /** With no sybils unless they are asked for. */
  Workload workloadOfSeats(BenchScenario scenario) {
    return workload(scenario, 0);
  }

  private Workload workload(BenchScenario scenario, int defaultSybils) {
    try {
      return new Workload(
          scenario,
          nodes,
          warmupSeconds != null ? warmupSeconds : Workload.defaultWarmupSeconds(nodes),
          seconds,
          seed,
          rate,
          zipf,
          liarShare,
          sybils != null ? sybils : defaultSybils,
          burstPrefixes != null ? burstPrefixes : 0);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }
}
