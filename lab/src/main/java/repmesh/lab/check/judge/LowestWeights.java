package repmesh.lab.check.judge;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.lab.check.history.HistoryEvent.Opinion;
import repmesh.lab.check.history.HistoryEvent.Standing;

/** The least that any honest node thought of each reporter, through time. */
final class LowestWeights {
  private static final long SLOT_MILLIS = 5_000;
  private static final long MARGIN_MILLIS = 15_000;

  private final Map<Integer, NavigableMap<Long, Double>> lowest = new HashMap<>();

  void add(Opinion opinion) {
    for (Standing standing : opinion.doubted()) {
      double weight = standing.probation() || standing.forked() ? 0 : standing.credibility();
      slots(standing.reporter()).merge(opinion.at() / SLOT_MILLIS, weight, Math::min);
    }
  }

  double leastAround(int reporter, long atMillis) {
    long from = (atMillis - MARGIN_MILLIS) / SLOT_MILLIS;
    long to = (atMillis + MARGIN_MILLIS) / SLOT_MILLIS;
    return slots(reporter).subMap(from, true, to, true).values().stream().reduce(1.0, Math::min);
  }

  private NavigableMap<Long, Double> slots(int reporter) {
    return lowest.computeIfAbsent(reporter, _ -> new TreeMap<>());
  }
}
