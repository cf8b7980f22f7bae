package repmesh.cli.lab;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.check.judge.CheckFindings;

/** How the report of a run is shown. */
@Command
final class ReportOptions {
  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  /** Returns the exit code: 1 for a broken promise. */
  int show(Report report) {
    return show(report.text(), report.json(), report.isOk());
  }

  int show(CheckFindings findings) {
    return show(findings.text(), findings.json(), findings.isOk());
  }

  private int show(String text, Object asJson, boolean isOk) {
    (json ? System.err : System.out).print(text);
    if (json) {
      System.out.println(asJson);
    }
    return isOk ? 0 : 1;
  }
}
