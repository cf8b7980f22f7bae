package repmesh.lab.bench.judge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Course.Cost;
import repmesh.lab.bench.recording.Course.SiteLink;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.Usage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.traffic.Fault;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a report that tells how the run went on: by fault, by ten seconds and by site. */
final class CourseFigures {
  private static final long AROUND_MILLIS = 5_000;
  private static final int MOST_NAMED = 8;

  private final List<Recording> parts;
  private final RunTerms terms;

  CourseFigures(List<Recording> parts, RunTerms terms) {
    this.parts = parts;
    this.terms = terms;
  }

  /** A node's recovery belongs to the last fault that had struck it by then. */
  void putFaults(ArrayNode into, List<Fault> faults, Report report) {
    var freshMillis = new HashMap<Fault, Long>();
    parts.stream()
        .flatMap(part -> part.outages().stream())
        .forEach(outage ->
            faults.stream()
                .filter(f ->
                    f.atMillis() <= outage.fromMillis() && f.targets().contains(outage.sensor()))
                .max(Comparator.comparingLong(Fault::atMillis))
                .ifPresent(fault -> freshMillis.merge(fault, outage.untilMillis(), Math::max)));
    for (Fault fault : faults) {
      ObjectNode row =
          into.addObject()
              .put("action", fault.action().word())
              .put("nodes", fault.targets().size());
      Report.put(row, "from_s", fault.atMillis() / 1000.0);
      Report.put(row, "until_s", fault.endMillis() / 1000.0);
      Long fresh = freshMillis.get(fault);
      Report.put(row, "to_fresh_s", fresh == null ? Double.NaN : secondsAfter(fault, fresh));
      row.setAll(
          report.delaysBetween(fault.atMillis() - AROUND_MILLIS, fault.atMillis() + AROUND_MILLIS));
    }
  }

  private static double secondsAfter(Fault fault, long millis) {
    return millis == BlockTimeline.NEVER
        ? Double.POSITIVE_INFINITY
        : (millis - fault.endMillis()) / 1000.0;
  }

  void putStretches(ObjectNode into, Findings findings) {
    var rows = new TreeMap<Long, ObjectNode>();
    Function<Long, ObjectNode> rowAt =
        second -> rows.computeIfAbsent(second, _ -> into.objectNode());
    gather(Course::costs)
        .collect(Collectors.groupingBy(cost -> Findings.stretchOf(cost.fromMillis())))
        .forEach((second, costs) -> putMean(rowAt.apply(second), costs));
    var notFresh = new HashMap<Long, Set<Integer>>();
    gather(Course::notFresh)
        .forEach(span -> {
          for (long at = Findings.stretchOf(span.fromMillis()) * 1_000;
              at < span.untilMillis();
              at += Course.STRETCH_MILLIS) {
            notFresh
                .computeIfAbsent(Findings.stretchOf(at), _ -> new HashSet<>())
                .add(span.sensor());
          }
        });
    notFresh.forEach((second, nodes) -> rowAt.apply(second).put("not_fresh", nodes.size()));
    findings.breachesByStretch.forEach((second, counts) ->
        counts.forEach((breach, count) ->
            rowAt.apply(second).put(breach.name().toLowerCase(Locale.ROOT), count)));
    rows.forEach((second, row) -> into.set(second.toString(), row));
  }

  static void putSlowest(ObjectNode into, Findings findings) {
    findings.timesLast.entrySet().stream()
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .limit(MOST_NAMED)
        .forEach(node -> into.put("sensor-" + node.getKey(), node.getValue()));
  }

  /** In Mbit/s over the timed seconds. */
  void putSites(ObjectNode into) {
    List<SiteLink> between =
        gather(Course::links).filter(link -> !link.from().equals(link.to())).toList();
    putSpread(into, "link", between, link -> link.from() + " " + link.to());
    putSpread(into, "out_of_site", between, SiteLink::from);
    long bytesBetween = between.stream().mapToLong(SiteLink::bytes).sum();
    Report.put(into, "between", mbit(bytesBetween));
    Report.put(
        into,
        "within",
        mbit(gather(Course::links).mapToLong(SiteLink::bytes).sum() - bytesBetween));
  }

  private void putSpread(
      ObjectNode into, String name, List<SiteLink> links, Function<SiteLink, String> key) {
    List<Long> sums =
        links.stream()
            .collect(Collectors.groupingBy(key, Collectors.summingLong(SiteLink::bytes)))
            .values()
            .stream()
            .sorted()
            .toList();
    if (!sums.isEmpty()) {
      Report.put(into, name + "_median", mbit(sums.get(sums.size() / 2)));
      Report.put(into, name + "_max", mbit(sums.getLast()));
    }
  }

  private static void putMean(ObjectNode into, List<Cost> costs) {
    int nodes = costs.stream().mapToInt(Cost::nodes).sum();
    for (Map.Entry<String, ToDoubleFunction<Usage>> figure : Report.COSTS) {
      Report.put(
          into,
          figure.getKey(),
          costs.stream().map(Cost::sum).mapToDouble(figure.getValue()).sum() / nodes);
    }
  }

  private double mbit(long bytes) {
    return bytes * 8 / 1e3 / (terms.timedUntilMillis() - terms.timedFromMillis());
  }

  private <T> Stream<T> gather(Function<Course, List<T>> part) {
    return parts.stream().flatMap(recording -> part.apply(recording.course()).stream());
  }
}
