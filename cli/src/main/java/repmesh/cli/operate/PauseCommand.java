package repmesh.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.PolicyChange;

/** {@code repmesh policy pause}: stops new blocks at every node. */
@Command(
    name = "pause",
    description =
        "Enforce no new block at any node for a while. One key can, for 30 minutes a day.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh policy pause --for 15m --note 'rule 2024897 misfires' --with on-call.key",
      "  repmesh policy pause --end --with on-call.key"
    })
final class PauseCommand implements Callable<Integer> {
  @Option(
      names = "--for",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Such as 15m. A day at most.")
  private @Nullable Duration duration;

  @Option(names = "--end", description = "End the pause now. What it has paused is then enforced.")
  private boolean ends;

  @Option(
      names = "--note",
      converter = NoteConverter.class,
      paramLabel = "TEXT",
      description = "Why.")
  private String note = "";

  @Mixin private PolicyCommand.Signing signing;
  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ends == (duration != null)) {
      throw signing.misuse("Give either --for DURATION or --end.");
    }
    if (duration == null) {
      signing.end(PolicyChange.PAUSE, note, node, result);
      return 0;
    }
    if (duration.toMillis() > PolicyChange.DAY_MILLIS) {
      throw signing.misuse("A pause lasts a day at most.");
    }
    if (duration.toMillis() > Interventions.ON_CALL_PAUSE_MILLIS) {
      signing.needSeveralFor("pause for more than 30 minutes");
    }
    PolicyDrafting drafting = signing.begin(node, null);
    signing.finish(drafting, drafting.pause(signing.isAlone(), duration, note), node, result);
    return 0;
  }
}
