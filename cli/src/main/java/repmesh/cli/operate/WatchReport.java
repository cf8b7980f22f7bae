package repmesh.cli.operate;

import java.io.IOException;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import repmesh.core.log.entry.Prefix;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh blocks --state watch}: what some sites accuse, short of a quorum. */
record WatchReport(RunningNode node, int leastSites, @Nullable Prefix within, int most) {
  void print(Result result) throws IOException, InterruptedException {
    var answer =
        (ObjectNode)
            node.getJson(
                "/v1/watches?min_sites=%d&limit=%d%s"
                    .formatted(leastSites, most, within == null ? "" : "&within=" + within));
    // Scripts read the same field whatever the state.
    answer.set("blocks", answer.remove("watches"));
    result.print(result.isJson() ? "" : text(answer), answer);
  }

  private static String text(JsonNode answer) {
    var lines = new StringJoiner(System.lineSeparator());
    if (answer.required("stale").asBoolean()) {
      lines.add(Show.STALE);
    } else if (answer.required("partial").asBoolean()) {
      lines.add("This node's evidence is partial, so there may be more.");
    }
    JsonNode rows = answer.required("blocks");
    var table = new Table("PREFIX", "STATE", "SUPPORT", "SITES", "WITH THEIR SHARE");
    for (JsonNode row : rows) {
      table.row(
          row.required("prefix").asString(),
          row.required("state").asString(),
          Show.percent(row.required("support")),
          row.required("sites").asInt(),
          row.required("sites_with_share").asInt());
    }
    if (!rows.isEmpty()) {
      lines.add(table.toString());
    }
    long total = answer.required("total").asLong();
    String count = Show.count(total, "watched prefix", "watched prefixes");
    return lines
        .add(
            total > rows.size()
                ? "The first %,d of %s. --all lists the rest.".formatted(rows.size(), count)
                : count + ".")
        .toString();
  }
}
