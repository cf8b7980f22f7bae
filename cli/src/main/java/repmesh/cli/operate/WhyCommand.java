package repmesh.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Progress;
import repmesh.cli.print.Result;
import repmesh.core.log.entry.Prefix;
import repmesh.node.proof.ProofFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh why}: the evidence behind a node's decision. */
@Command(
    name = "why",
    description = "Say why a prefix or an address is blocked, or why not, and on whose word.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh why 198.51.100.7",
      "  repmesh why 198.51.100.7 --at 2027-01-05T14:30:00+01:00",
      "  repmesh why 198.51.100.0/24 --proof block.json",
      "  repmesh why 2001:db8::/48 --json | jq -r '.verdicts[].name'"
    })
public final class WhyCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(
      index = "0",
      paramLabel = "PREFIX|ADDRESS",
      converter = PrefixConverter.class,
      description = "If a prefix around it matters more, that one is explained.")
  private Prefix asked;

  // Explains a prefix that lies inside a blocked one. Off, since the wider block is mostly the
  // answer. Use it for the prefix's own accusers. The gain was not measured: journal/why.md.
  @Option(names = "--exact", description = "Explain this very prefix, and no wider one.")
  private boolean exact;

  @Option(
      names = "--proof",
      arity = "0..1",
      paramLabel = "FILE",
      fallbackValue = "proof.json",
      description = "Write the signed evidence, for `repmesh verify`. Default: proof.json.")
  private @Nullable Path proof;

  // Names every accuser. Off, since there can be 3,000. Use it for an audit. The gain was not
  // measured: journal/why.md.
  @Option(names = "--all", description = "List every verdict, however many there are.")
  private boolean all;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "As of that time, or so long ago, up to 90 days. Exit 1 if this node does not know.")
  private @Nullable Instant at;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter err = command.commandLine().getErr();
    String path =
        "/v1/why/%s?exact=%s&proof=%s".formatted(asked, exact, proof != null)
            + (at == null ? "" : "&at=" + at);
    String text;
    JsonNode why;
    try (var progress = new Progress("searching logs", err)) {
      // The node waits before it answers, and goes on from there when it is asked again.
      do {
        text = node.get(path);
        why = node.client().parse(text);
        progress.at(why.at("/search/searched").asLong(), why.at("/search/logs").asLong());
      } while (!why.requiredAt("/search/done").asBoolean());
    }
    if (proof != null) {
      ProofFile.write(proof, text);
      err.printf("Wrote %s. To check it: repmesh verify %s --roster ROSTER%n", proof, proof);
      why.path("verdicts").forEach(verdict -> ((ObjectNode) verdict).remove("page"));
      ((ObjectNode) why).remove("signature");
    }
    if (at == null) {
      addBlocksInside((ObjectNode) why);
    }
    result.print(new WhyReport(why).text(all), why);
    return why.required("state").asString().equals("unknown") ? 1 : 0;
  }

  /** Each prefix is decided by itself, so one that is not blocked may hold some that are. */
  private void addBlocksInside(ObjectNode why) throws IOException, InterruptedException {
    boolean isAddress = asked.length() == (asked.v6() ? 128 : 32);
    if (!isAddress
        && Set.of("none", "watch", "limit", "paused").contains(why.required("state").asString())) {
      JsonNode inside = node.getJson("/v1/blocks/newest?local=true&limit=1&within=" + asked);
      long blocks =
          inside.path("distinct_total").asLong(0)
              - inside.path("limited_total").asLong(0)
              - inside.path("paused_total").asLong(0);
      if (blocks > 0) {
        why.put("blocks_inside", blocks);
      }
    }
  }
}
