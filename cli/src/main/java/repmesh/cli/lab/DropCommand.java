package repmesh.cli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.lab.cluster.Namespace;
import repmesh.lab.drop.DropBench;

/** {@code repmesh bench drop}: from a block to a dropped packet. */
@Command(
    name = "drop",
    description =
        "Time the way from a block to a packet dropped by nftables, in a private network.",
    showDefaultValues = true)
final class DropCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private Result result;

  @Option(names = "--loaded", paramLabel = "N", description = "Prefixes to block beforehand.")
  private int loaded = 400_000;

  @Option(names = "--timed", paramLabel = "N", description = "Blocks to time, one after another.")
  private int timed = 1_000;

  @Option(names = "--churn", paramLabel = "N", description = "Other blocks a second meanwhile.")
  private int churn = 700;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "For the enforcing node.")
  private List<String> settings = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (loaded < 0 || churn < 0 || timed < 1 || loaded >= DropBench.MOST_PREFIXES) {
      throw new ParameterException(
          command.commandLine(), "Load 0 to 1,000,000, time 1 or more, and churn 0 or more.");
    }
    if (!Namespace.isInside()) {
      return runInNamespace();
    }
    Map<String, Object> figures =
        DropBench.run(new DropBench.Plan(loaded, timed, churn, settings), System.err::println);
    var table = new Table();
    figures.forEach(table::row);
    result.print(table.toString(), figures);
    return 0;
  }

  private int runInNamespace() throws IOException, InterruptedException {
    if (!Namespace.isAvailable()) {
      throw new IOException("this needs nft and ip, and leave to run `unshare -rn`");
    }
    List<String> arguments = command.root().commandLine().getParseResult().originalArgs();
    Class<?> main = command.root().userObject().getClass();
    Process inside = Namespace.java(List.of(), main, arguments).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(inside::destroy));
    return inside.waitFor();
  }
}
