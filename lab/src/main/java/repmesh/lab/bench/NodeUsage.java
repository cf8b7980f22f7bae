package repmesh.lab.bench;

import java.io.File;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import repmesh.lab.bench.drive.Meter;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Member;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Follows one node through the timed seconds: memory and CPU step by step, and disk in all. */
final class NodeUsage {
  private static final int MOST_STEPS = 60;
  private static final long SHORTEST_STEP_MILLIS = 5_000;
  private static final double MIB = 1 << 20;
  private static final double GIB = 1 << 30;
  private static final long DAY_MILLIS = 86_400_000;
  private static final String METRIC_PREFIX = "repmesh_";
  private static final String COUNTER_SUFFIX = "_total";

  private final Supplier<Member> node;
  private final RunClock clock;

  NodeUsage(Supplier<Member> node, RunClock clock) {
    this.node = node;
    this.clock = clock;
  }

  /** Returns at {@code untilMillis}. */
  ObjectNode watch(long untilMillis) {
    long fromMillis = clock.millis();
    long keptBefore = bytesUnder(node.get().data().toFile(), true);
    long pid = node.get().pid();
    Map<String, Double> countsBefore = counters();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    follow(json.putObject("series"), fromMillis, untilMillis);
    long spanMillis = clock.millis() - fromMillis;

    if (node.get().pid() != pid) {
      // Its disk and its counters began again from nothing.
      return json;
    }
    File data = node.get().data().toFile();
    long kept = bytesUnder(data, true);
    ObjectNode disk = json.putObject("disk");
    Report.put(disk, "gib_per_day", (kept - keptBefore) / GIB * DAY_MILLIS / spanMillis);
    Report.put(disk, "rolling_mib", Math.rint((bytesUnder(data, false) - kept) / MIB));

    ObjectNode rates = json.putObject("node_per_s");
    counters()
        .forEach((name, total) ->
            Report.put(
                rates, name, (total - countsBefore.getOrDefault(name, 0.0)) * 1000 / spanMillis));
    return json;
  }

  private void follow(ObjectNode series, long fromMillis, long untilMillis) {
    long stepMillis = Math.max(SHORTEST_STEP_MILLIS, (untilMillis - fromMillis) / MOST_STEPS);
    ArrayNode seconds = series.putArray("at_s");
    ArrayNode resident = series.putArray("rss_mib");
    ArrayNode cores = series.putArray("cores");
    long pid = node.get().pid();
    long cpuMillis = Meter.cpuMillis(pid);
    for (long atMillis = fromMillis; atMillis < untilMillis; ) {
      long beforeMillis = atMillis;
      atMillis = untilMillis - atMillis < stepMillis * 3 / 2 ? untilMillis : atMillis + stepMillis;
      clock.sleepUntil(atMillis);
      long pidBefore = pid;
      pid = node.get().pid();
      long cpuBefore = pid == pidBefore ? cpuMillis : 0;
      cpuMillis = Math.max(cpuBefore, Meter.cpuMillis(pid));
      seconds.add(atMillis / 1000);
      resident.add(Meter.statusKib(pid, "VmRSS:") / 1024);
      cores.add(Math.rint(100.0 * (cpuMillis - cpuBefore) / (atMillis - beforeMillis)) / 100);
    }
  }

  /** The node's own word, which explains a result and is never part of one. */
  private Map<String, Double> counters() {
    var counters = new TreeMap<String, Double>();
    try {
      for (String line : new Api(node.get()).get("/metrics").body().asString().split("\n", -1)) {
        int end = line.indexOf(COUNTER_SUFFIX + " ");
        if (line.startsWith(METRIC_PREFIX) && end > 0) {
          counters.put(
              line.substring(METRIC_PREFIX.length(), end),
              Double.parseDouble(line.substring(end + COUNTER_SUFFIX.length())));
        }
      }
    } catch (ClusterException _) {
      // A node that is out counts nothing.
    }
    return counters;
  }

  /** Only the vault is kept for good. A file that goes meanwhile has no length. */
  private static long bytesUnder(File file, boolean vaultOnly) {
    if (!file.isDirectory()) {
      return vaultOnly ? 0 : file.length();
    }
    return Arrays.stream(Objects.requireNonNullElse(file.listFiles(), new File[0]))
        .mapToLong(child -> bytesUnder(child, vaultOnly && !file.getName().equals("vault")))
        .sum();
  }
}
