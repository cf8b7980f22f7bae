package repmesh.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh status}: a node at a glance. */
@Command(
    name = "status",
    description = "Show how a node is, and how much of the mesh it hears.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh status",
      "  repmesh status --fleet",
      "  repmesh status --cluster /tmp/mesh --node sensor-3",
      "  repmesh status --json | jq -e '.state == \"fresh\"'"
    })
public final class StatusCommand implements Callable<Integer> {
  // This and --all show more than one node. Off, since a mesh can have 3,000. Use them before and
  // during a rollout: journal/fleet-status.md.
  @Option(names = "--fleet", description = "Show every node, by its own word in its heartbeats.")
  private boolean fleet;

  @Option(names = "--all", description = "With --fleet, list every node, however many there are.")
  private boolean all;

  @Option(
      names = "--forget-sensor",
      paramLabel = "NAME",
      description = "Stop missing a sensor of this node that was stopped for good.")
  private @Nullable String retiredSensor;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (retiredSensor != null) {
      node.client().delete("/v1/sensors/" + URLEncoder.encode(retiredSensor, UTF_8));
    }
    if (fleet) {
      node.preferFresh();
      JsonNode nodes = node.getJson("/v1/fleet");
      result.print(new FleetReport(nodes).text(all), nodes);
      return 0;
    }
    JsonNode status = node.getJson("/v1/status");
    JsonNode mesh = node.getJson("/v1/mesh");
    Table table = facts(status, mesh);
    for (JsonNode site : mesh.required("sites")) {
      if (site.required("heard").asLong() < site.required("seats").asLong()) {
        table.row("", "%s: %s".formatted(site.required("site").asString(), heard(site)));
      }
    }
    if (status.has("expired_before")) {
      table.row("logs", "expired before " + status.required("expired_before").asString());
    }
    for (JsonNode enforcer : status.path("enforcers")) {
      table.row(enforcer.required("name").asString(), work(enforcer));
    }
    for (JsonNode sensor : status.path("sensors")) {
      table.row("sensor", sensor.required("name").asString() + ": " + FleetReport.sensor(sensor));
    }
    status.required("warnings").forEach(warning -> table.row("WARNING", warning.asString()));
    result.print(table.toString(), ((ObjectNode) status).set("mesh", mesh));
    return 0;
  }

  private static Table facts(JsonNode status, JsonNode mesh) {
    return new Table()
        .row(
            "node",
            "%s, %s at %s"
                .formatted(
                    status.required("name").asString(),
                    status.required("guest").asBoolean() ? "a guest" : "a seat",
                    status.required("site").asString()))
        .row("id", status.required("id").asString())
        .row("state", state(status.required("state").asString()))
        .row(
            "evidence",
            status.required("partial").asBoolean() ? "PARTIAL: support may be too low" : "whole")
        .row(
            "own log",
            status.required("writable").asBoolean()
                ? "takes verdicts"
                : "takes no verdicts until enough seats have answered")
        .row("disk", repair(status))
        .row(
            "prefixes",
            "%,d blocked, %,d watched, %,d blocked here alone, %,d early, %,d limited%s"
                .formatted(
                    mesh.required("blocks").asLong(),
                    mesh.required("watched").asLong(),
                    mesh.required("local").asLong(),
                    mesh.path("early").asLong(0),
                    mesh.path("limited").asLong(0),
                    mesh.path("paused").asLong(0) == 0
                        ? ""
                        : ", %,d PAUSED".formatted(mesh.path("paused").asLong(0))))
        .row("threshold", Show.percent(status.required("threshold")))
        .row(
            "mesh",
            "%s, roster version %d"
                .formatted(
                    mesh.required("mesh").asString(), status.required("roster_version").asLong()))
        .row(
            "seats",
            "%s, %,d discredited".formatted(heard(mesh), mesh.required("discredited").asLong()));
  }

  private static String repair(JsonNode status) {
    long left = status.required("logs_to_repair").asLong();
    if (status.required("repaired").asBoolean()) {
      return "repaired";
    }
    return left == 0 ? "NOT repaired yet" : "NOT repaired yet; logs left: %,d".formatted(left);
  }

  private static String work(JsonNode enforcer) {
    boolean shadow = enforcer.required("mode").asString().equals("shadow");
    long overCap = enforcer.required("over_cap").asLong();
    long prefixes = enforcer.required("prefixes").asLong();
    return (enforcer.required("problem").isNull() ? "" : "BROKEN: ")
        + (shadow ? "in shadow mode, it would hold" : "it is to hold")
        + " %,d %s".formatted(prefixes, prefixes == 1 ? "prefix" : "prefixes")
        + (overCap == 0 ? "" : "; its cap leaves out %,d".formatted(overCap));
  }

  private static String heard(JsonNode group) {
    return "%,d of %,d heard"
        .formatted(group.required("heard").asLong(), group.required("seats").asLong());
  }

  private static String state(String word) {
    return switch (word) {
      case "syncing" -> "syncing: it is catching up, and decides nothing yet";
      case "stale" ->
          "STALE: it is cut off or far behind, decides from what it has, and refuses confirmations";
      default -> word;
    };
  }
}
