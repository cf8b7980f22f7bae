package repmesh.lab.bench.judge;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import repmesh.lab.bench.judge.Deliveries.Delivered;
import repmesh.lab.bench.judge.Findings.Breach;
import repmesh.lab.bench.judge.Findings.Delay;
import repmesh.lab.bench.judge.Judge.Judgement;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.Usage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.traffic.Label;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The figures of a run, as one JSON object. */
public final class Report {
  /** JSON has no infinity. This is a valid number that readers take for one. */
  static final String INFINITE = "1e999";

  static final List<Map.Entry<String, ToDoubleFunction<Usage>>> COSTS =
      List.of(
          Map.entry("cores", Usage::cores),
          Map.entry("rss_mib", Usage::rssMib),
          Map.entry("mbit_in", Usage::mbitIn),
          Map.entry("mbit_out", Usage::mbitOut),
          Map.entry("peer_mbit_in", Usage::peerMbitIn),
          Map.entry("peer_mbit_out", Usage::peerMbitOut),
          Map.entry("segments_per_s", Usage::segmentsPerSecond),
          Map.entry("disk_write_mb_s", Usage::diskWriteMbPerSecond));

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final Findings all;

  /**
   * @param heading says what was run
   */
  public Report(
      ObjectNode heading, Trace trace, RunTerms terms, List<Recording> parts, Judgement judgement) {
    json.setAll(heading);
    json.put("ok", judgement.broken().isEmpty());
    all = judgement.all();
    putFindings(json, all);
    putFindings(
        json.putObject("slow"), judgement.byTag().getOrDefault(Label.SLOW.tag(), new Findings()));
    putLatencies(json.putObject("median_node"), all.toMedianNode);
    putLatencies(json.putObject("p99_node"), all.to99thNode);
    putLatencies(json.putObject("lifts"), all.toLift);
    putLatencies(json.putObject("untimed"), all.untimed);
    putLatencies(json.putObject("after_outage"), all.afterOutage);
    ObjectNode stretches = json.putObject("by_10_s");
    all.toBlockByStretch.forEach(
        (second, waits) -> putLatencies(stretches.putObject(second.toString()), waits));
    putLoad(terms, parts, judgement.deliveries());
    putCosts(parts);
    var course = new CourseFigures(parts, terms);
    course.putFaults(json.putArray("by_fault"), trace.faults(), this);
    course.putStretches(json.putObject("course"), all);
    course.putSites(json.putObject("sites_mbit"));
    if (parts.size() > 1) {
      CourseFigures.putSlowest(json.putObject("last_to_block"), all);
    }
    if (parts.stream().anyMatch(part -> !part.course().time().nodes().isEmpty())) {
      new TimeFigures(parts, terms, judgement.outages(), all.decided).put(json.putObject("time"));
    }
    putReporters(trace, parts, judgement.credibility());
    ObjectNode tags = json.putObject("tags");
    judgement.byTag().forEach((tag, findings) -> putFindings(tags.putObject(tag), findings));
    putAtFreshNodes(json.putObject("at_fresh_nodes"), all);
    putAtFreshNodes(json.putObject("at_fresh_nodes_from_200"), judgement.fromAcks());
    json.putObject("from_200")
        .put("missing_blocks", judgement.fromAcks().count(Breach.MISSING_BLOCKS))
        .put("false_blocks", judgement.fromAcks().count(Breach.FALSE_BLOCKS));
    judgement.broken().forEach(json.putArray("broken")::add);
  }

  /** Whether every promise was kept, without which the figures are not valid. */
  public boolean isOk() {
    return json.path("ok").asBoolean();
  }

  /** On one line. */
  public String json() {
    return json.toString();
  }

  public String text() {
    return ReportText.of(json);
  }

  public List<String> broken() {
    return json.path("broken").valueStream().map(JsonNode::asString).toList();
  }

  public long timedBlocks() {
    return json.path("timed_blocks").asLong();
  }

  /** The delays of the timed blocks and lifts that were decided in a span. */
  public ObjectNode delaysBetween(long fromMillis, long untilMillis) {
    ObjectNode delays = json.objectNode();
    putLatencies(delays.putObject("blocks"), between(all.blockDelays, fromMillis, untilMillis));
    putLatencies(delays.putObject("lifts"), between(all.liftDelays, fromMillis, untilMillis));
    return delays;
  }

  private static Latencies between(List<Delay> delays, long fromMillis, long untilMillis) {
    var latencies = new Latencies();
    delays.stream()
        .filter(delay -> delay.decidedMillis() >= fromMillis && delay.decidedMillis() < untilMillis)
        .forEach(delay -> latencies.add(delay.millis()));
    return latencies;
  }

  /** Adds figures, and what was found to be broken along with them. */
  public Report with(ObjectNode figures, List<String> broken) {
    json.setAll(figures);
    broken.forEach(json.withArray("broken")::add);
    json.put("ok", isOk() && broken.isEmpty());
    return this;
  }

  private static void putFindings(ObjectNode into, Findings findings) {
    into.put("timed_blocks", findings.toBlock.count());
    putPercentiles(into, "", findings.toBlock);
    putPercentiles(into, "enforced_", findings.toEnforce);
    into.put("early_blocks", findings.early);
    for (Breach breach : Breach.values()) {
      into.put(breach.name().toLowerCase(Locale.ROOT), findings.count(breach));
    }
    putPercentiles(into, "first_sighting_", findings.fromFirstSighting);
    into.put("attackers", findings.attackers).put("attackers_blocked", findings.attackersBlocked);
    put(into, "attackers_blocked_share", (double) findings.attackersBlocked / findings.attackers);
    into.put("benign", findings.benign).put("benign_blocked", findings.benignBlocked);
  }

  private static void putAtFreshNodes(ObjectNode into, Findings findings) {
    ArrayNode examples = into.putArray("examples");
    for (Breach breach : Breach.values()) {
      into.put(breach.name().toLowerCase(Locale.ROOT), findings.atFreshNodes(breach).size());
      findings.atFreshNodes(breach).stream().limit(Findings.EXAMPLES).forEach(examples::add);
    }
  }

  private void putLoad(RunTerms terms, List<Recording> parts, Delivered deliveries) {
    double seconds = (terms.timedUntilMillis() - terms.timedFromMillis()) / 1000.0;
    put(json, "verdicts_per_s", Math.rint(deliveries.acknowledgedTimed() / seconds));
    var acks = new Latencies();
    var lateness = new Latencies();
    acks.addAll(deliveries.slowAcks());
    for (Recording part : parts) {
      acks.addAll(part.promptAcks());
      lateness.addAll(part.lateness());
    }
    putPercentiles(json, "ack_", acks);
    json.put("unacknowledged", deliveries.unacknowledged())
        .put("throttled", deliveries.throttled());
    json.put("entries_audited", parts.stream().mapToInt(Recording::entriesAudited).sum());
    ObjectNode driver = json.putObject("driver");
    putPercentiles(driver, "late_", lateness);
    put(driver, "cores", parts.stream().mapToDouble(Recording::driverCores).max().orElse(0));
  }

  /** The worst node at the top, and the mean beside it. */
  private void putCosts(List<Recording> parts) {
    List<Usage> usage = parts.stream().flatMap(part -> part.usage().stream()).toList();
    ObjectNode mean = json.objectNode();
    for (Map.Entry<String, ToDoubleFunction<Usage>> cost : COSTS) {
      var all = usage.stream().mapToDouble(cost.getValue()).summaryStatistics();
      put(json, cost.getKey(), usage.isEmpty() ? Double.NaN : all.getMax());
      put(mean, cost.getKey(), usage.isEmpty() ? Double.NaN : all.getAverage());
    }
    json.set("mean", mean);
  }

  private void putReporters(Trace trace, List<Recording> parts, WeightBounds credibility) {
    List<Sensor> sensors = trace.sensors();
    List<Sensor> liars = trace.liars();
    json.put("liars", liars.size());
    json.put("sybils", sensors.size() - trace.seatCount());
    json.put("sybils_joined", parts.stream().mapToInt(Recording::sybilsJoined).sum());
    put(
        json,
        "honest_credibility_min",
        sensors.stream()
            .filter(Sensor::isHonest)
            .mapToDouble(sensor -> credibility.lowestShown(sensor.number()))
            .min()
            .orElse(Double.NaN));
    put(
        json,
        "liar_credibility_mean",
        liars.stream()
            .mapToDouble(sensor -> credibility.highestShownLast(sensor.number()))
            .average()
            .orElse(Double.NaN));
  }

  private static void putLatencies(ObjectNode into, Latencies latencies) {
    into.put("count", latencies.count());
    putPercentiles(into, "", latencies);
  }

  private static void putPercentiles(ObjectNode into, String prefix, Latencies latencies) {
    put(into, prefix + "p50_ms", latencies.percentile(50));
    put(into, prefix + "p99_ms", latencies.percentile(99));
    put(into, prefix + "max_ms", latencies.percentile(100));
  }

  public static void put(ObjectNode into, String name, double value) {
    if (Double.isNaN(value)) {
      into.putNull(name);
    } else if (Double.isInfinite(value)) {
      into.putRawValue(name, new RawValue(INFINITE));
    } else if (value == Math.rint(value)) {
      into.put(name, (long) value);
    } else {
      into.put(name, Math.rint(value * 1000) / 1000);
    }
  }
}
