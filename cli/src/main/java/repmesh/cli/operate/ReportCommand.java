package repmesh.cli.operate;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code repmesh report}: a verdict by hand. */
@Command(
    name = "report",
    description = "Log a verdict as this node: that a prefix attacks, or that it is clear.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh report 198.51.100.0/24 --category scan --confidence 0.8",
      "  repmesh report 198.51.100.0/24 --stance clear --confidence 1",
      "  repmesh report --file attackers.txt --category ddos"
    })
public final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--stance",
      paramLabel = "WORD",
      converter = Words.Stances.class,
      completionCandidates = Words.Stances.class,
      defaultValue = "attack",
      description = "attack or clear. Default: ${DEFAULT-VALUE}.")
  private String stance;

  @Option(
      names = "--category",
      paramLabel = "WORD",
      converter = Words.Categories.class,
      completionCandidates = Words.Categories.class,
      defaultValue = "other",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private String category;

  @Option(
      names = "--confidence",
      defaultValue = "0.8",
      paramLabel = "0..1",
      description =
          "From 0.95 up, this node blocks an attacker at once. Default: ${DEFAULT-VALUE}.")
  private double confidence;

  @Mixin private Posting posting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(confidence >= 0 && confidence <= 1)) {
      throw new ParameterException(command.commandLine(), "--confidence is 0 to 1, such as 0.8.");
    }
    posting.post(
        "/v1/verdicts",
        JsonNodeFactory.instance
            .objectNode()
            .put("stance", stance)
            .put("category", category)
            .put("confidence", confidence),
        stance.equals("attack"));
    return 0;
  }
}
