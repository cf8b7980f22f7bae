package repmesh.cli.operate;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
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
          + " although its key came without the folder last-seal. Or let it stop waiting for lost pages.",
      "With --disk-is-current: if its data folder was in fact emptied or put back from a copy, and that folder is lost or"
          + " old too, it may fork"
          + " its log: acknowledged verdicts are then lost, and the seat weighs nothing until it"
          + " gets a new key. Otherwise there is no risk. It lasts until the node's next start.",
      "With --give-up-pages: the mesh may turn fresh without a block that those pages would have"
          + " made. They still count if they come back within a verdict's life."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  repmesh recover --disk-is-current", "  repmesh recover --give-up-pages"})
public final class RecoverCommand implements Callable<Integer> {
  private static final class Word {
    // Lets a node write without waiting for its witnesses. Never implied, since a wrong word forks
    // the log. Give it only when the disk was surely not restored. The gain was not measured:
    // journal/recovery-quorum.md.
    @Option(
        names = "--disk-is-current",
        description =
            "You know that the data folder is as the node left it when it last wrote, or that the key has never been used.")
    boolean diskIsCurrent;

    // Ends a staleness that could last for a life and a hold. Never implied, since the pages may
    // make a block. Give it only when their holders are gone for good: journal/ceiling.md.
    @Option(
        names = "--give-up-pages",
        description =
            "You know that the seats which may hold the pages that this node lacks will not return.")
    @SuppressWarnings("unused")
    boolean givesUpPages;
  }

  @ArgGroup(multiplicity = "1")
  private Word word;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode status = node.getJson("/v1/status");
    String request =
        JsonNodeFactory.instance
            .objectNode()
            .put(
                word.diskIsCurrent ? "disk_is_current" : "give_up_pages",
                status.required("id").asString())
            .toString();
    JsonNode answer = node.client().parse(node.post("/v1/recovery", request));
    boolean wasWaiting = answer.required("was_waiting").asBoolean();
    if (wasWaiting && word.diskIsCurrent) {
      awaitWritable();
    }
    result.print(status.required("name").asString() + outcome(wasWaiting), answer);
    return 0;
  }

  private String outcome(boolean wasWaiting) {
    if (word.diskIsCurrent) {
      return wasWaiting
          ? " goes by its own disk, and takes verdicts again."
          : " was not waiting for answers. Nothing has changed.";
    }
    return wasWaiting
        ? " has given up the pages that it lacks. A block that they would have made may never come."
        : " was not waiting for pages. Nothing has changed.";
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
