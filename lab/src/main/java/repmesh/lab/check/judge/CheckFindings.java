package repmesh.lab.check.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** How often each promise was put to the test, and where it broke. */
public final class CheckFindings {
  private static final int EXAMPLES = 8;

  /** For what is found in the logs at the end, and has no time of its own. */
  static final long AT_THE_END = -1;

  private static final class Score {
    long tests;
    final Set<Object> broken = new HashSet<>();
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Score> scores = new EnumMap<>(Promise.class);
  private final Map<String, Histogram> times = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final TreeMap<Long, Double> loads = new TreeMap<>();
  private boolean finished;

  public boolean isOk() {
    return broken().isEmpty();
  }

  List<Promise> broken() {
    return scores.keySet().stream().filter(promise -> !score(promise).broken.isEmpty()).toList();
  }

  public long tests(Promise promise) {
    return score(promise).tests;
  }

  public String text() {
    var text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      Score score = score(promise);
      String result = score.tests == 0 ? "untested" : "kept";
      text.append(
          "%-12s %9d tests  %s%n"
              .formatted(
                  score.broken.isEmpty() ? result : "BROKEN " + score.broken.size(),
                  score.tests,
                  promise.words()));
      score.examples.forEach(example -> text.append("    ").append(example).append('\n'));
    }
    figures().forEach((name, value) -> text.append("%-44s %s%n".formatted(name, value)));
    return text + (finished ? "" : "The run has not finished, so its logs are not judged.\n");
  }

  public String json() {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    json.put("ok", isOk()).put("finished", finished);
    ObjectNode promises = json.putObject("promises");
    for (Promise promise : Promise.values()) {
      Score score = score(promise);
      ObjectNode row = promises.putObject(promise.key());
      row.put("tests", score.tests).put("violations", score.broken.size());
      score.examples.forEach(row.putArray("examples")::add);
    }
    figures().forEach(json::putPOJO);
    return json.toString();
  }

  /** One test of a promise. Failures that have the same {@code subject} count as one violation. */
  void expect(Promise promise, boolean kept, Object subject, long atMillis, Supplier<String> what) {
    Score score = score(promise);
    score.tests++;
    if (!kept && score.broken.add(subject) && score.examples.size() < EXAMPLES) {
      score.examples.add(when(atMillis) + what.get());
    }
  }

  void tested(Promise promise) {
    score(promise).tests++;
  }

  void time(String name, long millis) {
    times.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(Math.max(0, millis));
  }

  void count(String name, long more) {
    counts.merge(name, more, Long::sum);
  }

  void load(long atMillis, double average) {
    loads.put(atMillis, average);
    counts.merge("load_average_max", Math.round(average), Math::max);
  }

  void finish() {
    finished = true;
  }

  boolean isFinished() {
    return finished;
  }

  private Map<String, Object> figures() {
    var figures = new LinkedHashMap<String, Object>(counts);
    times.forEach((name, all) -> {
      var row = new LinkedHashMap<String, Long>();
      row.put("count", all.getTotalCount());
      row.put("p50", all.getValueAtPercentile(50));
      row.put("p99", all.getValueAtPercentile(99));
      row.put("max", all.getMaxValue());
      figures.put(name, row);
    });
    return figures;
  }

  private String when(long atMillis) {
    if (atMillis == AT_THE_END) {
      return "";
    }
    Map.Entry<Long, Double> load = loads.floorEntry(atMillis);
    return "at %d ms%s: "
        .formatted(atMillis, load == null ? "" : ", load %.0f".formatted(load.getValue()));
  }

  private Score score(Promise promise) {
    return scores.computeIfAbsent(promise, _ -> new Score());
  }
}
