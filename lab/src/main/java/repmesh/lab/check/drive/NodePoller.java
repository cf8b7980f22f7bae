package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.HistoryEvent.Condition;
import repmesh.lab.cluster.Api;
import tools.jackson.databind.JsonNode;

/** Keeps asking every honest node for its blocks, its status and its opinion of the reporters. */
final class NodePoller {
  private static final int LOOK_MILLIS = 1_000;
  private static final int LOOKS_PER_OPINION = 4;
  private static final String FRESHNESS_CHANGES = "repmesh_freshness_changes_total ";

  private final CheckedMesh mesh;
  private final Map<String, Integer> nodeOfId = new HashMap<>();
  private final Map<Integer, Double> credibility = new ConcurrentHashMap<>();

  NodePoller(CheckedMesh mesh) {
    this.mesh = mesh;
    for (int node = 0; node < mesh.size(); node++) {
      nodeOfId.put(mesh.apis().get(node).id(), node);
    }
  }

  void start(TaskGroup tasks) {
    for (int node : mesh.setup().trusted()) {
      tasks.every(LOOK_MILLIS, (long) node * LOOK_MILLIS / mesh.size(), new Post(node)::look);
    }
  }

  /** What the node that was asked last thinks of a reporter. */
  double credibility(int reporter) {
    return credibility.getOrDefault(reporter, 1.0);
  }

  /** The watch on one node. */
  private final class Post {
    private final int node;
    private Set<String> blocks = Set.of();
    private int freshLooks;

    Post(int node) {
      this.node = node;
    }

    void look() {
      long from = mesh.nowMillis();
      Api.Reply reply = mesh.get(node, "/v1/blocks");
      Set<String> before = blocks;
      Condition marked = markOf(reply);
      if (reply.status() == 200) {
        blocks = new HashSet<>();
        var uncertified = new ArrayList<String>();
        for (JsonNode block : reply.body().path("blocks")) {
          String prefix = block.path("prefix").asString();
          // A fresh node owes the certificate of a block that is due.
          if (block.path("certified").asBoolean()
              || marked == Condition.STALE
              || before.contains(prefix)) {
            blocks.add(prefix);
          }
          if (marked == Condition.FRESH && !block.path("certified").asBoolean()) {
            uncertified.add(prefix);
          }
        }
        if (!uncertified.isEmpty()) {
          mesh.history().add(new HistoryEvent.Uncertified(node, uncertified));
        }
      }
      Condition status =
          mesh.read(node, "/v1/status")
              .map(
                  body -> Condition.valueOf(body.path("state").asString().toUpperCase(Locale.ROOT)))
              .orElse(Condition.SILENT);
      mesh.history()
          .add(
              new HistoryEvent.Look(
                  from,
                  mesh.nowMillis(),
                  node,
                  marked,
                  status,
                  minus(blocks, before),
                  minus(before, blocks)));
      if (status == Condition.STALE || status == Condition.SYNCING) {
        noteFreshnessChanges();
      }
      freshLooks = status == Condition.FRESH ? freshLooks + 1 : 0;
      if (freshLooks % LOOKS_PER_OPINION == 1) {
        mesh.read(node, "/v1/reporters").ifPresent(body -> noteOpinion(body.path("reporters")));
      }
    }

    private void noteFreshnessChanges() {
      long from = mesh.nowMillis();
      mesh.read(node, "/metrics").stream()
          .flatMap(metrics -> metrics.asString().lines())
          .filter(line -> line.startsWith(FRESHNESS_CHANGES))
          .map(line -> (long) Double.parseDouble(line.substring(FRESHNESS_CHANGES.length())))
          .map(count -> new HistoryEvent.FreshnessChanges(from, mesh.nowMillis(), node, count))
          .forEach(mesh.history()::add);
    }

    private void noteOpinion(JsonNode reporters) {
      var doubted = new ArrayList<HistoryEvent.Standing>();
      for (JsonNode row : reporters) {
        Integer reporter = nodeOfId.get(row.path("id").asString());
        if (reporter != null) {
          var standing =
              new HistoryEvent.Standing(
                  reporter,
                  row.path("credibility").asDouble(),
                  row.path("probation").asBoolean(),
                  row.path("forked").asBoolean());
          credibility.put(reporter, standing.credibility());
          if (!standing.equals(new HistoryEvent.Standing(reporter, 1, false, false))) {
            doubted.add(standing);
          }
        }
      }
      mesh.history().add(new HistoryEvent.Opinion(mesh.nowMillis(), node, doubted));
    }
  }

  private static Condition markOf(Api.Reply blocks) {
    return switch (blocks.status()) {
      case 200 -> blocks.body().path("stale").asBoolean() ? Condition.STALE : Condition.FRESH;
      case 503 -> Condition.SYNCING;
      default -> Condition.SILENT;
    };
  }

  private static List<String> minus(Set<String> all, Set<String> without) {
    return all.stream().filter(prefix -> !without.contains(prefix)).toList();
  }
}
