package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.lab.flows.FlowScript;

/** {@code repmesh flows}: something for {@code sense} to read, and the truth about it. */
@Command(
    name = "flows",
    description = "Write generated flow summaries for each sensor, and their truth.")
public final class FlowsCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "DIR", description = "A folder that holds no flows yet.")
  private Path folder;

  @Option(names = "--sensors", paramLabel = "N", description = "Default: 40.")
  private int sensors = 40;

  @Option(names = "--seed", paramLabel = "X", description = "Default: 1.")
  private long seed = 1;

  @Mixin private Result result;

  @Override
  public Integer call() throws IOException {
    if (sensors < 1 || sensors > 3_000) {
      throw new ParameterException(command.commandLine(), "--sensors is 1 to 3000.");
    }
    if (Files.exists(folder.resolve("flows")) || Files.exists(folder.resolve("truth.csv"))) {
      throw new IOException(folder + " already holds flows or a trace; name another folder");
    }
    long flows =
        new FlowScript(sensors, sensors, seed, 11).write(folder, System.currentTimeMillis());
    result.print(
        "Wrote %d flows. Try: repmesh sense --format flows %s --dry-run"
            .formatted(flows, folder.resolve("flows/0.csv")),
        Map.of("sensors", sensors, "flows", flows));
    return 0;
  }
}
