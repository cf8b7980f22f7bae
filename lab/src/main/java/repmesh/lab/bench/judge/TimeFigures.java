package repmesh.lab.bench.judge;

import static repmesh.lab.bench.recording.TimeSpent.OF_ALL;
import static repmesh.lab.bench.recording.TimeSpent.OF_AUTHOR;
import static repmesh.lab.bench.recording.TimeSpent.READ;
import static repmesh.lab.bench.recording.TimeSpent.UNSEEN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.status.Milestone;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.bench.recording.TimeSpent.Passed;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a report that tells where the time went: by phase, by activity, and who was last. */
final class TimeFigures {
  private static final int MOST_NAMED = 5;
  private static final int MOST_THREADS = 8;
  private static final int CERTIFIED = OF_ALL.indexOf(Milestone.CERTIFIED);
  private static final List<String> STEPS =
      Stream.concat(OF_ALL.stream().map(TimeFigures::word), Stream.of("read")).toList();
  private static final List<Map.Entry<String, Integer>> RANKS =
      List.of(Map.entry("half", 50), Map.entry("p90", 90), Map.entry("last", 100));

  /** A node or a host, with the blocks of the sample that it was the last to show. */
  private record Contender(String name, Map<String, Double> figures, List<Traced> wasLast) {
    Contender(String name, Map<String, Double> figures) {
      this(name, new TreeMap<>(figures), new ArrayList<>());
    }
  }

  /** When one node took each step, from the deciding verdict's due time. */
  private record NodeSteps(Contender node, Contender host, double[] millis) {}

  /**
   * @param author the deciding verdict's steps, or none if no honest node told of it
   * @param ranks for each step, the times at {@link #RANKS}
   */
  private record Traced(int[] author, double[][] ranks, NodeSteps last) {
    double behindMillis(int step) {
      return last.millis[step] - ranks[step][0];
    }
  }

  private final List<TimeSpent> spent;
  private final List<Contender> nodes = new ArrayList<>();
  private final List<Contender> hosts = new ArrayList<>();
  private final List<Traced> blocks = new ArrayList<>();

  /**
   * @param decided by prefix, when the deciding verdict of its first block was due
   */
  TimeFigures(List<Recording> parts, RunTerms terms, Outages outages, Map<String, Long> decided) {
    spent = parts.stream().map(part -> part.course().time()).toList();
    var paths = new TreeMap<String, List<NodeSteps>>();
    var authors = new HashMap<String, int[]>();
    for (Recording part : parts) {
      TimeSpent time = part.course().time();
      var host = new Contender(time.host(), time.machine());
      List<Contender> own = time.nodes().stream().map(it -> nodeOf(it, part, terms)).toList();
      hosts.add(host);
      nodes.addAll(own);
      for (Passed passed : time.blocks()) {
        Long decidedMillis = decided.get(passed.prefix());
        if (decidedMillis == null) {
          continue;
        }
        long dueMillis = decidedMillis - passed.fromMillis();
        Arrays.stream(passed.verdicts())
            .filter(it -> it[0] == dueMillis && Arrays.stream(it).noneMatch(at -> at == UNSEEN))
            .forEach(it -> authors.put(passed.prefix(), Arrays.copyOfRange(it, 1, it.length)));
        for (int place = 0; place < own.size(); place++) {
          if (outages
              .next(time.nodes().get(place).sensor(), decidedMillis)
              .filter(out -> out.fromMillis() <= decidedMillis + RunTerms.DEADLINE_MILLIS)
              .isEmpty()) {
            paths
                .computeIfAbsent(passed.prefix(), _ -> new ArrayList<>())
                .add(new NodeSteps(own.get(place), host, millisOf(passed, place, dueMillis)));
          }
        }
      }
    }
    paths.forEach(
        (prefix, all) -> blocks.add(blockOf(all, authors.getOrDefault(prefix, new int[0]))));
    blocks.sort(Comparator.comparingDouble(block -> -block.last.millis[READ]));
  }

  void put(ObjectNode into) {
    into.put("gaps", spent.stream().mapToInt(TimeSpent::gaps).sum());
    putPhases(into.putObject("typical"), blocks);
    putPhases(into.putObject("slowest"), blocks.subList(0, Math.ceilDiv(blocks.size(), 100)));
    putSpread(into.putObject("nodes"), nodes);
    putSpread(into.putObject("hosts"), hosts);
    putThreads(into.putObject("threads"));
    putLast(into.putArray("last_nodes"), nodes);
    putLast(into.putArray("last_hosts"), hosts);
  }

  private static Contender nodeOf(TimeSpent.OfNode told, Recording part, RunTerms terms) {
    var node = new Contender("sensor-" + told.sensor(), told.figures());
    double awake =
        Stream.of("core_user", "core_system", "core_cpu_wait", "core_disk")
            .mapToDouble(name -> node.figures.getOrDefault(name, 0.0))
            .sum();
    double outSeconds = secondsIn(part.outages(), told.sensor(), terms);
    node.figures.put("core_idle", Math.max(0, 1 - awake));
    node.figures.put("probe_us", part.course().time().machine().getOrDefault("probe_us", 0.0));
    node.figures.put("out_s", outSeconds);
    node.figures.put("not_fresh_s", secondsIn(part.course().notFresh(), told.sensor(), terms));
    return node;
  }

  private static double secondsIn(List<Outage> spans, int sensor, RunTerms terms) {
    return spans.stream()
            .filter(span -> span.sensor() == sensor)
            .mapToLong(span ->
                Math.max(
                    0,
                    Math.min(span.untilMillis(), terms.timedUntilMillis())
                        - Math.max(span.fromMillis(), terms.timedFromMillis())))
            .sum()
        / 1e3;
  }

  /**
   * A node that has the certificate is done with all steps before it, even those that it skipped.
   */
  private static double[] millisOf(Passed passed, int place, long dueMillis) {
    var millis = new double[READ + 1];
    for (int step = READ; step >= 0; step--) {
      int at = passed.steps()[step][place];
      millis[step] = at == UNSEEN ? Double.POSITIVE_INFINITY : (double) Math.max(0, at - dueMillis);
      if (step < READ) {
        millis[step] = Math.min(millis[step], millis[Math.max(step + 1, CERTIFIED)]);
      }
    }
    return millis;
  }

  private static Traced blockOf(List<NodeSteps> paths, int[] author) {
    double[][] ranks = new double[READ + 1][];
    Arrays.setAll(ranks, step -> ranksOf(paths, path -> path.millis[step]));
    NodeSteps last =
        paths.stream().max(Comparator.comparingDouble(it -> it.millis[READ])).orElseThrow();
    var block = new Traced(author, ranks, last);
    if (last.millis[READ] > 0) {
      last.node.wasLast.add(block);
      last.host.wasLast.add(block);
    }
    return block;
  }

  /** Each figure is the median of those blocks' own. */
  private static void putPhases(ObjectNode into, List<Traced> some) {
    into.put("blocks", some.size());
    List<Traced> told = some.stream().filter(block -> block.author.length > 0).toList();
    IntStream.range(0, OF_AUTHOR.size())
        .forEach(step ->
            Report.put(into, word(OF_AUTHOR.get(step)), median(told, it -> it.author[step])));
    IntStream.rangeClosed(0, READ)
        .forEach(step -> {
          ObjectNode row = into.putObject(STEPS.get(step));
          IntStream.range(0, RANKS.size())
              .forEach(rank ->
                  Report.put(
                      row, RANKS.get(rank).getKey(), median(some, it -> it.ranks[step][rank])));
        });
  }

  private static void putSpread(ObjectNode into, List<Contender> all) {
    all.stream()
        .flatMap(contender -> contender.figures.keySet().stream())
        .distinct()
        .forEach(name -> {
          ToDoubleFunction<Contender> figure = it -> it.figures.getOrDefault(name, 0.0);
          ObjectNode row = into.putObject(name);
          double[] ranks = ranksOf(all, figure);
          Report.put(row, "mean", all.stream().mapToDouble(figure).average().orElseThrow());
          Report.put(row, "median", ranks[0]);
          Report.put(row, "p90", ranks[1]);
          Report.put(row, "max", ranks[2]);
        });
  }

  /** In cores for each node. */
  private void putThreads(ObjectNode into) {
    var cores = new TreeMap<String, Double>();
    spent.forEach(
        time -> time.threads().forEach((name, its) -> cores.merge(name, its, Double::sum)));
    double count = hosts.stream().mapToDouble(it -> it.figures.getOrDefault("nodes", 0.0)).sum();
    cores.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MOST_THREADS)
        .forEach(thread -> Report.put(into, thread.getKey(), thread.getValue() / count));
  }

  private void putLast(ArrayNode into, List<Contender> all) {
    all.stream()
        .filter(contender -> !contender.wasLast.isEmpty())
        .sorted(Comparator.comparingInt(contender -> -contender.wasLast.size()))
        .limit(MOST_NAMED)
        .forEach(contender -> {
          ObjectNode row = into.addObject().put("name", contender.name);
          Report.put(row, "last", (double) contender.wasLast.size() / blocks.size());
          ObjectNode behind = row.putObject("behind_ms");
          IntStream.rangeClosed(0, READ)
              .forEach(step ->
                  Report.put(
                      behind,
                      STEPS.get(step),
                      median(contender.wasLast, it -> it.behindMillis(step))));
          contender.figures.forEach((name, value) -> Report.put(row, name, value));
        });
  }

  private static <T> double median(Collection<T> all, ToDoubleFunction<T> figure) {
    return ranksOf(all, figure)[0];
  }

  /** By nearest rank, and not a number if there are none. */
  private static <T> double[] ranksOf(Collection<T> all, ToDoubleFunction<T> figure) {
    double[] sorted =
        (all.isEmpty() ? DoubleStream.of(Double.NaN) : all.stream().mapToDouble(figure))
            .sorted()
            .toArray();
    return RANKS.stream()
        .mapToDouble(rank -> sorted[Math.ceilDiv(sorted.length * rank.getValue(), 100) - 1])
        .toArray();
  }

  private static String word(Milestone milestone) {
    return milestone.name().toLowerCase(Locale.ROOT);
  }
}
