package repmesh.cli.operate;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.node.config.ConfigException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code repmesh recover}: an operator's word in place of the answers that a node lacks. */
@Command(
    name = "recover",
    description = {
      "Let a node write again although too few seats have answered it since its start, or"
          + " although its key came without the folder last-seal.",
      "If its data folder was in fact emptied or put back from a copy, and that folder is lost or"
          + " old too, it may fork"
          + " its log: acknowledged verdicts are then lost, and the seat weighs nothing until it"
          + " gets a new key. Otherwise there is no risk. It lasts until the node's next start."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  repmesh recover --disk-is-current"})
public final class RecoverCommand implements Callable<Integer> {
  // Lets a node write without waiting for its witnesses. Never implied, since a wrong word forks
  // the log. Give it only when the disk was surely not restored. The gain was not measured:
  // journal/recovery-quorum.md.
  @Option(
      names = "--disk-is-current",
      required = true,
      description =
          "You know that the data folder is as the node left it when it last wrote, or that the key has never been used.")
  @SuppressWarnings("unused")
  private boolean diskIsCurrent;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode status = node.getJson("/v1/status");
    String request =
        JsonNodeFactory.instance
            .objectNode()
            .put("disk_is_current", status.required("id").asString())
            .toString();
    JsonNode answer = node.client().parse(node.post("/v1/recovery", request));
    if (answer.required("was_waiting").asBoolean()) {
      awaitWritable();
    }
    result.print(
        status.required("name").asString()
            + (answer.required("was_waiting").asBoolean()
                ? " goes by its own disk, and takes verdicts again."
                : " was not waiting for answers. Nothing has changed."),
        answer);
    return 0;
  }

  /** It has to save the end of its log, and to have its last page stored again. */
  private void awaitWritable() throws IOException, InterruptedException {
    for (int tries = 0; !node.getJson("/v1/status").required("writable").asBoolean(); tries++) {
      if (tries == 40) {
        throw new ConfigException(
            "the node has taken your word, but takes no verdicts yet, and `repmesh status` says why. If it had lost last-seal and now waits for seats that stay down, run this once more");
      }
      Thread.sleep(250);
    }
  }
}
