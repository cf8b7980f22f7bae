package repmesh.cli.operate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import tools.jackson.databind.JsonNode;

/** The fleet's health, for a person. */
final class FleetReport {
  /** Past this, nodes are summed up by site, and only those that need attention are named. */
  private static final int MOST_LINES = 40;

  private final boolean stale;
  private final List<JsonNode> nodes;

  FleetReport(JsonNode fleet) {
    stale = fleet.required("stale").asBoolean();
    nodes =
        fleet
            .required("nodes")
            .valueStream()
            .sorted(Comparator.comparing(node -> word(node, "/site")))
            .toList();
  }

  String text(boolean everyNode) {
    var parts = new StringJoiner(System.lineSeparator().repeat(2));
    if (stale) {
      parts.add("This node is NOT FRESH, so nodes that seem silent may be well. Ask another too.");
    }
    List<JsonNode> unwell = nodes.stream().filter(FleetReport::needsAttention).toList();
    parts.add(
        new Table()
            .row("nodes", tally(nodes, "/state"))
            .row("versions", versions(nodes))
            .row("sensors", tally(nodes, "/sensor/state"))
            .row("need attention", "%,d".formatted(unwell.size()))
            .toString());
    if (everyNode || nodes.size() <= MOST_LINES) {
      return parts.add(byNode(nodes)).toString();
    }
    parts.add(bySite());
    if (!unwell.isEmpty()) {
      parts.add(byNode(unwell.subList(0, Math.min(MOST_LINES, unwell.size()))));
    }
    return parts.add("--all lists the %,d nodes.".formatted(nodes.size())).toString();
  }

  private static boolean needsAttention(JsonNode node) {
    return !word(node, "/state").equals("fresh")
        || !node.path("writable").asBoolean(true)
        || !node.path("ready").asBoolean(true)
        || node.at("/enforcers/broken").asInt(0) > 0
        || List.of("silent", "idle").contains(word(node, "/sensor/state"));
  }

  private String bySite() {
    var table = new Table("SITE", "NODES", "VERSIONS", "BROKEN ENFORCERS", "SENSORS");
    nodes.stream()
        .collect(groupingBy(node -> word(node, "/site"), TreeMap::new, toList()))
        .forEach((site, some) ->
            table.row(
                site,
                tally(some, "/state"),
                versions(some),
                some.stream().mapToInt(node -> node.at("/enforcers/broken").asInt(0)).sum(),
                tally(some, "/sensor/state")));
    return table.toString();
  }

  private static String byNode(List<JsonNode> some) {
    var table = new Table("SITE", "NODE", "STATE", "VERSION", "LAG", "ENFORCERS", "SENSOR");
    for (JsonNode node : some) {
      table.row(
          word(node, "/site"),
          word(node, "/name") + (node.required("guest").asBoolean() ? " (guest)" : ""),
          state(node),
          word(node, "/version"),
          node.has("lag_ms")
              ? String.format(Locale.ROOT, "%.1f s", node.required("lag_ms").asLong() / 1e3)
              : "-",
          node.has("enforcers") ? enforcers(node.required("enforcers")) : "-",
          node.has("sensor") ? sensor(node.required("sensor")) : "-");
    }
    return table.toString();
  }

  private static String state(JsonNode node) {
    String state = word(node, "/state");
    if (state.equals("silent") && node.has("heard_ms_ago")) {
      return "SILENT for " + Show.span(Duration.ofMillis(node.required("heard_ms_ago").asLong()));
    }
    String shown = state.equals("fresh") ? state : state.toUpperCase(Locale.ROOT);
    if (!node.path("writable").asBoolean(true)) {
      return shown + ", takes no verdicts";
    }
    return state.equals("fresh") && !node.path("ready").asBoolean(true)
        ? "fresh, NOT READY"
        : shown;
  }

  private static String enforcers(JsonNode counts) {
    int total = counts.required("total").asInt();
    int broken = counts.required("broken").asInt();
    int shadow = counts.required("shadow").asInt();
    if (total == 0) {
      return "none";
    }
    return (broken > 0 ? "%d of %d BROKEN".formatted(broken, total) : total + " up")
        + (shadow > 0 ? ", %d in shadow mode".formatted(shadow) : "");
  }

  static String sensor(JsonNode sensor) {
    String state = word(sensor, "/state");
    return switch (state) {
      case "silent", "idle" ->
          "%s for %s"
              .formatted(
                  state.toUpperCase(Locale.ROOT),
                  Show.span(Duration.ofSeconds(sensor.required(state + "_seconds").asLong())));
      default -> state;
    };
  }

  private static String versions(List<JsonNode> some) {
    return tally(some, "/version", "%,d on %s");
  }

  private static String tally(List<JsonNode> some, String field) {
    return tally(some, field, "%,d %s");
  }

  private static String tally(List<JsonNode> some, String field, String format) {
    return some.stream()
        .collect(
            groupingBy(
                node -> node.at(field).stringValueOpt().orElse("unknown"),
                TreeMap::new,
                counting()))
        .entrySet()
        .stream()
        .map(each -> format.formatted(each.getValue(), each.getKey()))
        .collect(joining(", "));
  }

  private static String word(JsonNode node, String field) {
    return node.at(field).stringValueOpt().orElse("-");
  }
}
