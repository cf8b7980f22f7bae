package repmesh.cli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.lab.flows.SenseBench;
import repmesh.sensor.read.Format;

/** {@code repmesh bench sense}: the sensor's speed and memory. */
@Command(name = "sense", description = "How fast a sensor reads each format on one core.")
final class SenseBenchCommand implements Callable<Integer> {
  @Option(names = "--format", split = ",", paramLabel = "FORMAT", description = "Default: all.")
  private List<Format> formats = List.of(Format.values());

  @Option(
      names = "--flows",
      paramLabel = "N",
      description = "Default: 4000000. As EVE they take 2 GB of disk.")
  private int flows = 4_000_000;

  @Option(names = "--seed", paramLabel = "X", description = "Default: 1.")
  private long seed = 1;

  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var table =
        new Table("FORMAT", "FLOWS/S", "PER CPU S", "PEAK MiB", "ATTACKERS", "MISSING", "FALSE");
    var runs = new ArrayList<SenseBench.Run>();
    for (Format format : formats) {
      SenseBench.Run run = SenseBench.run(format, flows, seed);
      table.row(
          format,
          run.flowsPerS(),
          run.flowsPerCpuS(),
          run.rssMib(),
          run.attackers(),
          run.missing(),
          run.falselyAccused());
      runs.add(run);
    }
    result.print(table.toString(), Map.of("runs", runs));
    return runs.stream().allMatch(SenseBench.Run::isRight) ? 0 : 1;
  }
}
