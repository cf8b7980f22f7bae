package repmesh.cli.operate;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import tools.jackson.databind.JsonNode;

/** {@code repmesh policy lift}: ends blocks at every node, without a quorum of clears. */
@Command(
    name = "lift",
    description =
        "End blocks at every node, until a newer quorum blocks again. It takes several keys.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh policy lift 198.51.100.0/24 --with alice.key --with bob.key",
      "  repmesh policy lift --since 20m --note 'rule 2024897' --with alice.key --draft lift.json"
    })
final class LiftCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PREFIX",
      arity = "0..1",
      converter = AllowCommand.Network.class,
      description = "Exactly as `repmesh why` names the block.")
  private @Nullable Prefix prefix;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Every block whose newest quorum is of that time or later. A time, or an age such as 20m.")
  private @Nullable String since;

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
    if ((prefix == null) == (since == null)) {
      throw signing.misuse("Give either a PREFIX or --since TIME.");
    }
    if (prefix != null && !prefix.isReportable()) {
      throw signing.misuse(
          "No block is wider than an IPv4 /16 or an IPv6 /32. To free a network, allow it.");
    }
    signing.needSeveralFor("lift");
    var _ = from(Instant.now());
    PolicyDrafting drafting = signing.begin(node, null);
    Instant now = Instant.ofEpochMilli(drafting.nowMillis());
    Instant from = from(now);
    if (from != null && (from.isAfter(now) || from.isBefore(Instant.EPOCH))) {
      throw signing.misuse(
          "--since must be between 1970 and the mesh's time, which is %s.".formatted(now));
    }
    JsonNode preview =
        node.getJson(
            "/v1/policy/preview?" + (from == null ? "lift=" + prefix : "lift_since=" + from));
    long count = preview.required("prefixes").asLong();
    if (count == 0) {
      result.warn(
          from == null
              ? "this node has no pooled block of exactly %s; `repmesh why` names one that is around it"
                  .formatted(prefix)
              : "this node has no pooled block with a quorum since " + from);
    } else {
      result.note("This ends %s.".formatted(Show.count(count, "pooled block", "pooled blocks")));
    }
    long lastEndMillis =
        Instant.parse(preview.path("until").asString(now.toString())).toEpochMilli();
    String subject = from == null ? String.valueOf(prefix) : Interventions.SINCE + from;
    signing.finish(drafting, drafting.lift(subject, lastEndMillis, note), node, result);
    return 0;
  }

  /** An age counts back from the mesh's time, since this machine's clock may be wrong. */
  private @Nullable Instant from(Instant now) {
    try {
      return since == null ? null : TimeConverter.parse(since, now).truncatedTo(ChronoUnit.MILLIS);
    } catch (TypeConversionException e) {
      throw signing.misuse("Invalid value for option '--since': " + e.getMessage());
    }
  }
}
