package repmesh.lab.bench;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Member;
import repmesh.lab.rig.SupportSample;
import repmesh.lab.traffic.Event;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Holds the support that a node showed for a sample of prefixes against the exact figure. */
final class SupportCheck {
  private static final double CLOSE_POINTS = 2;

  private final SupportSample sample;
  private final Map<Prefix, JsonNode> shown = new HashMap<>();

  /** For each prefix, every seat's highest live confidence. */
  private final Map<Prefix, byte[]> highest = new HashMap<>();

  private final double[] weights;
  private final long sinceMillis;

  /** Asks the node now, when no verdict should be on its way. */
  SupportCheck(SupportSample sample, Api node, List<Member> seats, RunClock clock, RunTerms terms) {
    this.sample = sample;
    var credibility = new HashMap<String, Double>();
    node.reporters()
        .forEach(row ->
            credibility.put(
                row.path("id").asString(),
                row.path("probation").asBoolean() ? 0 : row.path("credibility").asDouble()));
    weights =
        seats.stream().mapToDouble(seat -> credibility.getOrDefault(seat.id(), 0.0)).toArray();
    long fromMillis = clock.millis();
    Stream.concat(sample.uniform().stream(), sample.byTraffic().stream())
        .distinct()
        .forEach(prefix -> shown.put(prefix, node.prefix(prefix.toString())));
    shown.keySet().forEach(prefix -> highest.put(prefix, new byte[weights.length]));
    sinceMillis = (fromMillis + clock.millis()) / 2 - terms.lifeMillis();
  }

  /** Takes an event of the trace. Different threads may bring those of different sensors. */
  void count(Event event) {
    if (event.atMillis() >= sinceMillis && event.entry().kind() == Kind.ATTACK) {
      byte[] bySeat = highest.get(event.entry().prefix());
      if (bySeat != null) {
        bySeat[event.sensor()] =
            (byte) Math.max(bySeat[event.sensor()], event.entry().confidence());
      }
    }
  }

  /** Once the whole trace has been counted. */
  ObjectNode figures() {
    Map<Prefix, Double> exact = new HashMap<>();
    highest.forEach((prefix, bySeat) ->
        exact.put(
            prefix,
            IntStream.range(0, bySeat.length).mapToDouble(s -> bySeat[s] * weights[s]).sum()
                / Entry.CERTAIN
                / bySeat.length));
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    put(json.putObject("uniform"), sample.uniform(), exact);
    put(json.putObject("by_traffic"), sample.byTraffic(), exact);
    put(
        json.putObject("by_traffic_unblocked"),
        sample.byTraffic().stream()
            .filter(prefix -> !answer(prefix).path("state").asString().equals("block"))
            .toList(),
        exact);
    return json;
  }

  private void put(ObjectNode into, List<Prefix> prefixes, Map<Prefix, Double> exact) {
    double[] errors =
        prefixes.stream()
            .mapToDouble(p -> answer(p).path("support").asDouble() - exact.getOrDefault(p, 0.0))
            .map(error -> 100 * Math.abs(error))
            .toArray();
    long close = Arrays.stream(errors).filter(error -> error <= CLOSE_POINTS).count();
    into.put("samples", errors.length);
    into.put(
        "partial", prefixes.stream().filter(p -> answer(p).path("partial").asBoolean()).count());
    Report.put(into, "within_2_points", (double) close / errors.length);
    Report.put(into, "worst_points", Arrays.stream(errors).max().orElse(Double.NaN));
  }

  private JsonNode answer(Prefix prefix) {
    return shown.getOrDefault(prefix, JsonNodeFactory.instance.missingNode());
  }
}
