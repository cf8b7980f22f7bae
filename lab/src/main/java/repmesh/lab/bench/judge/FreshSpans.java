package repmesh.lab.bench.judge;

import static repmesh.lab.bench.recording.BlockTimeline.NEVER;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Recording.Outage;

/** When each node said that it was fresh. It explains a breach, and excuses none. */
final class FreshSpans {
  private final Map<Integer, List<Outage>> notFresh;

  FreshSpans(List<Outage> notFresh) {
    this.notFresh =
        notFresh.stream()
            .sorted(Comparator.comparingLong(Outage::fromMillis))
            .collect(Collectors.groupingBy(Outage::sensor));
  }

  /** The first time, from the given one on, at which the node was fresh. */
  long first(int sensor, long fromMillis) {
    long atMillis = fromMillis;
    for (Outage span : notFresh.getOrDefault(sensor, List.of())) {
      if (span.fromMillis() <= atMillis) {
        atMillis = Math.max(atMillis, span.untilMillis());
      }
    }
    return atMillis;
  }

  /** The same, while it showed something else than it should have, or NEVER. */
  long firstWrong(int sensor, BlockTimeline shown, Showing goal, long fromMillis) {
    long wrongMillis = shown.first(fromMillis, showing -> showing != goal);
    if (wrongMillis == NEVER) {
      return NEVER;
    }
    long freshMillis = first(sensor, wrongMillis);
    return freshMillis == wrongMillis ? wrongMillis : firstWrong(sensor, shown, goal, freshMillis);
  }
}
