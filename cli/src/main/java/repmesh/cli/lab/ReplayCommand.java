package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.lab.bench.Replay;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.traffic.TraceFolder;

/** {@code repmesh replay}: a trace on a running cluster. */
@Command(
    name = "replay",
    description = "Play a trace, faults included, and report against its truth.")
public final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TRACE", description = "The trace's folder.")
  private Path trace;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "A cluster made from the trace's sensors.csv.")
  private Path cluster;

  @Mixin private ReportOptions report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return report.show(
        Replay.run(TraceFolder.read(trace), Cluster.open(cluster), System.err::println));
  }
}
