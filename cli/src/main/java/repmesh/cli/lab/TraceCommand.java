package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.TraceWriter;

/** {@code repmesh trace}: a benchmark's traffic as files. */
@Command(name = "trace", description = "Write generated traffic to a folder, for replay.")
public final class TraceCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "SCENARIO",
      converter = WorkloadOptions.ScenarioConverter.class,
      description = "steady, burst, all-cross, crash-at-peak or hot-prefix.")
  private BenchScenario scenario;

  @Parameters(index = "1", paramLabel = "DIR", description = "A folder that holds no trace yet.")
  private Path folder;

  @Mixin private WorkloadOptions traffic;

  // Saves writing the traffic. Off, since a replay needs it. Use it to lay out a cluster. Not
  // measured; no journal entry.
  @Option(names = "--sensors-only", description = "Write only sensors.csv, to lay out a cluster.")
  private boolean sensorsOnly;

  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    var trace = new Generator(traffic.workload(scenario));
    if (Files.exists(folder.resolve("events"))) {
      throw new IOException(folder + " already holds a trace; name another folder");
    }
    long events = 0;
    if (sensorsOnly) {
      TraceWriter.writeSensors(trace, folder);
    } else {
      events = TraceWriter.write(trace, folder);
    }
    System.out.printf(
        json ? "{\"sensors\":%d,\"events\":%d}%n" : "Wrote %d sensors and %d events.%n",
        trace.sensors().size(),
        events);
    return 0;
  }
}
