package repmesh.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How a range of seeds went, with the worst of each time that they measured. */
public record Summary(
    int seeds,
    int fewestNodes,
    int mostNodes,
    long faults,
    long acknowledged,
    long simulatedSeconds,
    Map<String, Long> worst,
    List<SeedResult> failures) {
  public static Summary of(List<SeedResult> results) {
    var nodes = results.stream().mapToInt(SeedResult::nodes).summaryStatistics();
    var worst = new TreeMap<String, Long>();
    results.forEach(
        result -> result.figures().forEach((name, ms) -> worst.merge(name, ms, Math::max)));
    return new Summary(
        results.size(),
        nodes.getMin(),
        nodes.getMax(),
        results.stream().mapToLong(SeedResult::faults).sum(),
        results.stream().mapToLong(SeedResult::acknowledged).sum(),
        results.stream().mapToLong(SeedResult::simulatedMillis).sum() / 1_000,
        worst,
        results.stream().filter(result -> result.failure() != null).toList());
  }

  public String describe() {
    return "%d of %d seeds passed: %d to %d nodes, %d faults, %d requests acknowledged, %d s simulated; worst %s"
        .formatted(
            seeds - failures.size(),
            seeds,
            fewestNodes,
            mostNodes,
            faults,
            acknowledged,
            simulatedSeconds,
            worst);
  }
}
