package repmesh.cli.operate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import tools.jackson.databind.JsonNode;

/** A node's answer to "why?", for a person. */
final class WhyReport {
  /** A quorum of a large mesh is hundreds of lines, so past this they are summed up by site. */
  private static final int MOST_LINES = 40;

  private final JsonNode why;
  private final List<JsonNode> verdicts;

  WhyReport(JsonNode why) {
    this.why = why;
    this.verdicts = why.required("verdicts").valueStream().toList();
  }

  String text(boolean everyVerdict) {
    var parts = new StringJoiner(System.lineSeparator().repeat(2));
    if (why.required("stale").asBoolean() && !isOfThePast()) {
      parts.add(Show.STALE);
    }
    if (why.has("summary")) {
      parts.add(why.required("summary").asString());
    }
    parts.add(facts().toString());
    if (verdicts.size() > MOST_LINES && !everyVerdict) {
      parts
          .add(bySite().toString())
          .add("--all lists the %,d verdicts.".formatted(verdicts.size()));
    } else if (!verdicts.isEmpty()) {
      parts.add(byReporter().toString());
    }
    long unreachable = why.at("/search/unreachable").asLong();
    if (unreachable > 0) {
      parts.add(
          "No witness within reach could search %s. Try again, or at another node."
              .formatted(Show.count(unreachable, "log", "logs")));
    }
    return parts.toString();
  }

  private boolean isOfThePast() {
    return why.has("recorded");
  }

  private Table facts() {
    String when = isOfThePast() ? "then" : "now";
    String prefix = why.required("prefix").asString();
    String asked = why.required("asked").asString();
    Instant now = Instant.parse(why.required("at").asString());
    String began =
        why.required("state").asString().equals("paused") ? "quorum since" : "blocked since";
    var table =
        new Table()
            .row("prefix", prefix.equals(asked) ? prefix : prefix + ", which holds " + asked)
            .row("state", why.required("state").asString());
    if (why.path("roster_known").asBoolean(true)) {
      table
          .row("support " + when, support())
          .row("clear " + when, Show.percent(why.required("clear")));
    } else {
      table.row("support " + when, "unknown: no record of the roster of that time");
    }
    if (isOfThePast()) {
      table.row("as of", Show.time(why.required("at")));
      if (why.hasNonNull("until")) {
        table.row(began, Show.time(why.required("since")));
        table.row("held at least until", Show.time(why.required("until")) + ", unless lifted");
      }
    } else if (why.hasNonNull("until")) {
      JsonNode since = why.required("since");
      JsonNode until = why.required("until");
      table.row(began, "%s, %s".formatted(Show.time(since), Show.fromNow(since, now)));
      table.row(
          "expires",
          "%s, %s, unless it is accused again"
              .formatted(Show.time(until), Show.fromNow(until, now)));
    }
    if (why.has("certified")) {
      table.row("certified", why.required("certified").asBoolean() ? "yes" : "not yet");
    }
    if (why.has("blocks_inside")) {
      table.row(
          "holds",
          "%s; see repmesh blocks --within %s"
              .formatted(
                  Show.count(why.required("blocks_inside").asLong(), "block", "blocks"), asked));
    }
    for (JsonNode other : why.required("others")) {
      table.row(
          "also", other.required("prefix").asString() + ": " + other.required("state").asString());
    }
    return table;
  }

  private String support() {
    return "%s%s from %s; %s blocks"
        .formatted(
            why.required("partial").asBoolean() ? "at least " : "",
            Show.percent(why.required("support")),
            Show.count(why.required("sites").asLong(), "site", "sites"),
            Show.percent(why.required("threshold")));
  }

  /** A share of today's seats would misstate a verdict of an unknown roster. */
  private String share(double weight) {
    return why.at("/evidence/roster_known").asBoolean(true) ? Show.percent(weight) : "-";
  }

  private Table byReporter() {
    var table =
        new Table(
            "REPORTER",
            "SITE",
            "SAID",
            "CATEGORY",
            "CONFIDENCE",
            "CREDIBILITY",
            "WEIGHT",
            "AT",
            "");
    for (JsonNode verdict : verdicts) {
      table.row(
          verdict.required("name").asString(),
          verdict.required("site").asString(),
          verdict.required("stance").asString(),
          category(verdict),
          Show.decimal(verdict.required("confidence")),
          Show.decimal(verdict.required("credibility")),
          share(verdict.required("weight").asDouble()),
          Show.time(verdict.required("at")),
          remark(verdict));
    }
    return table;
  }

  private static String remark(JsonNode verdict) {
    if (!verdict.required("signed").asBoolean()) {
      return "(page not found)";
    }
    return verdict.path("retired").asBoolean(false) ? "(key retired)" : "";
  }

  private Table bySite() {
    var table = new Table("SITE", "SAID", "REPORTERS", "WEIGHT", "CATEGORIES");
    Function<JsonNode, List<String>> group =
        verdict -> List.of(verdict.path("site").asString(), verdict.path("stance").asString());
    verdicts.stream().collect(groupingBy(group)).entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(each -> -weight(each))))
        .forEach(site ->
            table.row(
                site.getKey().getFirst(),
                site.getKey().getLast(),
                site.getValue().size(),
                share(weight(site.getValue())),
                categories(site.getValue())));
    return table;
  }

  private static double weight(List<JsonNode> some) {
    return some.stream().mapToDouble(verdict -> verdict.required("weight").asDouble()).sum();
  }

  private static String categories(List<JsonNode> some) {
    return some.stream()
        .collect(groupingBy(WhyReport::category, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(each -> each.getKey() + " " + each.getValue())
        .collect(joining(", "));
  }

  private static String category(JsonNode verdict) {
    return verdict.hasNonNull("category") ? verdict.required("category").asString() : "-";
  }
}
