package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.credibility.Standing;

/** The highest and the lowest credibility that honest nodes have shown for each key, over time. */
final class WeightHistory {
  /** Each holds only the showings that no later one reaches, so its first is the extreme. */
  private final Map<Integer, NavigableMap<Long, Double>> highest = new HashMap<>();

  private final Map<Integer, NavigableMap<Long, Double>> lowest = new HashMap<>();

  /** {@code decides}: whether the node may act on them. One that has lost its disk shows all 1. */
  void shown(List<Standing> standings, boolean decides, long nowMillis) {
    for (Standing standing : standings) {
      int reporter = standing.reporter().number();
      if (decides) {
        add(highest, reporter, standing.credibility(), nowMillis);
      }
      add(lowest, reporter, -standing.credibility(), nowMillis);
    }
  }

  /** Or 1, if no node has shown any. */
  double highestSince(int reporter, long millis) {
    return since(highest, reporter, millis, 1);
  }

  /** Or 0, if no node has shown any. */
  double lowestSince(int reporter, long millis) {
    return Math.abs(since(lowest, reporter, millis, 0));
  }

  private static void add(
      Map<Integer, NavigableMap<Long, Double>> all, int reporter, double value, long nowMillis) {
    NavigableMap<Long, Double> peaks = all.computeIfAbsent(reporter, _ -> new TreeMap<>());
    while (!peaks.isEmpty() && peaks.lastEntry().getValue() <= value) {
      peaks.pollLastEntry();
    }
    peaks.putIfAbsent(nowMillis, value);
  }

  private static double since(
      Map<Integer, NavigableMap<Long, Double>> all, int reporter, long millis, double otherwise) {
    NavigableMap<Long, Double> peaks = all.get(reporter);
    Map.Entry<Long, Double> peak = peaks == null ? null : peaks.ceilingEntry(millis);
    return peak == null ? otherwise : peak.getValue();
  }
}
