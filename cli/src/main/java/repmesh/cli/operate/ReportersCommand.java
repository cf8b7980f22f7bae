package repmesh.cli.operate;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh reporters}: whom a node believes. */
@Command(
    name = "reporters",
    description = "List the reporters, least credible first, or say why one has lost credibility.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh reporters",
      "  repmesh reporters --site frankfurt",
      "  repmesh reporters --outliers",
      "  repmesh reporters sensor-7"
    })
public final class ReportersCommand implements Callable<Integer> {
  /** Fewer digits of an id could as well be a mistyped name. */
  private static final int SHORTEST_ID = 8;

  @Parameters(
      arity = "0..1",
      paramLabel = "REPORTER",
      description = "A name or an id, or the first 8 digits of one.")
  private @Nullable String who;

  @Option(names = "--site", paramLabel = "SITE", description = "Only those at this site.")
  private @Nullable String site;

  @Option(
      names = "--outliers",
      description = "Only the seats that behave unlike the rest, and how.")
  private boolean onlyOutliers;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode answer = node.getJson("/v1/reporters");
    boolean stale = answer.path("stale").asBoolean(false);
    String mark = stale ? "\n" + Show.STALE : "";
    if (who != null) {
      var reporter = (ObjectNode) find(who, answer);
      result.print(details(reporter) + mark, reporter.put("stale", stale));
      return 0;
    }
    List<JsonNode> listed =
        all(answer).stream()
            .filter(each -> site == null || each.required("site").asString().equals(site))
            .sorted(Comparator.comparingDouble(each -> each.required("credibility").asDouble()))
            .toList();
    if (listed.isEmpty()) {
      throw new IOException("no reporter is at '%s'; leave out --site to see them".formatted(site));
    }
    if (onlyOutliers) {
      List<JsonNode> outliers = listed.stream().filter(each -> each.has("outlier")).toList();
      result.print(outlierTable(outliers) + mark, Map.of("reporters", outliers, "stale", stale));
      return 0;
    }
    result.print(table(listed) + mark, Map.of("reporters", listed, "stale", stale));
    return 0;
  }

  /** A seat outranks a guest, whose sponsor may have given it any name. */
  static JsonNode find(String who, RunningNode node) throws IOException, InterruptedException {
    return find(who, node.getJson("/v1/reporters"));
  }

  private static JsonNode find(String who, JsonNode answer) throws IOException {
    List<JsonNode> matches = all(answer).stream().filter(each -> matches(each, who)).toList();
    List<JsonNode> seats = matches.stream().filter(each -> !isGuest(each)).toList();
    List<JsonNode> best = seats.isEmpty() ? matches : seats;
    if (best.size() != 1) {
      throw new IOException(
          best.isEmpty()
              ? "no reporter is called '%s'; `repmesh reporters` lists them".formatted(who)
              : "'%s' could be any of %d reporters; give a whole id".formatted(who, best.size()));
    }
    return best.getFirst();
  }

  private static List<JsonNode> all(JsonNode answer) {
    return answer.required("reporters").valueStream().toList();
  }

  private static boolean matches(JsonNode reporter, String who) {
    String id = reporter.required("id").asString();
    return reporter.required("name").asString().equals(who)
        || (who.length() >= SHORTEST_ID && id.regionMatches(true, 0, who, 0, who.length()));
  }

  private static Table table(List<JsonNode> reporters) {
    var table = new Table("NAME", "SITE", "ID", "CREDIBILITY", "SHARE", "STANDING", "WHY");
    for (JsonNode reporter : reporters) {
      table.row(
          reporter.required("name").asString(),
          reporter.required("site").asString(),
          reporter.required("id").asString().substring(0, SHORTEST_ID),
          Show.decimal(reporter.required("credibility")),
          Show.percent(reporter.required("share")),
          standing(reporter),
          reason(reporter, "").split("(?<=\\.) ", 2)[0]);
    }
    return table;
  }

  private static String outlierTable(List<JsonNode> outliers) {
    var table = new Table("NAME", "SITE", "CREDIBILITY", "WHY");
    for (JsonNode reporter : outliers) {
      table.row(
          reporter.required("name").asString(),
          reporter.required("site").asString(),
          Show.decimal(reporter.required("credibility")),
          reporter.required("outlier").asString());
    }
    return outliers.isEmpty() ? "No seat behaves unlike the rest." : table.toString();
  }

  private static Table details(JsonNode reporter) {
    return new Table()
        .row("name", reporter.required("name").asString())
        .row("site", reporter.required("site").asString())
        .row("id", reporter.required("id").asString())
        .row("standing", standing(reporter))
        .row("credibility", Show.decimal(reporter.required("credibility")))
        .row("share", Show.percent(reporter.required("share")) + " of all weight")
        .row(
            "last 10 min",
            "of its verdicts, a quorum bore out %,d and contradicted %,d"
                .formatted(
                    reporter.required("right_recently").asLong(),
                    reporter.required("wrong_recently").asLong()))
        .row("log", Show.count(reporter.required("last_seq").asLong(), "entry", "entries"))
        .row("why", reason(reporter, "It is in full credit."));
  }

  private static String reason(JsonNode reporter, String otherwise) {
    String credit =
        reporter.hasNonNull("reason") ? reporter.required("reason").asString() : otherwise;
    return (credit + " " + reporter.path("outlier").asString("")).strip();
  }

  private static String standing(JsonNode reporter) {
    if (reporter.required("forked").asBoolean()) {
      return "forked";
    }
    if (isGuest(reporter)) {
      return "guest";
    }
    if (reporter.required("probation").asBoolean()) {
      return "probation";
    }
    if (reporter.required("discredited").asBoolean()) {
      return "discredited";
    }
    return reporter.has("outlier") ? "outlier" : "seat";
  }

  private static boolean isGuest(JsonNode reporter) {
    return reporter.required("guest").asBoolean();
  }
}
