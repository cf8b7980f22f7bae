package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.lab.bench.CentralBench;
import repmesh.lab.central.Central;
import repmesh.lab.central.CrowdSec;
import repmesh.lab.central.NatsBroker;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Workload;

/** {@code repmesh bench central}: what one would run instead, under the same load and judge. */
@Command(name = "central", description = "The steady traffic on a central service, to compare.")
final class CentralCommand {
  /** What every service takes. */
  @Command
  static final class Run {
    @Mixin private WorkloadOptions traffic;
    @Mixin private ReportOptions report;

    @Option(
        names = "--root",
        paramLabel = "DIR",
        description = "Where its Debian package was unpacked with `dpkg-deb -x`. Default: /.")
    private Path root = Path.of("/");

    Workload workload() {
      return traffic.workload(BenchScenario.STEADY);
    }
  }

  @Command(
      description = "CrowdSec's API server, with the scoring done for it.",
      showDefaultValues = true)
  int crowdsec(
      @Mixin Run run,
      @Option(
              names = "--batch",
              paramLabel = "MS",
              defaultValue = "150",
              description = "How often a reporter sends.")
          long batchMillis,
      @Option(
              names = "--poll",
              paramLabel = "MS",
              defaultValue = "550",
              description = "How often a subscriber asks.")
          long pollMillis,
      @Option(
              names = "--connections",
              paramLabel = "N",
              defaultValue = "12",
              description = "To its database.")
          int connections)
      throws IOException, InterruptedException {
    var bench = new CentralBench(run.workload(), Duration.ofMillis(batchMillis));
    var tuning = new CrowdSec.Tuning(Duration.ofMillis(pollMillis), connections);
    try (Central central = CrowdSec.start(run.root, run.workload().nodes(), tuning)) {
      return run.report.show(bench.run("crowdsec", central, System.err::println));
    }
  }

  @Command(description = "A NATS server and one scorer.", showDefaultValues = true)
  int nats(
      @Mixin Run run,
      @Option(
              names = "--batch",
              paramLabel = "MS",
              defaultValue = "5",
              description = "How often a reporter sends.")
          long batchMillis)
      throws IOException, InterruptedException {
    var bench = new CentralBench(run.workload(), Duration.ofMillis(batchMillis));
    try (Central central = NatsBroker.start(run.root, run.workload().nodes())) {
      return run.report.show(bench.run("nats", central, System.err::println));
    }
  }
}
