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
import repmesh.cli.print.Show;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.PolicyChange;
import tools.jackson.databind.JsonNode;

/** {@code repmesh policy promote}: turns the early tier on at every node. */
@Command(
    name = "promote",
    description = {
      "Block what a few sites accuse, at every node, for up to two hours. It takes several keys.",
      "Meanwhile liars who hold that many sites can block anything."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh blocks --state watch --min-sites 3",
      "  repmesh policy promote --min-sites 3 --for 1h --with alice.key --with bob.key",
      "  repmesh policy promote --end --with alice.key --with bob.key"
    })
final class PromoteCommand implements Callable<Integer> {
  private static final int LEAST_SITES = 3;

  @Option(
      names = "--min-sites",
      paramLabel = "K",
      description =
          "So many sites must each accuse a prefix with 50%% support among their own seats. 3 at least.")
  private @Nullable Integer sites;

  @Option(
      names = "--for",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Such as 30m. Two hours at most.")
  private @Nullable Duration duration;

  @Option(names = "--end", description = "End the promotion now.")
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

  static String caution(String sites) {
    return ("a promotion gives up promise 3 while it lasts: whoever holds half the sensors of %s,"
            + " or forges packets to them, can block any prefix that is not allowed")
        .formatted(sites);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ends && sites == null && duration == null) {
      signing.end(PolicyChange.PROMOTE, note, node, result);
      return 0;
    }
    if (ends || sites == null || duration == null) {
      throw signing.misuse("Give either --min-sites K and --for DURATION, or --end.");
    }
    if (sites < LEAST_SITES) {
      throw signing.misuse("--min-sites is 3 at least, since no prefix is watched with fewer.");
    }
    if (duration.toMillis() > Interventions.LONGEST_PROMOTION_MILLIS) {
      throw signing.misuse("A promotion lasts two hours at most.");
    }
    signing.needSeveralFor("promote");
    long siteCount = signing.begin(node, null).siteCount();
    if (sites > siteCount) {
      throw signing.misuse("--min-sites is more than the mesh's %d sites.".formatted(siteCount));
    }
    result.warn(caution(sites + " sites"));
    JsonNode preview = node.getJson("/v1/policy/preview?promote=" + sites);
    result.warn(
        "it will drop %s%s now, and whatever else meets the rule meanwhile"
            .formatted(
                preview.required("partial").asBoolean() ? "at least " : "",
                Show.count(preview.required("prefixes").asLong(), "prefix", "prefixes")));
    // The count can take seconds, and the promotion begins after it.
    PolicyDrafting drafting = signing.begin(node, null);
    if (drafting.policy().view().interventions().isPaused()) {
      result.warn("a pause is in force, so those are enforced only when it ends");
    }
    signing.finish(drafting, drafting.promotion(sites, duration, note), node, result);
    return 0;
  }
}
