package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.lab.flows.FewSites;
import repmesh.lab.flows.FewSitesPlot;
import repmesh.lab.flows.FewSitesReport;

/** {@code repmesh bench few-sites}: what the second look is worth. */
@Command(
    name = "few-sites",
    description = "Attacks that few sites see, with and without the second look.")
final class FewSitesCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = {"--sites", "--nodes"},
      paramLabel = "N",
      description = "Each has one node. Default: 40.")
  private int sites = 40;

  @Option(names = "--seed", paramLabel = "X", description = "Default: 1.")
  private long seed = 1;

  @Option(names = "--plot", paramLabel = "PNG", description = "Where to draw the result.")
  private @Nullable Path plot;

  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sites < 30) {
      throw new ParameterException(
          command.commandLine(),
          "--sites is 30 or more, or the liars are too few to cause a watch.");
    }
    FewSitesReport report = FewSites.run(sites, seed, System.err::println);
    result.print(
        report.text().stripTrailing(), Map.of("study", report, "failures", report.failures()));
    if (plot != null) {
      FewSitesPlot.draw(report, plot);
    }
    return report.failures().isEmpty() ? 0 : 1;
  }
}
