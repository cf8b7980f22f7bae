package repmesh.cli.operate;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code repmesh confirm}: how a prefix turned out. */
@Command(
    name = "confirm",
    description = {
      "Log how a prefix turned out. The node must be fresh.",
      "Confirmations move the credibility of those who spoke of it, and a quorum of benign ones"
          + " lifts its block."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh confirm 198.51.100.0/24 --outcome attack",
      "  repmesh confirm --file partners.txt --outcome benign"
    })
public final class ConfirmCommand implements Callable<Integer> {
  @Option(
      names = "--outcome",
      paramLabel = "WORD",
      converter = Words.Outcomes.class,
      completionCandidates = Words.Outcomes.class,
      required = true,
      description = "attack or benign.")
  private String outcome;

  @Mixin private Posting posting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    posting.post(
        "/v1/confirmations",
        JsonNodeFactory.instance.objectNode().put("outcome", outcome),
        outcome.equals("attack"));
    return 0;
  }
}
