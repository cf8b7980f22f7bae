package repmesh.cli;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.lab.bench.Bench;
import repmesh.lab.traffic.Scenario;

/** {@code repmesh bench}: the time to block everywhere, with every answer checked. */
@Command(name = "bench", description = "Start a mesh, load it, check every answer, and stop it.")
final class BenchCommand {
  /** What every scenario on one machine takes. */
  @Command
  static final class Run {
    @Mixin private WorkloadOptions traffic;
    @Mixin private ReportOptions report;

    @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For each node's JVM.")
    private @Nullable List<String> jvmFlags;

    int of(Scenario scenario) throws IOException, InterruptedException {
      List<String> flags = jvmFlags != null ? jvmFlags : List.of();
      return report.show(Bench.run(traffic.workload(scenario), flags, System.err::println));
    }
  }

  @Command(description = "Everyday traffic, with attacks and liars.")
  int steady(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(Scenario.STEADY);
  }

  @Command(description = "The same, with a minute of new prefixes that few sensors see.")
  int burst(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(Scenario.BURST);
  }

  @Command(name = "all-cross", description = "A burst in which every prefix reaches the threshold.")
  int allCross(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(Scenario.ALL_CROSS);
  }

  @Command(name = "crash-at-peak", description = "A burst in which a whole site dies and returns.")
  int crashAtPeak(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(Scenario.CRASH_AT_PEAK);
  }
}
