package repmesh.lab.bench;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.drive.Driver;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.node.config.Config;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Plays any trace on a running cluster, which others may be using too, and leaves it running. */
public final class Replay {
  private Replay() {}

  public static Report run(Trace trace, Cluster cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    Sensor honest =
        trace.sensors().stream()
            .filter(Sensor::isHonest)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("the trace has no honest sensor"));
    Api node = cluster.api(honest.name());
    int seats = node.get("/v1/status").body().path("seats").asInt(0);
    if (seats != trace.seatCount()) {
      throw new ClusterException(
          "the trace has %d seats and the cluster %d; make it with --sensors and the trace's %s"
              .formatted(trace.seatCount(), seats, "sensors.csv"));
    }
    Config config = Config.load(cluster.folder().config(honest.name()));
    Set<Prefix> judged = new HashSet<>();
    trace.events(_ -> true).forEachRemaining(event -> judged.add(event.entry().prefix()));
    int named = judged.size();
    node.blocks().forEach(prefix -> judged.remove(Prefix.parse(prefix)));
    judged.removeIf(prefix -> config.allowlist().stream().anyMatch(a -> a.contains(prefix)));
    int unblocked = judged.size();
    var terms =
        new RunTerms(
            false,
            0,
            Math.max(1, trace.lengthMillis()),
            config.rules().threshold(),
            config.rules().lifeMillis(),
            config.rules().holdMillis(),
            judged::contains);
    Recording recording;
    try (var driver = new Driver(trace, terms, cluster, trace.sensors(), progress)) {
      recording = driver.drive(() -> 0);
    }
    ObjectNode heading =
        JsonNodeFactory.instance
            .objectNode()
            .put("nodes", seats)
            .put("seconds", trace.lengthMillis() / 1000.0)
            .put("faults", trace.faults().size())
            .put("already_blocked_or_allowed", named - unblocked);
    Report report = Bench.judge(heading, trace, terms, List.of(recording), 0);
    if (report.isOk() || !leaveOutOthers(judged, trace, cluster, progress)) {
      return report;
    }
    heading.put("posted_on_by_others", unblocked - judged.size());
    report.broken().forEach(heading.putArray("broken_with_those")::add);
    List<String> tooFew =
        2 * judged.size() < unblocked
            ? List.of(
                "others have posted on most of the trace's prefixes, so little was judged; use a new cluster")
            : List.of();
    return Bench.judge(heading, trace, terms, List.of(recording), 0)
        .with(JsonNodeFactory.instance.objectNode(), tooFew);
  }

  /** Reads every log in full, so it is done only to explain a broken promise. */
  private static boolean leaveOutOthers(
      Set<Prefix> judged, Trace trace, Cluster cluster, Consumer<String> progress) {
    progress.accept("looking for entries that others have posted");
    try {
      return judged.removeAll(Bystanders.spokeOf(trace, cluster));
    } catch (ClusterException e) {
      progress.accept("cannot tell: " + e.getMessage());
      return false;
    }
  }
}
