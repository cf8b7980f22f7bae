package repmesh.cli.lab;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.lab.bench.judge.Report;

/** How the report of a run is shown. */
@Command
final class ReportOptions {
  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  /** Returns the exit code: 1 for a broken promise. */
  int show(Report report) {
    (json ? System.err : System.out).print(report.text());
    if (json) {
      System.out.println(report.json());
    }
    return report.isOk() ? 0 : 1;
  }
}
