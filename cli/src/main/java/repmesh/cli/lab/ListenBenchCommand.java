package repmesh.cli.lab;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.lab.flows.ListenBench;

/** {@code repmesh bench listen}: whether a sensor keeps up with a router. */
@Command(name = "listen", description = "How much of a stream of IPFIX a sensor takes on one core.")
final class ListenBenchCommand implements Callable<Integer> {
  /** More would need more attackers than there are networks set aside for them. */
  private static final long MAX_FLOWS = 100_000_000;

  @Spec private CommandSpec command;

  @Option(names = "--rate", paramLabel = "N", description = "Flows a second. Default: 500000.")
  private int rate = 500_000;

  @Option(names = "--seconds", paramLabel = "S", description = "Default: 30.")
  private int seconds = 30;

  // Shows the cost on a quiet day, which was 0.87 core. Off, since a sensor must be sized for
  // attacks. Use it to tell decoding's cost from detection's: journal/sensor-listen.md.
  @Option(names = "--calm", description = "One flow in 40 is of an attack, and not one in 4.")
  private boolean isCalm;

  @Option(names = "--seed", paramLabel = "X", description = "Default: 1.")
  private long seed = 1;

  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 10_000 || seconds < 1 || (long) rate * seconds > MAX_FLOWS) {
      throw new ParameterException(
          command.commandLine(), "--rate is 10000 or more, and a run has up to 100 million flows.");
    }
    ListenBench.Run run = ListenBench.run(rate, seconds, isCalm ? 10 : 1, seed);
    var table =
        new Table("SENT", "PER S", "TAKEN", "CORES", "PEAK MiB", "ATTACKERS", "MISSING", "FALSE");
    table.row(
        run.sent(),
        run.sentPerS(),
        run.taken(),
        "%.2f".formatted(run.cores()),
        run.rssMib(),
        run.attackers(),
        run.missing(),
        run.falselyAccused());
    result.print(table + "\n" + run.losses().describe(), run);
    return run.isRight() ? 0 : 1;
  }
}
