package repmesh.cli.lab;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.lab.bench.RigPlan;
import repmesh.lab.bench.Throttle;
import repmesh.lab.rig.Collusion;
import repmesh.lab.traffic.BenchScenario;

/** The options that only {@code bench rig} has. */
@Command
final class RigOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--traffic",
      paramLabel = "SCENARIO",
      converter = WorkloadOptions.ScenarioConverter.class,
      description =
          "steady, burst, all-cross, hot-prefix, or crash-at-peak, in which a simulated site dies.")
  private BenchScenario scenario = BenchScenario.BURST;

  // This and --keep-warm show the worst that liars can make a node hold. Off, since they are not
  // the
  // benchmark's traffic. Use them after changing how evidence is kept. journal/room-for-floods.md.
  @Option(names = "--flood", paramLabel = "R", description = "One-off prefixes a second per liar.")
  private int flood;

  @Option(names = "--keep-warm", description = "Liars repeat what an honest sensor accuses.")
  private boolean keepWarm;

  // This and --withhold show how gossip copes with bad relays. Off, since they are not the
  // benchmark's traffic. Use them after changing gossip. No gain is on record: journal/gossip.md.
  @Option(names = "--relay-delay", paramLabel = "MS", description = "Liars relay this much late.")
  private long relayDelayMillis;

  @Option(names = "--withhold", description = "Liars relay nothing.")
  private boolean withhold;

  // Shows what bad relays cost an acknowledgement. Off, since it is not the benchmark's traffic.
  // Use it after changing the route. journal/receipts-through-the-relay.md.
  @Option(
      names = "--drop-receipts",
      paramLabel = "PERCENT",
      description = "So many of the node's relays pass on no receipt.")
  private int droppingPercent;

  @Option(
      names = "--wipe-at",
      paramLabel = "S",
      description = "Kill and wipe the node this far into the timed seconds.")
  private @Nullable Integer wipeAtSeconds;

  @Option(
      names = "--restart-at",
      paramLabel = "S",
      description = "The same, but the node keeps its disk.")
  private @Nullable Integer restartAtSeconds;

  @Option(
      names = "--throttle-at",
      paramLabel = "S",
      description = "From this far into the timed seconds, hold the node to a share of a core.")
  private @Nullable Integer throttleAtSeconds;

  @Option(names = "--throttle-for", paramLabel = "S", description = "For so long. Default: 60.")
  private int throttleSeconds = 60;

  @Option(names = "--throttle-to", paramLabel = "CORES", description = "That share. Default: 0.05.")
  private double throttleCores = 0.05;

  @Option(names = "--pin", paramLabel = "CORE", description = "Hold the node to this one core.")
  private @Nullable Integer core;

  @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For the node's JVM.")
  private List<String> jvmFlags = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "For the node's config. The simulated seats keep its page_gap_ms too.")
  private Map<String, String> settings = new LinkedHashMap<>();

  // Shows what an open console costs: 0.61 and 0.57 core with it, 0.60 and 0.58 without. Off, since
  // the benchmark has no console. Use it after changing one. journal/console.md.
  @Option(names = "--console", description = "Keep a console's requests going to the node.")
  private boolean console;

  RigPlan plan(WorkloadOptions traffic) {
    try {
      return new RigPlan(
          traffic.workloadOfSeats(scenario),
          new Collusion(
              flood,
              keepWarm,
              withhold ? Collusion.WITHHOLD_MILLIS : relayDelayMillis,
              droppingPercent),
          wipeAtSeconds,
          restartAtSeconds,
          throttleAtSeconds == null
              ? null
              : new Throttle(throttleAtSeconds, throttleSeconds, throttleCores),
          core,
          jvmFlags,
          settings,
          console);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }
}
